# Two connections can still lose receptions

Open in part. Found by the project's own fault runs: 5 receptions at peak on c22825b, and 4,920 that were never sent while a restart took 25 s.
Neither record was kept, neither was traced, and the peak was not run again.

**One way to lose them is gone.** To even the nodes out, one of a receiver's two connections was moved while the other was sending. If that other's
machine failed before the feeder had dialled again, both were down. [Three cures](two-connections.md#three-more-ways-to-move-the-wrong-one) had
narrowed that window, and none could close it. Such connections are [no longer moved](bug-sent-on-feeder-loses.md) unless the node is slow or has more
than it is planned for. Whether this was the cause of the 5 is a guess.

**What is left.** After a fault both connections can be on one node. It asks them to part every 10 s, but cannot choose where a feeder dials. `status` waited
15 s for that, and then passed in silence; it now raises an alarm with their number. Failing for as long as it lasts was rejected, since one volunteer who gives
the same address twice would then fail `status` for good.

**A loss that we did trace.** `local --feeders mixed --route twice --seed 93100 --each 3 crash-while-spreading rolling-restart flood` lost 82 of 2.9 million, all in the
rolling restart. They were the first writes of 11 receivers that never read their sockets, and had heard no position for the 54 s before. Such a feeder learns of a close only when a
write fails, and these wrote only a heartbeat every 30 s. Both their connections had been reset by then, so both writes failed. To cover that, `status` would have to wait after every
restart for each idle feeder's next heartbeat, and again for its connections to part. We left it. A feeder that reads dials again at once. We did not run that schedule on 4e097ac.

Tests, in tests/live/ingest/test_peers.py: `test_plain_beast_is_never_sent_on_by_a_node_that_can_bear_it`, and for what is left
`test_no_node_is_ready_while_a_receiver_has_both_its_connections_there`, which is expected to fail.
