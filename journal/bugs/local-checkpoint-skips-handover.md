# After a change of engine, a scorer can restart from the old writer's state

Cured. Found by a review of [saving ahead](../rolling-upgrades.md#saving-ahead), and staged in simulated time.

**Cause.** A scorer prefers the checkpoint on its own disk, if that is later than the one which the log names. One that was saved ahead is named by the tick at which its saving began, and not by the takeover.
So if the standby was behind, the old writer's last local checkpoint passes for later. The scorer then holds the old engine's state under the new one's name.

It takes two engines with one layout, and a restart with no writer to ask, before the next replicated checkpoint.

**Harm.** In the staged run the scorer diverged at the new engine's first tick, and salvaged the shard. Every `seq` and incident was right, and 200 sampled verdicts replayed.
Had those ticks agreed by chance, it would have led from a state that no replay reaches. That is inferred.

**Cure.** A local checkpoint is taken only if its own tick names the log's.

Test: `test_a_restart_after_a_change_of_engine_does_not_load_the_old_writers_own_state` in tests/live/scoring/test_failover.py.
