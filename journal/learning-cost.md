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
add seams between their time scales.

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
