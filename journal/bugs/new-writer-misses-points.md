# A new writer's first track points missed an incident's distant operators

An [independent check](../fault-checks.md) found 419 deliveries missed among 132,218 points, in the runs that changed a writer. None was in the operator's own region.

**Cause.** A new writer read each incident's operators from the log beside its first ticks, so as not to delay them.

**Cure.** It first takes them from the 25 ticks that it holds in memory. An incident with no point for 20 s, or any after a `reshard`, used to lose those operators for good (`failover-drops-track-audience`). The writer now reads them from the alert log too.

That still left out a writer that starts cold, and an incident with no point in those ticks. A tick with such a point now waits until the logs have been read. Other ticks do not.

Test: `test_a_new_writers_first_points_reach_an_incidents_distant_operator` in tests/live/delivery/test_routing.py.
