# Reconnecting ended a quarantine

Found by an independent test of feeders. A flooding receiver was used again within 7 s if it dialled at once, dialled while its old connection
lingered, or dialled another node. Quarantine was a field of the feed, and only a feed that had already closed was given back.

It now belongs to the receiver. Before each cut the longest of its feeds' quarantines is applied to them all, and every node's report lists
all that it knows of, so a node that restarts learns them too. They hold the time at which they end, so repeating them does not stretch them.
Keeping them in the registry would have cost a commit for each sign of a flood.

The cost: one bad connection now sets aside the receiver's good one too, which is what its page already said. Another node hears within 2 s,
and uses the receiver until then. The reports have a new format and subject, so nodes of 4e097ac do not hear them.

Tests: `test_a_quarantine_holds_on_a_new_connection_and_ends_on_time` in tests/live/ingest/test_batcher.py, and
`test_a_quarantine_follows_its_receiver_to_another_node` in tests/live/ingest/test_node.py.
