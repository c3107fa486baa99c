# An error of 650 m opened an incident, if the claim was ahead of the aircraft

Found by an independent test of verdicts. All of eight such aircraft were alerted, and at 620 m too.

The 680 m was measured from the claim moved 0.3 s forward, and compared with an estimate that has its own error. A steady error is
estimated anew for minutes, so it needs a margin. The ranges must now rule out the whole disc of 700 m round the claim itself.

| by a chi-square of | `everyday` in 5 s | `coast-22` | of 12 aircraft, at 250 ns of noise: convicted at 600 m; at about 650 m |
| --- | --- | --- | --- |
| (before) | 91.8% | 75.2% | 5; 6 |
| 1 | 90.7% | 73.4% | 1; 4 |
| **2.5** | 90.1% | 71.5% | 0; 1 |
| 5 | 88.5% | 70.1% | 0; 1 |

Those rows have a disc of 680 m. It still convicted one aircraft at 670 m, among clocks so good that the margin was 24 m; hence 700.

**This is the dearest fix.** Drag-offs are timed from 750 m, and are now alerted some seconds later. In `jamming-drag`, 39% are alerted
within 5 s against 67%, and 79% within 30 s against 83%. With no margin it is 63% and 82.5%. Waiving the margin for an error that is
growing would win that back, but would convict a drift that stops at 650 m, so it was not built. Making up for the window's lag
might win about half, and was not tried.

Test: tests/core/engine/test_far_places.py.
