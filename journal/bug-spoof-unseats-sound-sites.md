# A spoof gets sound sites near their mirror images set aside

Open. Found by an independent test of the changes to detection. It came with the [fix for near swapped sites](bug-near-swapped-sites-convict.md).

**Promise.** Every well-heard gross spoof has an incident.

**Trigger.** Sixteen sound receivers stand around 51 N, 1 E, and their traffic is to the west, so it is nearer their images at 1 W. After 100 s, 40 of 50 aircraft jump 400 km west.
Sites around 33 N, 35 E with traffic to the north-west do the same.

**Got.** All 16 are set aside for a wrong sign. In three worlds 11, 29 and 20 of the 40 spoofs have an incident, and over half of the honest verdicts are `insufficient_coverage`.
Before that fix, all 40 have one in each world. Eight worlds with traffic on all sides were not affected.

**Cause.** In `radios/identity.py`, aircraft in reach of both sites now count against the listed one too, so one-sided traffic never settles it. Three false claims that only the image could hear then set it aside, though it has a good clock.

**Control.** The same sky at 10 E has 40 incidents.

Script: tests/finds/verdicts/spoof-unseats-sound-sites.py.
