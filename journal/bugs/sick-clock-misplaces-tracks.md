# One clock that slipped put track points outside their radius

**Open.** A small or gradual fault still does, if the calibrator has not seen it and no other hearer looks from a like direction. Found by an independent test: amid jamming, one clock of six slipped by microseconds.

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

**What is left.** The last two columns of the first table. Three hearers, of whom one was always wrong, hear just what another place would give. With more, a range that only one receiver sees is just as unchecked.
Allowing every such range an echo would make most radii a kilometre, and was not built.

Tests: tests/core/engine/test_sick_clocks.py.
