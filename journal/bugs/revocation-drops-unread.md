# A revocation drops what a paused node has not yet read

Fixed. It was the cost of [refusing a revoked receiver's frames after a pause](revoked-receiver-recorded-after-pause.md), and was confirmed on the ingest node's test rig.
Frames that the receiver sent during the pause, but before it was revoked or given a new UUID, are dropped with those that came after. With no pause it is one sweep's, which is 0.2 s.

To keep them the node must know where in the socket's bytes the revocation fell.

| option | outcome |
| --- | --- |
| The frames' counters | The revoked feeder chooses them, so it could pass later frames off as earlier. |
| When the connection's last bytes came | It helps only a feeder that had already stopped. |
| The kernel's receive timestamps | It merges packets that wait, and keeps the newest time. 100 writes in 20 s had six times between them, 3.2 to 3.4 s apart. |

So no server can draw the line, and we stopped trying. Recording and believing are two things: all that the socket holds is now recorded, with the flag of a flood's excess, which
no engine judges. It gives no uptime and no callsign either. The revoked feeder gains nothing but one socket buffer of the archive.

The same loss had three more routes. `skywatch feed` was closed unread because it sends again, which a revoked one cannot. A revoked hub's bytes were dropped. And a revoked receiver behind a
live hub became a stranger at once, so it now keeps its row until the sockets have been emptied.

**Connections made during the pause** were still refused unread, since they send the same bytes as one made after the revocation. So was a receiver that its hub's connection had never carried.
But recording without judging is safe in both worlds. The node now remembers whom each withdrawn UUID named, and when it learned of that. The kernel says how old a connection is, and an older one is read once and closed.
It costs a pass over the receivers at each change to them. `skywatch feed` sends nothing before its welcome, so it needs none of this.

Tests: `test_what_a_paused_node_holds_of_a_revoked_feeder_is_recorded_and_not_judged` and the next in tests/live/ingest/test_node.py.
