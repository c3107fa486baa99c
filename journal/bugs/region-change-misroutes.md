# After a region changed, revisions and `lost` went to the wrong operator

Found by an independent test of the clients. 28 of 51 revisions missed their operator, and 149 aircraft had no `lost`.

They were routed by the first verdict's place, but under the regions of the moment. Keeping the old regions in memory fails at a
failover, and a number for them in each row would change the engine's state. But the log already says who was sent what. So at a change
the writer reads its last 20 s of ticks, beside its work, and sends what follows those verdicts to the same operators. Each tick has a
digest of its regions and says whether that is still going on, so a successor reads the log only when it must.

A takeover within 20 s of a change waits for that read. So does a `reshard`: the new shards read the last 20 s of the old logs, through as many generations as that spans.

Test: `test_revisions_and_lost_follow_their_verdicts_across_a_change` and the last in `tests/live/delivery/test_routing.py`.
