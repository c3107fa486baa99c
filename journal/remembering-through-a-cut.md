# Remembering through a cut

**The problem.** The engine remembered a message for ten minutes. After a cut of that length, every copy that a returned node recorded was older, and [got a second verdict](bugs/long-cut-judges-twice.md).
Ingest tried to record none, and gained five patches with timers and an age threshold. It could never be exact: it keeps a run that a missing frame breaks, a feed with no counter, and a receiver that fed only that node.

## Options

| option | verdict |
| --- | --- |
| Give no verdict to an old copy whose receiver another node recorded at that time. | Not built. A connection can drop frames that the other brings, so it loses verdicts. And it does nothing for a receiver with one connection. |
| Always remember for longer. | Not built. Every cluster would pay all the time. |
| Keep history for longer, but not registers. | Not built. A register's count would outlive its record of counters, so a frozen aircraft's second copies would pass for repeats. |
| **Stop aging while a log is held.** | Kept. The engine is already [told of that](held-logs.md). |

History, registers and slots now lapse by the *aging* time, which is `held_from` plus nine minutes if that is before now. So a shorter fault costs nothing, and no verdict changes in one.
`held_from` can go back, when a log is added. Lapsed memos would then return in a running engine and not in a restored one, so they are swept first.

## What it gave

The sky is `mixed`, with 30 receivers that each feed two nodes, and 60 aircraft. One node's log is cut off, and then gives *all* its copies, oldest first, at three times their speed. Learning runs.

| cut | messages | spare verdicts | checkpoint at 590 s; at the cut's end |
| --- | --- | --- | --- |
| 700 s, before | 105,527 | 5,178 | 1.06; 1.16 MB |
| 700 s | 105,527 | 0 | 1.06; 1.21 MB |
| 1,700 s, and a third have no counter | 265,301 | 1, which we did not trace | 1.17; 1.79 MB |

The first two took 20.3 and 20.7 s of CPU. A prompt copy still searches only ten minutes.

## A stand-in's log

Healing undid this at first. After ten minutes a lost machine's log is lent to a stand-in, whose watermark made `held_from` leap to the present just when it was first needed.
With one of four machines cut off for 740 s, 1,386 of 52,795 messages got a second verdict. So `held_from` also stands still while any lost machine took feeders, and for a minute after its return. Each tick carries that time, so a takeover keeps it.

## The limit is half an hour

A lost machine's log is held until it returns or is removed, which may take days. So the aging time is never over 20 minutes behind. A copy that is older still gets a late verdict, as the interface allows, and never a `seq`.

At that limit history and memos are three times their usual size. For a shard of `peak` they were [20 of a checkpoint's 41.5 MB](messaging-cost.md#checkpoints) at seven minutes, so by arithmetic a checkpoint goes from about 50 to 110 MB.
A whole `world` has 15 times the receptions of `peak`, and was not measured with this. A cut of ten minutes with a repair of five adds 60% to those two tables, for those five minutes.
An hour would have taken that checkpoint to about 200 MB, in a cluster that is already short of a machine.

A change of engine in a cut keeps only ten minutes. And a doubtful message, or an address that only one receiver hears, is kept for at most 24 pages, which is about 25 minutes of a flight.

Tests: tests/core/engine/test_long_cuts.py, and the stand-in's in tests/live/scoring/test_failover.py.
