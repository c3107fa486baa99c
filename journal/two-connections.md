# Merging a receiver's two connections

Second copies are now [dropped by receipts](second-copies.md). Readers still merge what is left.

readsb takes minutes to leave a machine that has gone silent, and ultrafeeder passes on no second
address at all. Nothing on our side can reach that, so a receiver now feeds two machines. Every
reception then arrives twice. We built both ways of dealing with that.

**Record both.** Each node records all that it reads. The engine and `export` know equal receiver,
counter and frame for one reception. Ingest nodes need not agree on anything.

**Hold the second back** (9edaa6c). By a rule on the receiver's number, one of its nodes is second. It holds
what it reads for 0.8 s. After each commit the first node sends it a key for every reception, and it
records only those whose keys never came.

## Cost

`bench peak --set other_frames=6 --set duration_s=90`, alternately on three seeds. The machine was shared,
at loads of 19 to 67 on 32 cores, and the same work varied by a quarter between runs. Cores:

| | whole cluster | ingest | storage | archive | scorers |
| --- | --- | --- | --- | --- | --- |
| one connection | 2.86, 2.45, 3.27 | 0.36, 0.32, 0.42 | 0.48, 0.41, 0.56 | 0.43, 0.35, 0.50 | 1.03, 0.90, 1.17 |
| record both | 2.94\*, 3.29, 3.73 | 0.59\*, 0.63, 0.71 | 0.43\*, 0.50, 0.57 | 0.23\*, 0.55, 0.57 | 1.15\*, 1.08, 1.28 |
| hold back | 3.22, 3.32, 3.46 | 0.71, 0.73, 0.76 | 0.53, 0.51, 0.49 | 0.41, 0.44, 0.45 | 1.05, 1.07, 1.15 |

\* Starved of processor time, with a p99 of 4.2 s and one message judged twice. The other eight runs had no
wrong answer, and a p99 of 2.0 to 2.3 s.

We had expected holding back to win clearly, since it halves the bytes in the log. But storage's time goes by
messages more than by bytes, and most of the second connection's cost is reading and parsing it, which both
pay. Holding back saves about 0.1 cores in the archive and up to 0.1 in the scorers, and spends about 0.1 on
keys. The difference is within the noise.

## Why we record both

- Readers must merge in either case. A frozen node records its backlog after the other has recorded the same.
- When the first node fails, half of its receivers' copies come 0.8 s later. That is just when alerts should
  not slow down. We did not measure it.
- `server_time` is the first of the two, where holding back gives that of whichever node is first by the rule.
- A crash of the first node cannot be made worse by a wrong key.

Holding back would write about half the bytes for receptions (22 a reception with both recorded, before
replication). It is worth another look if a cluster with two connections is bound by its disks or links.

## Without a counter

Equal frames from a receiver with no counter may be one transmission on two connections, or a frozen
position sent twice. Each reception therefore names its connection, in two bytes that were padding. Only a repeat on
the same connection is a new transmission. Intake follows each connection apart as well, or a late one
would disturb the prompt one's floor.

## Moving them

Spreading feeders lost nine receptions in a fault run. A machine lost power, and its feeders' connections to it
hung for 10 s after it was back. The other node saw an empty peer, and sent on connections that were
their receivers' last. A receiver that has fed twice is now moved only while its other connection is
sending. Two connections that end up on one node are asked to part every 10 s; asking once left some together.

## Hubs

An aggregator's receiver id is the first half of a UUID, and the registry holds only digests of whole ones.
A second digest on every receiver would have changed each row that `up` compares with its file, and so
undone revocations at an upgrade. A hub is instead enrolled with its own list, which also stops it speaking for
anybody else. docs/hubs.md has the readsb options that we tried. We expected a reduce interval of 0 to keep
every copy, and it kept 93 of 216: readsb drops duplicates of a position before it reduces.

## Three more ways to move the wrong one

| seen | cause | cure |
| --- | --- | --- |
| 533 receptions lost in a rolling restart | A feeder that never reads ignored the request to part, and `status` passed with both its connections on the next node to stop. | The older one is reset while the other is sending the same, and `status` waits for them. |
| 17 lost, 1.7 s after a machine crashed | The crash crowded the survivor, which believed the dead node's last report for 3 s, and sent on connections that were their receivers' last. | The other node must have reported in the last second, and the crowding must have lasted three. |
| One receiver unheard for 4 s, at a start | A crowd came to two nodes at once. Each took the other for empty, and sent it the same receiver. | The same wait. |

The second and third are one mistake: acting on a change before the others could have told of it.

## What a hub's readsb forwards

Of three receivers' 216 copies of real positions, readsb 3.14.1642 forwarded:

| options, with `--net-receiver-id` | copies | frames of all kinds |
| --- | --- | --- |
| `beast_reduce_plus_out` | 72 | 715 |
| the same, with `--net-beast-reduce-interval=0` | 93 | 1,008 |
| **the same, with `--net-ingest`** | 216 | 1,086 |
| **`beast_out` with `--debug=D`** | 216 | 4,481 |
