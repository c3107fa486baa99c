# A feeder that a node sends on loses frames, with no crash

Open in part. Found by the project's own fault runs, which lost 1,711 and 181 receptions
[on a choked link](live-first.md#closing-a-port-on-a-full-link). Besides, a plain Beast feeder with one connection drops what it
hears while it dials again, and nodes sent feeders on just to even themselves out.

**That last is cured.** An even spread is worth less than a frame. Only `skywatch feed`, which keeps what it hears, is now moved for
that. Plain Beast is moved only from a node with over 4,500 connections, the most that one is planned for. Never moving it was rejected:
feeders go to their next address, so a rolling restart can herd a large network onto one node.

The cost is that after faults a network of under 4,500 receivers may stay on fewer nodes, so the next failure disturbs more of them. One
node took 152,000 receptions a second on 0.28 cores in an earlier benchmark. We did not run the peak on one.

**What is left.** A node that is cut off, slow or overloaded still sends its feeders away, and so does one that stops. They lose what they hear
until they have dialled another, and in an upgrade's stop there is no other. Keeping them on a sick node would leave their frames on its one disk,
with no verdicts, for as long as the fault lasts. Beast has no acknowledgements, so only a second connection or `skywatch feed` avoids both.

Tests, in tests/live/ingest/test_peers.py: `test_plain_beast_is_never_sent_on_by_a_node_that_can_bear_it`, and for what is left
`test_a_feeder_with_one_plain_connection_never_has_to_dial_again`, which is expected to fail.
