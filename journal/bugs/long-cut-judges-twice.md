# After a cut of ten minutes, some of its messages get a second, late verdict

**Cured** for copies that are up to half an hour late: the engine [forgets nothing while a log is held](../remembering-through-a-cut.md). The interface allows a late verdict after that.

In the whole `world` at 070f97ff (seed 60004), 57,171 of the 220,000 timed messages that were sent during the cut got a second verdict. At c794dec1 there were 2,270.
Every one was a late `insufficient_coverage` with no `seq`, and came 607 to 1,047 s after its message. The first verdicts were right, and no incident came of it.
At 8881da6d (seed 60005) there were 108, all from the cut's first 70 s, and 608 to 622 s late. Backlogs were then recorded in 270 s, so the rest came within ten minutes.

The engine remembered a message for ten minutes. A returned ingest node sends its backlog oldest first, so after a cut of that length every copy is older.
It drops the copies for which it has a survivor's receipt, but one that reaches the engine is enough, and a message has 19 to 300.

We did not keep the receptions of those runs, so their cause is not traced. The causes that we found afterwards are below. One is that a copy which was read before the recorded one is [kept on purpose](../spares.md#after-a-cut).

Tests: tests/core/engine/test_long_cuts.py.

## What ingest tried first

We found five ways by which a second copy reached the log that late, by reading and in a simulated cut of 670 s. Their shares in that run are not known, and the whole has not been run since these cures.

| a copy was kept because | the cure in c4e16224 and before |
| --- | --- |
| It was read a moment before the recorded one. One in a hundred would do, for a message with many copies. | After five minutes it is recorded for its time, and flagged so that it is not judged. A first cure, d16ef8d2, dropped it, which broke the promise that a reception keeps its first time. |
| The survivor made no receipts for 2 s of copies that had waited in vain. The run's first doubled messages are from the cut's first seconds. | It leaves them out only while the other node keeps up. |
| The survivor threw away all its receipts once the oldest was 12 minutes old, which is two minutes into a slow repair. | Each is kept for 20 minutes, while the node takes any. |
| The node recorded its oldest parcels before any peer had said that it owed receipts, or between two deliveries. | A backlog of over five minutes waits 10 s for that, and then for as long as they knock. |
| A new delivery that took over 2 s passed for an old one, so the whole backlog seemed to have had its receipts. | An old one is over 10 s old. |

That simulation recorded 596 copies over ten minutes late with only the first three cures, and 4 with all five. Those came of kept receipts being out of order, and now there are none. Runs that a missing frame breaks are still kept, as are feeds with no counter, so the cure for those must be in the engine.

The first and fourth cures went once the engine had its own. The other three stay, since each saves recorded copies.

Test: `test_after_a_long_cut_first_times_are_kept` in tests/live/ingest/test_second_copies.py.
