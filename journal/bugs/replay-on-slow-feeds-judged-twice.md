# Beside replay attacks, slow feeds with no counters get messages judged twice

**Limit.** A slow copy with no counter gets a late verdict, and never a `seq`, once its aircraft has flown a lap. Found by an independent test in `score`: 68 messages were judged twice, where 63459941 had 1. Unjudged ones fell from 558 to 1, and in one world of eight receivers alerts fell from 4 to 2.

**How it shows.** We drew 80 worlds of 8 to 30 receivers, most with no counters and most of them slow. From 55 s on, half the aircraft send their last 20 to 100 messages again and again. Of 339,721 messages:

| | sent once, and judged twice | repeated bytes with more verdicts than sendings | with fewer | with fewer than one connection shows | aircraft alerted |
| --- | --- | --- | --- | --- | --- |
| 63459941 | 94 | 2,317 | 6,988 | 3,451 | 238 |
| 52931e26 | 74 | 5,732 | 3,439 | 88 | 229 |
| doubting a slow copy even if its bytes' hearers are forgotten | 74 | 5,732 | 3,439 | 88 | 229 |
| believing a loop only once a source has brought two laps | 65 | 5,705 | 4,143 | 88 | 228 |

So no more are judged twice in all, but five worlds went from 22 to 29. Thirteen worlds alert fewer aircraft than at 63459941, and five alert more. None has a false alert.
The interface allows the spare verdicts on repeated bytes. We did not trace the lost alerts.

**Cause.** We traced 19 second verdicts in four worlds. Each was for a source's first copy of bytes that lay in a span of `recurrence`, and 16 were known to be perhaps slow.
`repeats.assign` believes such a copy, since a lap may have no hearer of the last. But a span also covers bytes that were sent once, and one misjudged slow copy can begin it.

**What failed.** The third row undoes a line of e12f44db, which was our first suspect. It changed nothing, since a span waives that doubt.
The fourth cured 9, and left 704 more frames short of a verdict, nearly all where feeders redial: a connection then seldom lasts for two laps. Neither is in the product.
Untried: counting laps by receiver, across its redials.

**With [counting and proof](../counting-and-proof.md),** such a copy gets a late verdict and no second `seq`, and only a count begins a span. The spare late verdict is what the promise of one every 2 s asks for in the other world:
`test_a_copy_that_is_one_lap_late_is_judged_as_the_lap_that_it_may_be` stages both. That is safe in both, since the interface allows as many verdicts as copies.
The old test asked for none, and so for silence in the other world. Its successor in tests/core/engine/test_mixed_faults.py holds the same world to every promise, and allows spare verdicts only on aircraft whose laps a source has counted.
