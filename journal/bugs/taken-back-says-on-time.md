# Statuses said on time before a machine that was taken back had written its log

**Cured.** Found by an independent test of healing. A healed machine had a minute's receptions on its disk, and its data centre was slow or paused as it was taken back. Statuses said that all was on time, and verdicts then came up to 100 s late.

**Cause.** [Gateways ended `partial`](healed-cut-says-on-time.md) 5 s after the layout had the machine back, by when the shards were to miss its log. But the stand-in kept that log level with the clock until its supervisor stopped it.
Scorers held the log for 60 s by a timer of their own, which no status showed.

**Cure.** A watermark names its machine, and a shard ignores one from a machine that its layout does not give that log to. So the log lags from the return until its owner writes, however long that takes.
A tick is `partial` while a log is lent, and for the 2.8 s that any lag is. One process decides both, so nothing lies between them. Both timers are gone.

We did not build a stand-in that marks its log as having a backlog. It would write an empty entry every tick, and take a share of the real backlogs' pace.

**Left.** A stand-in on 0.6 names no machine, and is believed. A shard on 0.6 does not tell of a lent log, so gateways still read the layout too.

**Test.** `test_a_log_that_a_stand_in_writes_is_held_and_partial_until_its_owner_does` in tests/live/scoring/test_failover.py.
