# A revocation drops what a paused node has not yet read

Open. It is the cost of [refusing a revoked receiver's frames after a pause](bug-revoked-receiver-recorded-after-pause.md), and was confirmed on the ingest node's test rig.
Frames that the receiver sent during the pause, but before it was revoked or given a new UUID, are dropped with those that came after. With no pause it is one sweep's, which is 0.2 s.

To keep them the node must know where in the socket's bytes the revocation fell.

| option | outcome |
| --- | --- |
| The frames' counters | The revoked feeder chooses them, so it could pass later frames off as earlier. |
| When the connection's last bytes came | It helps only a feeder that had already stopped. |
| The kernel's receive timestamps | It merges packets that wait, and keeps the newest time. 100 writes in 20 s had six times between them, 3.2 to 3.4 s apart. |

So no server can draw the line exactly. Timestamps could save all but the last few seconds, if the registry also stored when each UUID was withdrawn. We have not built that.
Dropping is the safer side, since a receiver is revoked when it is no longer trusted. To retire a sound one, stop it first and wait for `status`.

Test: `test_a_paused_node_takes_nothing_from_a_receiver_that_was_revoked_meanwhile` in tests/live/ingest/test_node.py, whose second case is expected to fail.
