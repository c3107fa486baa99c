# A list of sites that are all a few hundred kilometres out convicts honest aircraft

Open. Found by an independent test of the [fix for near swapped sites](bug-near-swapped-sites-convict.md).

**Promise.** Wrong or swapped sites open no incident, and are named.

**Trigger.** Twenty sites in a square of 120 km all have one slip: no minus sign around 52 N, 1.3 W, or swapped coordinates around 30 N, 31.6 E. Seventy honest aircraft fly for 5 minutes.

**Got.** Three seeds of each:

| slip | honest aircraft with an incident | on 4e097ac | sites set aside | on 4e097ac |
| --- | --- | --- | --- | --- |
| no minus sign | 21, 15, 1 | 9, 8, 17 | 4, 7, 6 | 0, 0, 0 |
| swapped | 29, 9, 6 | 3, 5, 4 | 14, 12, 11 | 18, 16, 19 |

Similar worlds without clocks gave about the same. With 6 of the 20 sites wrong, 16 runs had no false incident.

**Cause.** Not traced. Most aircraft are in reach of both a site and its image, and `radios/identity.py` counts those for the listed site. The sites that are left in use then agree on the wrong place.

[A later fix](bug-early-spoof-unseats-sites.md) for sound sites made the first row worse: 36, 30 and 36, with none set aside, in its trial.

**Control.** With the right sites there is none.

Script: tests/finds/verdicts/near-images-convict.py.
