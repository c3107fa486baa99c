# An error of 650 m opened an incident, if the claim was ahead of the aircraft

**Open,** as a matter of odds. About 1 in 50 drifts that stop at 650 m is alerted, and each halving of that costs three points of alerts in 5 s. Found by an independent test of verdicts. All of eight such aircraft were alerted, and at 620 m too.

The 680 m was measured from the claim moved 0.3 s forward, and compared with an estimate that has its own error. A steady error is
estimated anew for minutes, so it needs a margin. The ranges must now rule out the whole disc of 700 m round the claim itself.

| by a chi-square of | `everyday` in 5 s | `coast-22` | of 12 aircraft, at 250 ns of noise: convicted at 600 m; at about 650 m |
| --- | --- | --- | --- |
| (before) | 91.8% | 75.2% | 5; 6 |
| 1 | 90.7% | 73.4% | 1; 4 |
| **2.5** | 90.1% | 71.5% | 0; 1 |
| 5 | 88.5% | 70.1% | 0; 1 |

Those rows have a disc of 680 m. It still convicted one aircraft at 670 m, among clocks so good that the margin was 24 m; hence 700.

**This was the dearest fix.** Drag-offs are timed from 750 m, and at 20 m/s each 20 m of margin is a second. So we looked for a better rule.

The margin had been counted twice: it was asked of each estimate with one receiver left out, and the least of ten has a margin already. It is now asked of all the
receivers together, and each of the others need only be just beyond. A steady error is tested for minutes, and one that has grown over the last 10 s only a few times, so they have
different margins. The last column is of drifts at 20 m/s that stop at 650 m, under 14 or 30 receivers with 50 to 250 ns of noise.

| chi-square for a growing error; a steady one | `jamming-drag`, seeds 600 and 601: in 5 s; in 30 s | drifts convicted |
| --- | --- | --- |
| (4e097ac) | 82.2%; 90.8% | |
| 2.5 for both, without any one receiver | 65.1%; 89.3% | 1 of 576 |
| 2.5; 2.5 | 73.3%; 89.9% | 5 of 336 |
| **2.5; 5** | 73.3%; 89.9% | 2 of 576 |
| 1.5; 5 | 75.2%; 89.9% | 7 of 576 |
| 0.7; 5, with a longer window | 77.2%; 90.1% | 17 of 576 |
| 0.5; 4, grown over 20 s | 80.9%; 90.3% | 30 of 336 |

That wins back half. The rest is the price of the limit itself: where the estimate is 100 m unsure, 650 m and 750 m cannot be told apart, and 4e097ac was quicker by convicting both.
The limit is thus a matter of odds in its last 50 m.

## With the test of growth

That [later test](../drag-offs.md) convicted 9 of 192 drifts that stop at about 650 m, among clocks of 50 to 250 ns. Its filters run on after a drift stops.

| tried | convicted | cost in 5 s |
| --- | --- | --- |
| Judge the gap as it was 2 s ago | 2 | real drags 63 to 51%, `jamming-drag` 80 to 76%, `coast-14` 71 to 69% |
| Ask the estimate itself to be over 770 m | 7 | not measured |

Neither cures it, and neither was taken.

Of 12 convicted among 432 such drifts, nine were so within 5 s of stopping. The window too had eleven of them over 700 m out, so the filters are not all of it: 24 drifts among 84 aircraft probably bend the clocks.
That error does not shrink with the clocks' noise, so the margin needs a floor in metres. No row applies to a claim that has more against it, as in a jam.

| tried, on seeds 600 and 601 | convicted, of 432 | in 5 s: `everyday`; `coast-14` |
| --- | --- | --- |
| (before) | 12 | 95; 79% |
| A disc that is 50 m wider | 3 | 94; 76% |
| The estimate itself must be over 830 m | 3 | 93; 79% |
| The same, over 800 m; over 780 m | 5; 8 | not measured |
| **A disc that is 30 m wider** | 4 | see [the figures](../detection-against-its-aims.md) |

At 830 and 800 m, fewer than ten of sixteen drags were alerted by 800 m, which test_far_places.py asks.

**What is left.** Two drifts are convicted by their growth, and two by their steady misfit, over 30 s after they stopped.

We tried twice more, on 696 drifts in 30 worlds. The costs are on seed 4200.

| tried | convicted | in 5 s: `everyday`; `jamming-drag` |
| --- | --- | --- |
| (before) | 4 | 94.0; 79.3% |
| The 30 m for a steady misfit too, if nothing else is against the claim and no pair is parting | 4 | the same |
| The 30 m for every claim | 2 | 93.1; 76.4% |

The second spares the two steady ones, and takes `jamming-drag`'s alerts in 2 s from 48 to 38%. Neither cures it, and neither was taken.

We later took the 30 m for every claim after all, so that no neighbour's spoof lowers the limit. There is now one disc, of 730 m.
The rest is a smooth trade. In 18 worlds of 14 receivers with 50 to 200 ns of noise, 288 drifts of 10 to 40 m/s stopped at 650 m, and 288 went on:

| disc; chi-square | convicted, of those that stop | alerted in 5 s, of the rest |
| --- | --- | --- |
| 700 m; 2.5 | 31 | 96.5% |
| 730 m; 1.6 | 12 | 91.3% |
| **730 m; 2.5** | 6 | 88.5% |
| 750 m; 1.6 | 3 | 84.7% |
| 730 m; 4 | 2 | 83.3% |

The first row was measured before [echoes](../echoes.md) were allowed for. No row ends it, and each halving costs about three points.

Tests: tests/core/engine/test_far_places.py, and the last of test_growth.py, of which one case is expected to fail.
