# A feeder that a node sends on loses frames, with no crash

Cured, but for a node that stops or is full, which is a limit. Found by the project's own fault runs, which lost 1,711 and 181 receptions
[on a choked link](../live-first.md#closing-a-port-on-a-full-link). Besides, a plain Beast feeder with one connection drops what it
hears while it dials again. So a node now sends it away only if another may serve it better.

**Not to even the nodes out.** An even spread is worth less than a frame. Only `skywatch feed`, which keeps what it hears, is moved for
that, and one of two plain connections from a node with over 4,500. At first an only plain connection was moved from such a node too, since
feeders go to their next address, so a rolling restart can herd a large network onto one node. But a node that cannot keep up sends its feeders away in any case, so that only lost frames early.

The cost is that after faults a network of such feeders may stay on fewer nodes, so the next failure disturbs more of them. One
node took 152,000 receptions a second on 0.28 cores in an earlier benchmark. We did not run the peak on one.

**Not when there is nowhere to go.** With two storage servers down, every node took itself for cut off and closed its ports. All that plain Beast feeders heard in the outage was
lost, also with two connections, though no ingest node had failed. A slow node did the same when it was the only one left.

| to tell a cut from an outage | outcome |
| --- | --- |
| Keep a feeder that comes straight back | It covers any fault, but breaks the promise that a cut-off node keeps no feeder. |
| Ask the other nodes' ports whether they take feeders | All close at the same moment, so each sees the others open. |
| **Knock at the storage servers' ports** | Kept. A dead or frozen server's kernel still answers. Unless two do not, no other node has a majority either. |

A knock can [misjudge](cut-off-behind-proxy-keeps-feeders.md) a rejecting firewall, or two frozen servers on other machines.

The other cost is a backlog after the outage. On the small world, after 20 s without two servers, statuses were `delayed` for 5 to 11 s after the repair in nine such faults. Under 0.05% of
verdicts were late ones in seven, and 1.1 and 4.4% in two. We did not run it at peak. After over a minute, live traffic goes first, so the outage's messages get late verdicts. Three of the first five had one verdict too
many. The engine had taken an entry of 2 s in the order of its receivers, and now takes it in order of time.

Closing is also needless when a site is corrected. The receiver gets a new row in the registry, and both its connections were reset. They now carry on under the new row.

**A farewell that is lost in the cut.** `tests.faults local --world small --seed 5 unplug-machine` lost 215 frames, all heard after the repair. The feeders' kernels resend at doubling intervals, and
so did ours with the farewell. Their buffers filled in between. The farewell now waits until the feeder's kernel answers a probe, so it arrives within about a second of the repair. The feeder dials again, and its kernel still delivers
the rest. The same run then lost none.

A closed connection gives up 100 s after its first resend, though. We also sent feeders away after a whole machine's pause of up to 45 s, which saved 96 frames in one run. An independent test paused it again for 18 s, so
that one resend was lost, and five of five readsb feeders lost all of the first 30 s. We undid that. After a cut it is done only if two more resends fit, which means up to 23 s, and [only to a busy feeder](flap-drops-feeders-backlog.md).

**Not when it is slow, and then not when it is cut off.** A slow node first kept only connections for two minutes, and a cut-off machine still sent all away, because the guarantees promised that.
But losing nothing is the stronger promise. Both now close their ports and keep their plain feeders until they are full, as a cut-off data centre did. The farewell that waited for the path
[is gone](flap-drops-feeders-backlog.md). A node whose clock is behind its log keeps them too. Its parcels never seemed to age, and so never reached the disk; now they do.

The rig's "cut-off nodes send feeders on" became two checks: they keep those that they have, and take no new ones.

**Cost.** What only those receivers hear is late for the whole cut, under `partial`, and is on one disk meanwhile. In `local --world small --seed 5 cut-ingest-machine`, of 20 s, it waited up to 20.5 s, and all else 2.3 s.
A node with too many feeders stays behind until it is full, or is stopped.

**What is left.** A node that stops, or is full, must still send its feeders away. They lose what they hear until they have dialled another, since Beast cannot open a new connection before the old one ends.

Tests: tests/live/ingest/test_farewells.py, and those about feeders that stay in test_node.py and test_peers.py.

**The two worlds.** A feeder hears nothing between its two connections, or it hears a frame and drops it. The cluster gets the same bytes. The safe answer is to count that time as no listening, so its silence is no evidence: each
connection starts a new uptime (tests/core/intake/test_uptimes.py).
