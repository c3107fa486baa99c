# Learning in proportion

At 50,000 receivers the calibrator took 0.8 to 1.0 cores, and each of 24 scorers downloaded 1.8 MB of model a second.
`benchmarks/learning.py` counted the parts first. All times here are from a busy machine, and are good to about 30%.

## The roofline

A clock has two unknowns, which change over tens of seconds. To catch a step in 2 s takes about four copies in that
time. So a receiver needs 2 to 10 copies a second, of 13 bytes each, with a 30-byte message for every six. A line that is
good to 12 m must be restated about every 8 s, in 4 bytes, and when it was vouched for takes 4 bits a second.

| at 50,000 receivers | floor | before | after |
| --- | --- | --- | --- |
| samples to one calibrator, MB/s | 2.3 | 41 | 6.3 |
| calibration log, kB/s | 50 | 1,800 | 157 |
| calibrator, cores | about 0.1, at 1 µs a copy | 0.61 | 0.26 |

## What each change gave

| change | gain by itself |
| --- | --- |
| Sample rows of their own, in place of the engine's | A copy is 16 bytes, from 40. A message is 56, from 96. |
| The learner is sent only tallies | It was sent every settled sample, just to tell the time. |
| Settled samples thinned by each receiver's share, like prompt ones | They were a fifth of all traffic: 400,000 copies a second at growth, and now a fifth of the prompt ones. |
| Numbers kept until they are noticeably wrong, and island time no longer moved every second | The log at peak went from 156 to 17 kB/s. The median error between clocks is 11 m on the test world. |
| Fewer copies where many receivers share a message | None at peak. At growth, 2.5 a second from 10. |
| The solver's two busy columns as narrow rows of their own | 9.8 to 7.3 ms for 3,000 clocks. |
| 40 iterations, from 60 | 7.3 to 4.3 ms. The 99th percentile of error went from 55 to 56 m, and to 59 m with 30. |
| One note a second from each shard, and none if it is empty | No model is written while nothing is heard. |
| Listening spans as two bytes | They were 16 bytes a receiver each second, to three processes. |

Six copies a second at peak were tried too. They saved a fifth of the samples, but gain steps caught in 2 s fell from 63 to
45%, and clock jumps from 93 to 87%. So the rate falls only above 12 hearers a message, where one clock matters little.

Samples stay well above their floor because one needy receiver brings five other copies with it.

Overlapping regional calibrators were not built. One process now has room for about twice this network, and regions would
add seams between their time scales. [They have been since](learning-by-place.md).

## A cold start that never ended

On real machines at 25,000 receivers, clocks were not acquired in two minutes, samples stayed at 18 bytes a reception,
and 70% of the calibrator's time was acquisition. In one process the same start took 5 s. The cause was inferred from that
profile and the code. The first round fits every clock, which took 1.4 s here and more there. The calibrator then dropped the
samples that had waited as stale, took the gap for a silence, and forgot every clock and every share. Each restart was as
heavy as the first.

Any one of these breaks the loop, and all are in. A round makes at most 8,000 fits, and the next goes on from its frontier
so that no rival island is founded. The first share is 8,000 over the number of receivers, and survives a restart. Samples
are stale only against those that came before them. At 50,000 receivers 98% of clocks are usable at second 12, and the worst
second takes 0.95 s.

## Cells

Working out the cells of 50,000 receivers takes 5 s, and nearly all of that is the same whether or not much was learned.
So the learner rests ten times as long as it worked. The experience behind the cells is most of their bytes, and only a
learner that takes over reads it, so it is renewed only in every tenth entry.

The first cells are now published as soon as there is a tally. Waiting 2 s for more cost a clockless cold start a
fifth of its clean verdicts between seconds 15 and 45 (0.53-0.74 against 0.71-0.81, on four worlds).

## A standby that learns nothing

With the survey the two calibrators took 0.26 cores at peak, and 1.1 to 1.2 at growth. Half of that was the standby, which learned everything so that a takeover would lose nothing.
But a published clock holds nearly all of its track. So the standby now follows the log, and at a takeover turns the last version back into tracks and zones.

- A line does not say when its reading was, so its first copy dates it. A counter that restarted meanwhile is too far from that reading, and is caught.
- Ties have no history, and hold for 12 s unless they are renewed. Islands are not split for 32 s, or one second's messages would part them.
- A bar starts again. The survey's sums are lost, as at any restart, and its sites are kept.

