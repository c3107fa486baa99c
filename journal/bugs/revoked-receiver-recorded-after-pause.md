# An ingest node that was paused took frames from revoked receivers

Found by an independent test of the feeders. With a node paused across `receivers revoke`, all 662 receptions that were sent afterwards were recorded.

The first sweep after a pause ran before the registry's new entry had been read. And closing a revoked connection read it to its end, as any other close does.
A node that has not swept for 2.5 s now first [proves its registry current](../registry-proof.md), and drops what a revoked connection has left unread.

It waits 2 s for that at most. Waiting for ever would stop intake whenever there is no majority, and lose honest feeders' frames. So a node that cannot
reach a majority goes by the registry that it has, and [flags what it read once it knows better](revoked-feeder-judged-after-cut.md). So does one sweep, if the pause begins inside it.

**Cost.** Two reads from storage after a pause. A socket does not say when each byte came, so what a receiver sent to a paused node before its revocation is dropped too.

Test: `test_a_paused_node_takes_nothing_from_a_receiver_that_was_revoked_meanwhile` in tests/live/ingest/test_node.py.
