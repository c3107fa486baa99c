# Worlds of mixed faults still break a promise now and then

**Open.** One of the last 600 fresh worlds had 12 copies with no verdict for 2 s, in 5.6 million messages: see [the last section](#since-held-logs). It was first found with far more, by `python -m benchmarks.mixed_faults 20001 20600`, after [counting and proof](../counting-and-proof.md). That entry has the table.

| breach | of 5.6 million messages | seeds to start from |
| --- | --- | --- |
| a verdict fewer than one counter shows | 10, in ten worlds | 20089, 20114, 11003 |
| a second `seq`, only where counters step | 22 | 20252, 20137 |
| against both orders | 34, all but one where counters step | 20252, 20485 |
| a wrong `after_seq` | 20 | 20137, 20528 |
| repeated bytes with no counter, and no verdict for 2 s | 3,433 copies | 20132, 20012 |

In the four cases of the last kind that we read, on other seeds, the bytes were a loop's and its hearers redialled. That fits [a loop that no connection has shown](wobbling-repeats-unjudged.md).
We traced three of the first kind, and had wrongly suspected the ring of marks. In each, a queued feed brought two sendings in one burst, while ingest did not yet take its counter for steady.
`intake/repeats.py` then marked the second as an echo, though the raw counters differed by far more than an echo's do. The engine counts no echo. Untried: comparing raw counters there.

An independent test of a cluster that lost a data centre found no loss, second `seq`, wrong order or wrong `after_seq` in 52,122 messages. Four frames of repeated bytes had one verdict more than sendings.
The one that was traced was a late verdict for a slow copy with no counter. And 25 `arrived` times were up to 5.2 s after a copy that a cut-off node probably held.

An independent review of the tests ran the pinned worlds that the hundred seeds replaced. Four that d751e578 got right now have one or two breaches, and a fifth has three honest messages outvoted. They are kept as expected failures. Two more have times over 1 s out, which may be lawful `arrived` ones. The ceilings of the hundred seeds also let known breaches pass.

**Cure.** [One-sided proofs](../one-sided-proofs.md) has each of those kinds, and the figures on fresh seeds. The ceilings are gone, and the pinned worlds are back.

**What that left.** In seed 50313, a queued lap took its `seq` two places after one that its counter shows to be later. It seems to have got its verdict late, and only the last numbered message's copies are kept to compare it with.
In seed 50394, a copy with no counter and a guessed time followed a later message. Its first copy was stalled, and the only counter that had come had stepped. Neither was traced further.

Seeds 60001 to 60600 were run on 120802e1. We read their copies, and changed nothing.

| seed | breaches | what the copies show |
| --- | --- | --- |
| 60415 | 21 orders | All counters had stepped, so a slow copy had no zero, and its first copy was stalled. It went by its arrival. Untried: treating a counter with no zero as the rule on unsure paths treats no counter. |
| 60034 | 1 order | The same, by a slower second path. |
| 60134 | 1 order | Two queued counters put it before a numbered message, and it took a `seq` all the same. |
| 60049, 60272 | 3 `after_seq` | A steady feed with no counter had just become 5 s slower, so a numbered message was far out in time. |
| 60314 | 1 spare | A frozen aircraft, with counters that step back in a queue. It may be a gap that an early time filled. |

The same runs had false `sent` in seeds 50184, 50266, 60260 and 60413, of which 60260 had 1,301, and false alerts in 50407 and 60036. Those were not traced.

## Since held logs

[Held logs](../held-logs.md) cured all the seeds above, which are now plain tests in tests/core/engine/test_mixed_remains.py. That entry has each fresh sweep. These are left.

| seed | breach | what the copies show |
| --- | --- | --- |
| 80153 | spare late verdicts on two frames | A frozen aircraft's bytes got late verdicts by arrival, for 26 s after they were last sent. We take it for the rule of 2 s, on a slow counter with no zero, and did not trace it. Without that rule, a frozen spoof could go silent. |
| 90047 | 12 copies with no verdict for 2 s | A loop, with no counters. In the three that we read, a feed had just caught up. Its delay's spread was 8 s, which passes for an undated backlog, or its old delay of 2.3 s still stood. |
| 90107, 90244 | one second `seq` each | The world is wrong, and the engine right. Equal bytes were sent just before and after the loop began, and `repeating` changed the frames of both, but only the second's truth. |

The first two are expected failures in tests/core/engine/test_open_bugs.py.
