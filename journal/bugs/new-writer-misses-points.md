# A new writer's first track points missed an incident's distant operators

Cured for a standby that has followed the last writer, as staged, and open for one that has not. An [independent check](../fault-checks.md) found 419 deliveries missed among 132,218 points, in the runs that changed a writer. None was in the operator's own region.

**Cause.** A new writer read each incident's operators from the log beside its first ticks, so as not to delay them.

**Cure.** It first takes them from the 25 ticks that it holds in memory. An incident with no point for 20 s, or any after a `reshard`, used to lose those operators for good. The writer now reads them from the alert log too.

**Open.** A writer that starts cold, or an incident with no point in those ticks, still waits for the log. Untried: keep them in the checkpoint.

Test: `test_a_new_writers_first_points_reach_an_incidents_distant_operator` in tests/live/delivery/test_routing.py, where the cold start is expected to fail.
