# One clock that slipped put track points outside their radius

**Open** for three hearers on bearings that are taken for direct, while the calibrator is staged to vouch for a sick clock: 66% of points are inside under a drift, and 13% under a steady error. That has the same bytes as a sound world, but giving no point would be safe in both, so it is no limit. It is cured for every fault that the frames or the calibrator can show, and for echoes. Found by an independent test: amid jamming, one clock of six slipped by microseconds.

**Cause.** Only a frame of five or more could leave out a mistimed copy, and nothing remembered whose it was. Smaller frames were refused until the track ended. It then began again from three ranges, which always fit.

**Fix,** in `tracking/blame.py`. A frame that does not fit blames each clock that could alone be the cause, and one that is blamed twice is doubted by as much as it would have to be out.
If the hearers cannot tell which it is, all are doubted, and the radius grows. This replaces the count of refused frames.

We staged the worst case: the calibrator vouches for the sick clock throughout. Each cell is the share of points inside their radius, before; after, for 24 aircraft among random receivers.
Slips are of 1 to 10 µs, and drifts of 5 to 50 m/s. With no fault every point is inside, and there are as many as before.

| receivers | slips once | keeps slipping | drifts | was always wrong |
| --- | --- | --- | --- | --- |
| 3 | 14; 99.8 | 7; 96 | 57; 62 | 7; 12 |
| 4 | 20; 99 | 19; 100 | 67; 83 | 10; 30 |
| 5 | 62; 98 | 67; 100 | 81; 88 | 56; 94 |
| 6 | 72; 100 | 76; 100 | 89; 92 | 61; 85 |
| 8 | 96; 100 | 98; 100 | 89; 97 | 87; 100 |

These seeds shaped the rule. The test's own give 91% for one slip among four.

| tried on the way, with three receivers and one slip | inside |
| --- | --- |
| the filter's own bar for a refusal, against a round prediction | 63% |
| a lower bar, since it takes two strikes | 91% |
| **the prediction's true shape, and a bar of 2.5 and one for each degree of freedom** | 99.8% |

**A wrong turn.** We first let the clock with most strikes take all later blame. Noise then chose a scapegoat, and the other three went unchecked: with four clocks drifting, 17% were inside.
Now a clock takes the blame alone only for an error no larger than it already had.

**Blame can also keep a wrong track going.** On a coast, a track took the wrong one of its two places, blamed the fourth receiver, and was 13 to 26 km out for 46 points.
The wrong choice was an older bug: a frame that only the rival fitted moved that rival to the second place of the flight that it did not fit. That is mended, and an error that outgrows its blame now doubts every possible cause at once.

**With the calibrator,** on three worlds of `tracks.py`'s `coast` with every hardship, the shares inside for 3; 4; 5 or more hearers went from 91; 83; 80% to 97; 92; 92%. The calibrator changed too.
Eight such worlds have 96.5% in all, and the worst 88%, mostly by under half a radius. Inland, with 40 receivers, it was 99% before and after.

## Errors that no frame shows

Blame needs a misfit, so the last two columns of the first table were left. `tracking/exposure.py` now fits the mean of the last 3 s of frames afresh, with each hearer's error left free in turn.
An error that the others cannot show is bounded by what calibration can miss: an echo, unless the bearing is known to be direct and the clock seldom slips.

Here are 36 staged aircraft to a cell, with no bearing known. Each cell is the share inside, before; after. The first figures are of 18 aircraft.

| receivers | drifts | always out by up to 3 µs | by up to 10 µs | points a second with no fault |
| --- | --- | --- | --- | --- |
| 3 | 57; 94 | 16; 100 | 15; 73 | 0.67; 0.20 |
| 4 | 80; 100 | 25; 100 | 25; 81 | 0.90; 0.70 |
| 5 | 91; 100 | 99; 100 | 99; 100 | 0.96; 0.87 |
| 6 | 92; 100 | 87; 100 | 87; 100 | 1.00; 0.97 |
| 8 | 99; 100 | 100; 99 | 100; 100 | 1.00; 1.00 |

With the calibrator, two more causes showed, which no staged clock had. These are twelve worlds of `tracks.py`, for 3; 4; 5 or more hearers. Each row adds to those above.

| `unkind-coast` | inside, % | worst world | median radius, m | windows with a point, % |
| --- | --- | --- | --- | --- |
| (before) | 97.1; 95.5; 92.4 | 78 | 526; 433; 354 | 54; 91; 96 |
| any one hearer's error | 99.2; 97.8; 94.8 | 86 | 834; 641; 440 | 45; 86; 93 |
| stated errors of lines and sites, not averaged at all | 99.3; 98.5; 96.5 | 90 | 954; 766; 544 | 43; 83; 91 |
| **the way from the filter's place to the fit at the told altitude** | 99.4; 99.7; 99.7 | 95 | 973; 789; 578 | 43; 83; 90 |
| `coast`, with no hardship: before | 98.9; 98.7; 98.1 | 88 | 392; 333; 266 | 63; 96; 100 |
| after | 99.6; 99.9; 99.7 | 98 | 519; 428; 339 | 60; 94; 98 |

The last cause was a track that began at a free height, because an echo kept the true one from fitting. It stayed 3 km too high, with the altitude still believed. For the same reason, four ranges no longer refute an altitude.
On seeds 140000 to 140009, which were not tuned to, 98.0; 99.9; 100% are inside in `unkind-coast` and 98.9; 100; 100% in `warming-coast`. The worst of those twenty worlds has 96%.

**Not taken.** We guessed that jamming lets the clocks bend together, and added the offset that their teachers could hide. It took the worst world only from 86 to 87%.
Allowing every range 900 m, direct or not, gave 93.5%, and doubled the radii of kind worlds.

**What is left.** Three hearers, of whom one was always wrong, hear just what another place would give, however large the error. So do four, if only one looks from its direction. The only answer that is safe for any error is never to give such a point.
The staged shares under 95% are of a calibrator that goes on vouching for a clock that is over 900 m out. On a bearing that is wrongly called direct, any such error escapes too. A real calibrator sees either from the next aircraft that has a fix, and with none it stops vouching, and the radius grows.

One of the 360 tuning aircraft was followed at a second place, 130 km out, for 56 points. An echo at one of its four hearers kept the true place from fitting.

Tests: tests/core/engine/test_sick_clocks.py, and an expected failure in test_open_bugs.py.
