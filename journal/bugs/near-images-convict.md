# A list of sites that are all a few hundred kilometres out convicts honest aircraft

Found by an independent test of the [fix for near swapped sites](near-swapped-sites-convict.md).

**Promise.** Wrong or swapped sites open no incident, and are named.

**Trigger.** Twenty sites in a square of 120 km all have one slip: no minus sign around 52 N, 1.3 W, or swapped coordinates around 30 N, 31.6 E. Seventy honest aircraft fly for 5 minutes.

**Got.** Three seeds of each:

| slip | honest aircraft with an incident | on 4e097ac | sites set aside | on 4e097ac |
| --- | --- | --- | --- | --- |
| no minus sign | 21, 15, 1 | 9, 8, 17 | 4, 7, 6 | 0, 0, 0 |
| swapped | 29, 9, 6 | 3, 5, 4 | 14, 12, 11 | 18, 16, 19 |

Similar worlds without clocks gave about the same. With 6 of the 20 sites wrong, 16 runs had no false incident.

**Cause.** Not traced. Most aircraft are in reach of both a site and its image, and `radios/identity.py` counts those for the listed site. The sites that are left in use then agree on the wrong place.

[A later fix](early-spoof-unseats-sites.md) for sound sites made the first row worse: 36, 30 and 36, with none set aside, in its trial.

**Control.** With the right sites there is none.

**Fix.** [Arrival times decide](early-spoof-unseats-sites.md). These are false incidents among 70 aircraft in 120 s, a figure to a world.

| 20 wrong sites | 4e097ac | before | now, on other seeds |
| --- | --- | --- | --- |
| no sign, 1.3 W | 5, 2 | 22, 23 | 0, 0, 0 |
| no sign, 3 W | 62, 51 | 0, 0 | 0, 0, 0 |
| swapped, around 30 N, 31.6 E | 4, 2 | 4, 4 | 0, 0, 0 |
| no sign, 4 W, **without clocks** | 68, 56 | 0, 0 | **52, 65, 64** |
| swapped, around 30 N, 36 E, and every site also 3 km out | 0, 0, 0 | not run | **70, 70, 70** |
| the same place, and 45 aircraft spoofed from the start | 0, 0, 0 | not run | **25, 25, 25** |

**Its price** was the last three rows. Without clocks the wrong list cannot be told from a spoof towards the image, and we chose to alert. In the last two no site fits most
claims, so the sites stay in use. With every site 1 km out, or a fifth of them 20 km, all are named. In the last row all 45 spoofs are now alerted, where none was, and so is every honest aircraft. With 25 spoofed, all sites are set aside. Three sites that share only
four aircraft were named too late in one world of three.

**Second fix.** The image need not fit, if it is clearly the least wrong: half of the pairs find it twice as good as both the listed site and a spoof by that shift, and 3 km better.
A spoof towards the image gives no such majority. Three seeds of each:

| world | false incidents | sites set aside | spoofs alerted |
| --- | --- | --- | --- |
| swapped, and every site 3 km out | 0, 0, 0 | all 20 | |
| no sign at 3 W, and every site 3 km out | 0, 0, 0 | all 20 | |
| swapped, and 45 aircraft spoofed | 0, 0, 0 | all 20 | **none**, until the list is mended |
| sound sites, under four spoofs towards their images | 0 | none | all |

**Signal levels** were tried without clocks, by giving such sites the hearings of `radios/loudness.py`. At 4 W, sites within 120 km leaned to their images by 1.3 to 2.1 standard errors, and sites within 30 km by 0.3 to 1.8.
Sound sites under a spoof leaned that way by up to 1.2, in only 16 worlds. At 1.3 W no hearing was called, since the claims are in reach. A bar in that gap would let a spoof unseat sound sites, so it was not taken.

**Third fix,** for sites without clocks, in `radios/nearness.py`. Those hearings asked the hard question: a slip, or a spoof of all traffic towards the image? Setting the sites aside is safe in both worlds,
so only an easy one is needed. Does a receiver's level fall with the range from its listed site, or from an image that could hear the traffic? Each aircraft counts once, and a dozen decide.
The first traffic settles a sound site for good, so a later spoof cannot unseat it. Arrival times and hearings still overrule.

Eight worlds to a row, with lasting losses of 0 to 4 dB on each link:

| without clocks | before | now | sites set aside |
| --- | --- | --- | --- |
| no sign at 4 W: false incidents, of 560 | 479 | 0 | 157 of 160 |
| no sign at 1.3 W | 74 | 0 | 152 |
| swapped, around 30 N, 31.6 E | 26 | 0 | 158, from 82 |
| sound sites, 32 of 40 aircraft jump towards the image: alerted, of 256 | 256 | 256 | 0 |
| 36 of 40 are there from the start: of 288 | 288 | 288 | **23** of 128, from 0 |
| sound sites, all 12 dB louder on the side of their images | 0 false | 0 | **6** of 160, from 0 |

The last two rows are its cost. A receiver that reports no levels has no such help.

Tests: tests/core/learning/radios/test_trials.py.
