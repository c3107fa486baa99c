# Dialling again gave fresh flood allowances

**Open.** Found by an independent test of feeders. One UUID opened 60 connections at once, with 4,000 made-up addresses on each. All
240,000 were judged, and a scorer grew by 2,075 MiB. A closed connection gave its feed back only at the end of a sweep, so each
one within that sweep got a new feed with full savings.

One allowance for the whole receiver was the first idea. But an honest one's connections each meet the same thousand aircraft,
and a spool is charged to older times than a live connection beside it, so they would starve one another. Instead a receiver
has no more feeds on a node than it may have connections, four, and a new connection takes over from a closed one at once.
Now 16,004 are judged, and the scorer grows by 125 MiB. The bound is still for each node.

Looking for the same mistake showed another door. A relay's piece is charged to the age that it claims, so made-up ages lift the
limit for good. Old pieces are now also held to 10 new addresses a second by the node's clock, after 10,000. Those beyond are not
flagged as excess but refused, unacknowledged, so an honest spool of many days is only slowed.

Tests: `test_a_receiver_that_dials_quickly_gets_no_fresh_allowances` and
`test_made_up_ages_do_not_lift_the_limit_on_new_addresses` in tests/live/ingest/test_batcher.py.

**Four connections had four allowances.** An address is now charged to the receiver once, whichever connections meet it, so honest ones do not starve one another (live/ingest/batching/siblings.py). Old spools are left out.
Keeping every receiver's addresses twice would cost a look-up for each reception, so that begins only once its feeds have together spent 1,000. Of 16,000 addresses on four connections, 4,000 now pass, and the receiver is quarantined.
It costs 0.05 ms a tick with 4,500 feeds. Test: `test_a_receivers_further_connections_bring_no_further_allowances`.

**Still open.** Each node has its own allowance, until a quarantine reaches it, and the limits on copies are for each connection. Sharing between nodes would need the addresses in their reports,
and even that would not stop a feeder that dials every node within the second between reports. So the bound must come from where all nodes' copies meet, in the shards. That is not built.
`test_a_receivers_further_nodes_bring_no_further_allowances` is expected to fail.

**How much it is.** `init` plans 2 or 3 nodes with feeders for up to 4,000 receivers, and 9 to 20 for 40,000 on 9 to 40 machines. The hash of addresses is public, so all of a flood can go to one scorer.
At the 31 MiB an allowance that was measured above, that is about 95 MiB at peak and 620 MiB on 40 machines. It passes 200 MiB from seven nodes. It takes an enrolled UUID, which can be revoked.

**It is not a limit.** No honest receiver meets 4,000 different aircraft on each of many connections at once, and a shard sees them all. Three ways were weighed, and none is built:

| way | bound on one scorer | what stands in the way |
| --- | --- | --- |
| A shard counts each receiver's new addresses. | one allowance | Whether an aircraft is judged would depend on other aircraft, but a replay runs one alone, and the retention deletes the others. So each tick must list the pairs that it refused, and replays, standbys and second looks must all obey that list. |
| A node splits its allowance by shard, with twice an even share for each. | about two allowances a connection, since the plan has as many shards as nodes | Four connections make that eight, or 250 MiB, so it gains nothing up to eight nodes. Sharing it between them would mean following the addresses of every busy honest receiver. |
| A node grants little until reports show on how many others the receiver is. | still one small allowance a node | A burst of 4,000 is promised, and a backlog comes in a connection's first second. |

The first is the cure.