With 3 s unheard, the test's world keeps every clock, and 85% of its ties or more in every second. A restart gains too, as it used to start with no clocks. The price is that the standby no longer
covers a writer that has been unable to write for over 12 s: the old clocks then coast while new ones are learned. It still takes the samples, for the coverage map and for probations.

In one live run of `bench peak --scale 0.3`, the active calibrator took 0.09 cores and the standby 0.01.

## The active one

We recorded the samples of one run of each size, and replayed them into the calibrator alone. These are milliseconds for each second, from second 40 on, in single profiled runs on a busy machine.

| at 50,000 receivers | before | with each row fetched a message or two ahead |
| --- | --- | --- |
| checking messages | 62 and 98 | 58 |
| storing copies | 23 and 48 | 12 |
| gain steps | 18 and 23 | 9 |
| twins and images | 12 and 13 | 5 |

A track is nine cache lines, and 50,000 of them are 30 MB. The rest is the solver (36), tallies (42), the survey (36) and encoding (10).

We then charged the survey four times as much for parties with nothing against them (70a48bb8). It gained nothing, since one receiver in twenty is misplaced, so half of all parties are urgent for
minutes. A network of over 3,000 now simply gets half as many steps, and takes twice as long to survey.

| the whole, in turn, three times | before | after |
| --- | --- | --- |
| peak | 102, 93, 76 | 70, 73, 66 |
| growth | 319, 264, 241 | 268, 218, 280 |

At growth that is within the machine's scatter, and still over twice the floor. Not tried: fewer samples, smaller changes to the model, and regions.

## In regions

At 5beaca6d on an idle host, `growth`'s calibrators took 0.93 cores and its learner 0.92. The learner's were [second looks](second-look.md#why-a-cold-start-owed-so-many).
We replayed one run's samples into its four regions. These are milliseconds for each second, from second 30 on, on a busy machine.

| | 5beaca6d |
| --- | --- |
| checking messages; solving | 81; 57 |
| the counters' zeros | 108 |
| tallies | 69 |
| gains, twins and images | 62 |
| the survey of sites | 50 |
| acquiring and publishing clocks, and the rest | 123 |
| **the regions** | **550** |
| joining and encoding; the coverage map | 32; 85 |

The floor is about 120: a quarter of a million copies at 0.4 µs, and one pass over each member's rows. Nothing stands out, so we sent fewer samples.

| change | gain by itself |
| --- | --- |
| Among over 8,000 receivers, a clock is sampled only as far as the engine uses it, which is 16 ranges of a message. | A fifth fewer prompt copies, and a quarter fewer for the zeros. The regions went from 550 to 430, with a slightly steeper rule. |
| The couplings fetch their rows six copies ahead. | With the fewer copies, 44 to 20 |
| The solver's allowance had been for one calibrator, and each region got all of it. It is now three eighths as much. | Not timed. A region takes about 65 steps, for 160. |
| Only learners read the cells' `experience`, and it is no part of a model's name. | 41 MB in each scorer and calibrator |

We first sampled less in small networks too. Two tests that turn on one marginal fit then failed, with as little as 3% fewer samples, and a small network has nothing to save. Sampling less in a clock's first 12 s slowed the cold start: 79% were usable at second 10, for 84%.
Among 9,000 receivers, 98.9% of honest messages are clean and 78 of 82 spoofs are alerted in 5 s, before and after.

**At 100,000 receivers,** over 50 s of benchmarks/learning.py, seven regions take 81 to 143 ms a second each to calibrate, and 22 to 98 to learn. Duty adds 69 to one calibrator and 195 to one learner.
So none averages half a core, though a learner's worst second took 2.4 s. That leaves out second looks, and reading and writing the logs.

**In a live `growth`,** at 00f5d040, the calibrators still took 1.0 to 1.2 cores, so the aim of one core for them and the learners together is not met. The replayed work is under half of that, and we have not profiled the rest.

**Not done.** The calibration log is 380 kB a second, of which 140 are ties: in the first minute, over half of all clocks gain or lose one each second. Publishing only the ties that have held, for crowded clocks, is untried.
One receiver's change has the coverage map grade again every cell within 480 km, which in a large network is most of them.
