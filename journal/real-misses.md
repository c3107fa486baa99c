# What is missed on real timing, and why

## The problem

The aims are 97% of jumps, 90% of drags and 95% of entering spoofs in 30 s, and 60% of drags in 5 s. [The last figures](uneven-hearers.md#on-fresh-seeds) were within one episode of two of them,
but rested on about 130 spoofs each, which leaves two points of doubt. A seed costs 20 s and gives four well-heard spoofs.

So we ran the honest recording once, and forked the process at each onset, for 24 onsets along every flight. For an entering spoof the honest run leaves that aircraft out. That gave 1,175 episodes in 11 core-minutes.
It is kinder than the benchmark, where five other spoofs take teachers away.

## The misses in 30 s

We read the ranges and clocks of each.

| cause | jumps, of 390 | drags, of 388 | entering, of 397 | cured |
| --- | --- | --- | --- | --- |
| One group of five receivers seldom hears two other aircraft at once. They have no clocks, or vague ones. | 6 | 16 | 20 | no |
| Other hearers with no clocks, or ones not lately vouched for | 1 | 1 | 6 | no |
| Hearers that were blind to the error outvoted four ranges that met elsewhere. Or vague clocks "fitted", and made the misfit seem sudden. | | | 4 | yes |
| A `clean` to several kilometres ended the test of a jump of 2 km. | 2 | | | yes |
| The hearers see little of the error, or only one of them does. | 1 | 13 | 1 | no |

The first row alone is 5.0% of entering spoofs. So no rule for judging can meet that aim with room on this recording, and the 94.9% came from kind seeds.

## What each change gains

These are spoofs alerted in 5 s; 30 s, on the same forks. Jumps and entering spoofs were run with the first two changes together. The first cannot act on an entering spoof, and the two jumps were those that it was made for.

| change | jumps | drags | entering |
| --- | --- | --- | --- |
| (before) | 371; 380 | 262; 358 | 302; 366 |
| **A jump is tested until a `clean` is finer than it.** | 371; 382 | | |
| **Four ranges that [meet at one place](bugs/forgers-frame-aircraft.md#three-forgers) are not outvoted. Vague clocks make no misfit sudden.** | | | 318; 370 |
| A pair counts as parting for 4 s, and not 2. Not taken: the last such step convicted more drifts that stop at 650 m. | | 264; 358 | |

On seeds 1 and 2 of `everyday`, the coasts and `jamming-drag`, 1,259; 1,442 of 1,564 episodes were alerted before, and 1,258; 1,442 after. That includes the guards against forgers and [at hubs](bugs/few-seats-overrule-crowd.md).

## On fresh seeds

This is the benchmark itself, at 62ce3b65 on seeds 7000 to 7127. It had no false incident. Of 768 spoofs, 27 opened an incident only as they ended, all unconfirmed.

| well heard | spoofs | in 5 s | in 30 s | aim |
| --- | --- | --- | --- | --- |
| jumps of 2 km | 184 | 95.1% | 98.4% | 97 in 30 s |
| drags | 167 | 61.1% | 88.6% | 60; 90 |
| entering 200 km out | 183 | 79.2% | 90.2% | 95 in 30 s |

Nothing here moved drags, so these seeds can be pooled with the last ones: 66; 90.6% of 298. That is on the aim in 30 s, with no room.

## What was not built

**Curvature with no calibration.** We had guessed that it is lost in the noise. It is not: in the 20 entering spoofs of the first row, the best pair's gap bends by 0.2 to 2.4 m/s² over 30 s, which is up to 40 sigmas.
But one receiver makes most of that. Without any one, and less three sigmas, only seven exceed 0.25 m/s², and none 0.65. That is a rate that changes by 0.13 parts per million in a minute, as we would expect of a warming dongle.
It would gain under two points, on the word of just those clocks that calibration has not passed.

**Clocks from one teacher.** Those receivers often hear one other aircraft. But if the two disagree, nothing says which is false, and a spoof that came first would convict an honest aircraft.
A teacher whose claim has fitted a straight line for minutes might break the tie. That is untried.

**Other frames.** The recording has only positions, so they can move no row.

Tests: tests/core/engine/test_accord.py.
