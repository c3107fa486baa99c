# A timestamp that is too high can cost a queued feed part of its lag

Open where the queue is about as long as the error. Found by an independent test of [the handling of steps](../order-by-proof.md), which brought it in. Six of eight feeds fall 20 s behind, and 1 stamp in 500 is too high.

**Cause.** The next true frame seemed a step back, and kept the false frame's lag.

**Fix.** A counter that only returns from a leap of the last 5 s has not gone back.

| dated over 1 s out | 63459941 | with the fault | now |
| --- | --- | --- | --- |
| 3 s too high, two worlds | 10 and 4 | 2,872 and 1,502 | 173 and 108 |
| 1 s too high | 20 | 1,852 | 9 |
| one feed, once | 1 | 224 | 1 |

**Open.** While the queue is still short, the false frame seems prompt and raises `newest`. The true ones are then a run that went back.
Untried: taking `newest` back too, unless the false frame lowered the floor.

Test: `test_stamps_that_are_too_high_cost_a_queued_feed_no_other_frames_date` in tests/core/intake/test_long_queues.py, where that case is expected to fail.
