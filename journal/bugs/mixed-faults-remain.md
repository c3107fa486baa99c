# Worlds of mixed faults still break a promise now and then

**Open.** One of the last 600 fresh worlds was a verdict short, in 5.5 million messages, and two earlier worlds are not cured: see [the last section](#the-last-sweeps). It was first found with far more, by `python -m benchmarks.mixed_faults 20001 20600`, after [counting and proof](../counting-and-proof.md). That entry has the table.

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

[Held logs](../held-logs.md) cured all the seeds above, which are now plain tests in tests/core/engine/test_mixed_remains.py. That entry has each fresh sweep. These were left.

| seed | breach | what the copies show |
| --- | --- | --- |
| 80153 | spare late verdicts on two frames | A frozen aircraft's bytes got late verdicts by arrival, for 26 s after they were last sent. We take it for the rule of 2 s, on a slow counter with no zero, and did not trace it. Without that rule, a frozen spoof could go silent. |
| 90047 | 12 copies with no verdict for 2 s | A loop, with no counters. In the three that we read, a feed had just caught up. Its delay's spread was 8 s, which passes for an undated backlog, or its old delay of 2.3 s still stood. |
| 90107, 90244 | one second `seq` each | The world is wrong, and the engine right. Equal bytes were sent just before and after the loop began, and `repeating` changed the frames of both, but only the second's truth. |

## The last sweeps

Those four are now plain tests, as are the other cured seeds below. Each was traced by replaying one aircraft uncompiled.

| seed | breach | cause | rule |
| --- | --- | --- | --- |
| 90107, 90244 | a second `seq` | The world's truth. | Bytes that are sent both before and after a loop's start stay as they are. |
| 90047 | 12 copies with no verdict for 2 s | A delay that had just ended dated the copy early, or its spread made it undated. | With no counter, the rule of 2 s goes by arrival alone. Seeds 1 to 100 had 370 spare late verdicts, from 368. |
| 80153, 311218 | spare | That rule also served a counter with no zero, here 30 s and 6 s slow. | The track must still be frozen, and the feed not known to be behind. |
| 310346, 311608 | against a counter | One receiver's counter and its stream agreed, and were passed over because an estimate did not. | Those two need no third sign. |
| 311820 | short | A receiver that was set aside left no mark while its counter was new. | Any counter leaves one. |
| 311653 | order | A claim had just stopped, and its two parities' places passed for an order. | A place that is not ahead of the last message overrules no time. |
| 311674 | a false alert | An honest aircraft was taken to drift by 700 m. We saw no cause in its dates. | Open, with [honest drifts](honest-drifts-alerted.md). |
| 313156 | 42 false `sent`, up to 2.4 s early | Every counter stepped back at 59 s, some in a queue, and the calibrator failed over at 60 s. Stale zeros stood for 2 s more. Not traced further. | Open, and an expected failure in test_open_bugs.py. |

A slow counter with no zero can still give a spare verdict, if its delay is unknown and the aircraft was frozen when last heard. A prompt one sends the same bytes, and without a verdict that spoof would go silent.

| engine | fresh seeds | worlds with a breach |
| --- | --- | --- |
| fb8ca47a | 310001 to 310600 | 1 |
| with a first cure of that one | 311001 to 312200 | 5 |
| c09a2b5b, but for two changes to the zeros | 313001 to 313700 | 1 |
| 2c769b21 | 410001 to 410600 | 1 |

So the aim of 600 worlds with no breach is missed by one verdict. In seed 410095 a lone hearer's counter leapt between two sendings of equal bytes, and a queue brought both in one burst. Intake took the second for an echo.
An echo with a stray stamp would look much the same, but we have not staged that, so it is an expected failure and no limit. Those worlds had no other breach.
They also had 936 copies of [a first lap](wobbling-repeats-unjudged.md) with no verdict for 2 s, which the checker counts apart.

With no fault, `detection.py` at 2c769b21 on seeds 5100 to 5102 alerted 95% of `mixed` in 5 s and 43% of `no-clocks-untrained`. [d751e578 had](../one-sided-proofs.md#what-it-gave) 94% and 42%.
