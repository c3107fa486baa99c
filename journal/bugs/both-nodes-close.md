# Two nodes could each close one of a feeder's two connections

Found by a review of every place that closes a connection, after a check of clients' records saw [15 copies go to neither](parting-loses-frames.md). With two nodes that began to refuse feeders together, both closed theirs.

**Cause.** A node that refuses feeders sends a plain connection on if its receiver also feeds a node that has just said it is well. Each relied on the other's last report. A report also counted as new when it was read, though it
might have waited out a pause. And a crowded node relied on one that was refusing.

**Fix.** A report has its time, and can be relied on for 2 s. A refusing node uses only those made after its own last word of being well has run out, so they show any close that relied on it. A crowded node relies only on one that is well.

**Not chosen.** Letting only one of the two close each receiver's connection would leave half of them on a node that is behind.

**Cost.** A refusing node keeps such connections 2 to 4 s longer. During an upgrade, a node of an earlier release still follows its own rule.

**Tests.** `test_two_nodes_that_begin_to_refuse_together_leave_a_feeder_a_connection` in tests/live/ingest/test_farewells.py, and the last of test_peers.py. It was not staged on a real cluster.
