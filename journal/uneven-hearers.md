# One hearer spoke for the others

## The problem

Three aims were [still missed](sooner-alerts.md#the-misses-again-by-cause): `everyday` in 30 s, real drags in 5 s, and real spoofs that enter 200 km out in 30 s.
We recorded the input and the models of each late episode on tuning seeds, and read what the engine made of their messages. That was about 50 of `everyday`, 30 real drags and 15 real entering spoofs.

| cause | seen in | cured? |
| --- | --- | --- |
| A message's chi-square is capped. Where one receiver made most of it, the others' misfit was scaled down too. So gaps of tens of kilometres did not hold "without any one receiver". | entering | yes |
| Clocks that were doubted by 8.5 km "fitted" a claim from which they were 12 km apart. They then backed it, and wound the run of misfits down. | entering | yes |
| One untied hearer untied the rest, since each must be tied to most. | entering | no: see below |
| Few teachers could hide an offset of 800 to 1,200 m, and no smaller error convicts. | drags | a little |
| The hearers see little of the drag's direction, or only one does. | drags, `everyday` | no |
| No two hearers have clocks, since few other aircraft pass them. | six of seven entering spoofs that took over 30 s | no: see below |
| The type code allows the error, or under ten messages were timed. | `everyday` | no |

Real seed 32 also had a confirmed false incident. Two clocks lost their lines during a drag, and were fitted again to the dragged aircraft. They said that their teachers could hide 3 km.
But the engine took a harmonic mean over the hearers, and a third clock said 340 m.

## What each change gains

These are spoofs alerted in 5 s; 30 s, on real seeds 0 to 63. A replay uses the recorded models, and only the late ones among entering spoofs. Each row adds to the bold ones above it.

| change | how | entering, of 89 | drags, of 92 | |
| --- | --- | --- | --- | --- |
| (before) | run | 54; 81 | 52; 83 | one false incident |
| **The cap is worked out anew without each receiver. Vague messages say nothing.** The least tied clocks are left out one by one (10a9f071). | replay | 66; 82 | 52; 84 | We did not measure these three apart. |
| A third less hidden offset, everywhere | replay | | 58; 85 | Not taken: nothing would justify it. |
| **Less hidden offset where the teachers are seen to agree well. Each clock is doubted by its own.** | run | 65; 82 | 54; 84 | no false incident |
| **The new cap needs a fourth hearer.** Only clocks that are tied to none are left out. | replay | 65; 82 | | Else two forgers confirmed an incident against one honest clock. |
| Growth counts a site's doubt once, and not twice as the window must. | replay | | 56; 84 | Not taken: one of the two is an artefact of replays, and 11 of 288 drifts that stop at 650 m were convicted, against 9. |

Leaving untied clocks out was wrong in every form that we tried: one by one, only strangers, and only if three or a majority remain. Each trusted a pair that was 952 m apart to 169 m, in the test where a ninth of the aircraft teach.
So the old rule came back (b3ba0a18).

## On fresh seeds

This is 6063c00d on seeds from 6000, with no false incident in 7,475 flight-hours. The one in `forgers` comes without these changes too.

| alerted in 5 s; 30 s | episodes | now | b376461b, on seeds from 5000 | aim |
| --- | --- | --- | --- | --- |
| `everyday` | 1,912 | 94.2; 98.3 | 94.1; 97.9 | 94; 98 |
| coasts | 883 | 72; 88 | 70.1; 88.5 | 66; 85 |
| `jamming-drag` | 814 | 76; 90 | 77.8; 90.1 | 70; 88 |
| rounded or careless sites, surveyed | 319 | 92; 98 | 94; 98 | near `everyday`, which has 93; 98 on that seed |
| real: jumps of 2 km | 125 | 94.4; 96.8 | 96.7; 97.2 | 97 in 30 s |
| real: drags | 131 | 71.8; 93.1 | 55.3; 91.3 | 60; 90 |
| real: entering 200 km out | 137 | 73.7; 94.9 | 59.3; 91.0 | 95 in 30 s |

Jumps and entering spoofs each miss by one episode. The old code was not run on these seeds, and they are probably kind ones: on the same tuning seeds, drags rose only from 57 to 59% in 5 s, and entering spoofs from 91 to 92% in 30 s.
The one large gain that both sets show is in entering spoofs in 5 s.

## What was not built

**Clocks that no aircraft has taught.** A new clock has an offset and a rate, which take up nearly all that a false track does to 30 s of ranges. Only the curvature is left. We reckon that at 20 m or so, which is a receiver's noise.
These receivers have GPS, and taking that on trust would alert them. But the figure would then say nothing of a crowd of dongles.

**Other frames of an aircraft in doubt.** Ingest keeps them only for aircraft that give no position, and does not know who is in doubt. The real recording has only positions, so they can move neither real row.

Tests: tests/core/engine/test_uneven_hearers.py.
