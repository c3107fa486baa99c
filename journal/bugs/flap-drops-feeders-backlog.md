# A link that was cut twice lost what its feeders had sent

**Limit.** The node no longer causes it. **A limit:** a busy feeder's own buffer can overflow after a cut. Found by an independent test of [the farewell that waits for the path](sent-on-feeder-loses.md), which caused it. It was never released. A machine was unplugged for 18 s, plugged in for 3 s,
and unplugged for 41 s more. 516 of 3,521 receptions were lost, and none before that change.

Between the cuts the node sent its feeders away, and they hung up. Their kernels' next two resends fell in the second cut, and Linux gives up on a closed connection after about 100 s.

| after a cut, send a silent feeder away | one cut of 20 s | the two cuts |
| --- | --- | --- |
| never | 215 lost, as busy feeders' buffers fill | none lost |
| always | none lost | 516 lost |
| **only if it sent over 1 kB/s** | none lost | none lost |

We reason that such a feeder fills Linux's usual send buffer within those 100 s, and then hangs up by itself, so that leaving early costs it nothing more.

An independent check then ran the two cuts with busy feeders. Nine of nine real readsb lost the whole first cut, 1,265 to 3,504 receptions each, where four did before
the farewell. Two of four with a buffer of 2 MB lost it, and none before. We kept the farewell at first, since one cut is commoner than two. A second connection, or `skywatch feed`, does not depend on it.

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

**Undoing it after all.** A cut-off node now [sends no plain feeder away](sent-on-feeder-loses.md), so the left figure of each pair applies. A feeder that hangs up has then chosen to, and one with room loses nothing.

**What is left** is the other side of the trade. `local --world small --seed 5 unplug-machine cut-ingest-machine flap all-apart` left 24 of 307,010 receptions unrecorded, where that seed's unplugging had lost none with the farewell.
One of them broke "recorded once": its feeder's buffer filled 2.7 s after the repair, before its kernel resent, and the check excuses that only during a fault. We left the check as it is.
`unplug-machine` alone repeats it: 41 of 80,049 unrecorded, and the one that breaks the promise "never left receiver 39", 2.6 s after the repair.

We tried to bring the resend forward after a cut of 20 s. With nothing, five packets of data, urgent data, a wider window, probes every second, or a FIN, it came 6.5 s after the repair each time.
Linux resends early only on an acknowledgement of new bytes, and the server has none. So each answer loses in one of two worlds that look alike, and neither is safe. A second connection, or `skywatch feed`, avoids it.

**Tracing each frame.** The rig's feeders now ask their kernel, as a connection closes, how much the other end never acknowledged, and count back through their writes.
So each missing reception is known to have been dropped by the feeder, left in its kernel, taken by a node in the second before a crash, or lost after a node had it.
A socket that fills after a repair is excused only if the write that blocks it was made during the fault. The same four faults on seed 5 left 40 of 294,939 unrecorded. The feeder had dropped all 40, and all 43 promises held.

Frames that a feeder drops leave the same bytes as frames that its radio never heard. The answer that is safe in both worlds is to record all that the kernel took, and to count no silence as evidence around such a burst.

Tests: `test_a_busy_feeder_is_left_to_deliver_after_a_cut` and `test_all_that_a_feeders_full_socket_took_is_recorded` in tests/live/ingest/test_farewells.py, and tests/faults/test_tracing.py.
