# Correcting clocks one by one, or all together

A message says only how its receivers' clocks differ. The cheap way to use that is local: correct each clock against
its neighbours as they stand. The dear way is a joint fit of every offset and rate over a window, which an early
prototype did and which sometimes collapsed. The budget was about 30 ms for each second of a 4,000-receiver world.

What is in use lies between them. Each second, conjugate gradients solve for that second's offsets alone, and each
result is a measurement for that clock's own Kalman filter. With one iteration this is the local scheme (batched by the
second, not message by message), so one constant compares the two.

The test world has 400 receivers with rates up to 140 ppm. Figures are the error between two receivers of one message
from 65 to 245 s after a cold start, in metres, on one seed. No clock was faulty, so every quarantine is false.

| iterations | median | 99th percentile | receivers quarantined | with only 120 receivers: 99th percentile |
| --- | --- | --- | --- | --- |
| 1 (local) | 76 | 2,656 | 123 | 4,631 |
| 6 | 12 | 75 | 0 | 227 |
| 20 | 9 | 39 | 0 | 68 |
| 60 (in use) | 9 | 40 | 0 | 66 |

The local scheme does not merely converge slowly: it tears the network. An error that is smooth across the map is
nearly invisible to each clock, so it is hardly damped, while the rate filter integrates it. It swings with a period of
minutes until neighbours differ by more than an outlier's worth. Then their messages are set aside, nothing pulls them
back, and they run apart by kilometres. That may also be what collapsed the prototype; it was not checked.

The wrong guess was that a few iterations with strong damping would do, since only neighbours are ever compared. The
first version (91fe3f0) had 6 iterations and damped by a tenth of the diagonal. In the sparse world it reached 12 km of
error while publishing tens of metres. At 4,000 receivers even a damping of 0.008 doubled the 99th percentile of the
first minute (132 m against 69 m at 0.002, and 54 m with none). Only an absolute prior of 1 km remains. Sixty
iterations are more than 400 receivers need, but at 4,000, going from 40 to 80 still lowered it from 49 to 42 m.

The windowed joint fit was not built. It would pass over each copy once for every second of the window, an estimated
10 to 20 times the solver's cost, and errors of 10 m leave it nothing to win against a 1 km target.

## Honest sigmas

The filter's measurement variance first came from the diagonal of the normal matrix. That is wrong for two receivers on
one roof, which are tied well to each other and badly to the rest. The scatter of the corrections from second to second
now sets a floor. Corrections that keep one sign raise that clock's wander. Before that, 21 of 34 clocks with a random
walk of 1e-8 per root second were quarantined in two minutes; after it, none.

On the full simulator (seeds 1000 to 1002, 400 s each) neighbouring clocks differed by 15 m at the median and 66 to 74 m
at the 99th percentile, which was 1.6 to 1.8 of the published sigma. That leaves out sites over 80 m wrong, whose
offsets rightly absorb part of the error. Of sound receivers, 92 to 96% were usable 10 s after a cold start.

## Cost

CPU time for each second of simulated traffic, inside the whole pipeline, while the machine's 32 cores carried a load of
40 to 60:

| world | steady | worst second of the cold start |
| --- | --- | --- |
| peak, 4,000 receivers | 20 ms (solver 10, checks 5, storing 3) | 0.2 s |
| growth, 50,000 receivers | 0.53 s (solver 0.34), with single seconds of 1.0 s | 3.0 s |

Keeping settled samples only for receivers that prompt ones leave short halved the cost, and raised the median error in
the test world from 7 to 9 m. At growth a receiver costs twice as much, probably because the solver's arrays leave the
cache. Islands are independent, so the next step would be to split by region, or to give the solver a coarse grid.

## The steps round the solver, as of 0.6

| step | why |
| --- | --- |
| Scorers send about ten copies a second for each receiver. | The cost then follows receivers, and not traffic. |
| Differences between two aircraft at two receivers test the claims first. | They need no clock, and show [an offset that aircraft share](shared-offsets.md). |
| Each copy is compared with what the others predict, with the claim's own error fitted too. | Agreement vouches for a clock. Only disagreement from several aircraft in a row quarantines it, since one may be spoofed. |
| The solver lets every claim be 400 m out. | Corrections then rest on the clocks agreeing about some position, so a drag bends them only if its aircraft are close together. |
| A new clock gets a robust line, which is published only after later messages vouch for it. | The messages that it was fitted to prove nothing about it. |
| A calibrator that cannot keep up studies every third second. | Its clocks stay fresh at up to three times its capacity. |

## What it cannot do

- No clock is learned while fewer than four aircraft are honest, and the rest share no offset.
- If most clocks of an area step at once, groups that disagree can share an island for about 40 s, and for over a minute if the step is only some tens of microseconds.
- A clock that restarts while its receiver is offline is published as coasting until its first new messages are seen.
- A feed that replays its real timestamps with a constant delay is a good clock with another offset, and is used as one.
- Forgers are barred only once they have mistimed an aircraft that three others confirm.
- A repeater that under a third of the hearers receive makes those look like two radios each. Two radios that report no levels are not told apart by them.

## Sick receivers

These are from `benchmarks/figures.py`. `sick` is two simulated worlds of 400 receivers, with liars and misplaced sites among them.

| fault | cases | quarantined within 2 s | back within 60 s |
| --- | --- | --- | --- |
| restart | 387 | 91% | 100% |
| clock jump, 1 µs to 3 hours | 405 | 89% | 100% |
| gain step of 3 dB or more | 467 | 56% | 99.3% |

On other seeds, at 6063c00d, 86% of restarts were quarantined within 2 s.
