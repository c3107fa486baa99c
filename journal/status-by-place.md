# The status goes by what each place lacks

**The problem.** `delayed` was one flag for the whole network, raised by counting the failure domains whose logs lagged. That was wrong both ways.
With two silent nodes [it hid late verdicts](bugs/two-silent-nodes-only-partial.md), and a [queue in front of one region](bugs/regional-queue-says-on-time.md) was too small a part of any node to count. Where it did rise, it rose for every operator.

**The check** is tests/live/scoring/lacking.py. Each world has five regions, three or six nodes in three data centres, and up to three faults: a node is cut off, crashes or is choked, or a region's feeds stall or slow to a third.
The signs of delay, the parcels, the pacer and the gateway's answer are the product's own. The feeders and the engine's hold are modelled, and second copies are all recorded.
A late verdict is *hidden* if any status meanwhile was not `delayed`, unless it was `partial` and only one data centre had read the message. A `delayed` is *needless* if none of that operator's receivers was owed in the last 6 s.
Seeds 3000 to 3079 have 4,246 late verdicts, and 130,826 statuses of operators that lacked nothing. The first two rules were put into the same harness:

| rule | hidden | worlds with any | needless |
| --- | --- | --- | --- |
| 0.6: two lagging domains, unless they are two silent machines | 1,797 | 31 | 4,248 |
| Any two lagging domains | 1,788 | 30 | 4,855 |
| **By place** | 0 | 0 | 12 |

Seeds 3000 to 3199 and 4000 to 4199 hid none of 21,546, with 41 needless in 653,582. Seed 3562, run before the last change, hid one for 0.6 s. One of its copies was on a cut node, and the other came by a lone slow feed.

**The design.**

1. Each node's log has a *roster* once a second: which receivers are connected, sending, or left to another node's log. Every entry also names those that are *held up*.
2. A shard (live/scoring/lacks.py) finds the receivers that no timely log covers. A place lacks messages if it is within 480 km of such receivers of two domains, or of a district where most are held up. So does [what an open incident there claims](bugs/far-claim-not-delayed.md).
3. The tick saves those places, as runs of one-degree squares. So they can be read for any past time.
4. One function, `heard` in live/gateway/heard.py, takes the shards' watermarks, a place and a time. Streams and answers ask it about the operator's region.

| considered | why not |
| --- | --- |
| Go by the uptimes, which shards already have | A spare connection has none, nor has an idle receiver. One that was switched off yesterday would count against its last node for ever. |
| Have gateways listen to the nodes' reports | A gateway that starts during the fault knows nothing, and the past has no record. |
| Save operators in the tick, not places | Routes and the coverage map ask about places. |
| A roster in every entry | It is 7.9 kB for each of 24 nodes with 60,000 receivers, and goes to every shard. |
| An entry just for a roster | Tried. An idle node then wrote to the disks, and six tests objected. Now a roster stands for 3 s, and any receiver may feed a node that has none. |
| Call any silent district delayed | The end of a recording, or a quiet night, looks the same. Only a busy feed that stops at once counts, and only while most of the network's go on. We first asked that of each node, which hid a stall where one node had mostly that region's feeders. |
| A share of a district, such as a quarter | Where 15% drop out by chance, small districts pass that often. Those held up must outnumber the others by three. |
| Count over a map of the world | Tried. With 1% of feeders late it cost 12 ms a tick at peak. Searching sorted squares costs 0.3 ms. |

**A receiver that is heard again.** If it comes back on another node within 15 s, its old node hung up or it has sent everything again, so nothing is owed. After longer, a silent node may hold the gap, and the place stays `delayed` until one of the two returns or is healed.
A node that returns with a backlog counts for any gap.

**What the check found** in our first design, in 3 of 130 worlds: a stalled receiver passed for idle on a node that it had just dialled; and a queue drains unevenly, so its last feeders were too few to count. A queue now counts for 5 s more while any is late.
In a later sweep, a queue thinned its feeds below "busy" and then stopped them, so a feed that was late when it stopped now counts too.
Another world was the check's own error: it counted a copy that a crashed node never read.

**On real processes,** we stalled the 9 receivers in one corner of 256 for 20 s. That corner's operator was `delayed` from 2.9 s after the stall began until 2.5 s after it ended, and an operator 2,900 km away never was.

**The cost,** with 1% of feeders late, on a busy machine:

| receivers | roster | a node, each second | a shard, each tick | the same, with two nodes silent |
| --- | --- | --- | --- | --- |
| 4,000 | 1.2 kB | 0.1 ms | 0.3 ms | 6.6 ms |
| 60,000 | 7.9 kB | 0.4 ms | 4.6 ms | 8.5 ms |

**What it still misses.**

- A spoof that begins while its hearers are held up, and claims a place far from them. It could claim any place, so only delaying every operator would cover it.
- Late feeders that are a minority of their district, and feeds that stall before they have sent for 10 s, or for over two minutes.
- A stall that answers probes and takes every feed of a node, which then writes no entry; or most feeds of the network.
- A plain feeder that leaves two frozen nodes within 15 s. What they hold is late under `partial`, until they return.
- It is needlessly `delayed` for up to 700 km around a lack. With two domains out, a scorer that started afterwards has no roster of theirs, and counts every receiver that is not connected.
