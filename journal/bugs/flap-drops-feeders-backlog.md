# A link that was cut twice lost what its feeders had sent

Fixed for quiet feeders, and open for busy ones in a cluster without data centres. Found by an independent test of [the farewell that waits for the path](sent-on-feeder-loses.md), which caused it. It was never released. A machine was unplugged for 18 s, plugged in for 3 s,
and unplugged for 41 s more. 516 of 3,521 receptions were lost, and none before that change.

Between the cuts the node sent its feeders away, and they hung up. Their kernels' next two resends fell in the second cut, and Linux gives up on a closed connection after about 100 s.

| after a cut, send a silent feeder away | one cut of 20 s | the two cuts |
| --- | --- | --- |
| never | 215 lost, as busy feeders' buffers fill | none lost |
| always | none lost | 516 lost |
| **only if it sent over 1 kB/s** | none lost | none lost |

We reason that such a feeder fills Linux's usual send buffer within those 100 s, and then hangs up by itself, so that leaving early costs it nothing more.

An independent check then ran the two cuts with busy feeders. Nine of nine real readsb lost the whole first cut, 1,265 to 3,504 receptions each, where four did before
the farewell. Two of four with a buffer of 2 MB lost it, and none before. We keep the farewell, since one cut is commoner than two. A second connection, or `skywatch feed`, does not depend on it.

**Trying to undo the trade.** We ran readsb 3.14 against a stand-in server whose socket dropped all packets in each cut. The server either left it alone, which is what the last release's
lost farewell comes to, or ended its side after the first repair. A new connection always succeeded. These are seconds of frames lost, left alone / sent away, from one run each:

| send buffer, and rate | one cut of 18 s | cut again from 21 to 56 s | from 21 to 70 s |
| --- | --- | --- | --- |
| for Ethernet's packets, 150 B/s | 0 / 0 | 0 / 19 | 0 / 19 |
| 300 B/s | 0 / 0 | 0 / 0 | 90 / 19 |
| 1.1 kB/s | 0 / 0 | 1 / 0 | 45 / 19 |
| 2.6 kB/s | 1 / 0 | 1 / 0 | 24 / 19 |
| 4.4 kB/s | 1 / 1 | 1 / 1 | 17 / 15 |
| for loopback's packets, 1.1 to 4.4 kB/s | 0 / 0 | 0 / 0 | 0 / 19 |

A readsb whose buffer fills hangs up by itself, and then loses all of that buffer in the same way. So with the usual buffer, never sending it away would lose more, and so would a higher
limit than 1 kB/s. Only a feeder with a large buffer is worse off than in the last release. The two send the same packets until the buffer is full, so no server can tell which it has. We changed nothing.

**The two worlds.** When the first cut heals, a busy feeder's kernel answers a probe and has yet to resend. In one world its buffer is small and no cut follows, so it loses frames unless it is sent away. In the other its buffer is large and
a second cut follows, so it loses them if it is. Every packet until the choice is the same. We choose for the commoner, read all that then arrives, and count no gap as listening.

Tests: `test_a_busy_feeder_with_room_in_its_buffer_is_left_to_deliver`, which is expected to fail, and `test_a_feeder_whose_buffer_will_not_fill_is_left_to_deliver` and the one before it, in tests/live/ingest/test_farewells.py.
