# The rules of an ingest node

The manual says what feeders and administrators see. This entry keeps the mechanisms behind that, with their thresholds as of 0.6, since each came from a bug or from one of the entries on receiving.

## As built

### What is recorded

- Every airborne position with a good CRC.
- Identification squitters, for callsigns. Equal ones are passed on from three feeds, so that one or two cannot rename an aircraft.
- The *unplaced* frames of an airborne ADS-B aircraft: type code 0 always, and its other squitters and all-call replies once
  it has given no position for 2 s. They have no id and no verdict. Replies to radars, whose address is hidden in the parity, are not kept.

Other frames only show how a *feed* is doing, which is one receiver's stream on one connection. Each reception gets:

| field | meaning |
| --- | --- |
| `server_time` | When the node read it. |
| `lag_s` | How much longer it took than its feed's fastest frames, by the receiver's own counter, plus any time in a spool. `server_time - lag_s` is free of batching and stalls. |
| `connection` | Tells the receiver's connections apart, on any nodes. |
| `stamp` | Unless it is clocked: a hash of the 13 positions before it on its connection, with their levels, and that connection's age. |
| `flags` 1, clocked | The counter runs steadily at 12 MHz. This orders messages; as evidence of position, the clock is not trusted until other aircraft vouch for it. |
| `flags` 2, GPS | The counter is a Radarcape's time of day. |
| `flags` 4, backlog | It is over 2.5 s late, or of uncertain age: a burst after a stall, a spool, a fast replay, or a node that was frozen. What was spooled before a reboot is never clocked. |
| `flags` 8, hearsay | An MLAT or UAT result, or from a quarantined feed. It is never evidence. |
| `flags` 16, young | It came in the first second of a connection, so its lag may be too short. |
| `flags` 32, excess | It is beyond the limits on floods, or was read after its feeder was revoked. It is exported, but not judged. |
| `flags` 64 and 128, turn | How many times running, up to three, this connection had already sent the same position. It [tells repeats from copies](../docs/ordering.md). |

An *uptime* says that a feed listened without a break over a span, and that its copies from that span are in.
Silence counts as evidence only inside a span. Heartbeats are not listening, and a gap, a backlog, a clock jump or a
reconnection starts a new span. None covers the moments after a backlog or a large burst, since readsb drops
every other chunk for 2 s after its buffer was full. With no counter, frames that are missing from a feed's usual flow count
as such a burst. A span bridges the regular gaps of a feed that is written in batches, if each holds under 1,000 frames: a larger one may have filled that buffer.
A line that stays narrow for minutes looks like a deafer receiver.

What a receiver's **two connections** both record is merged by readers, as is what `skywatch feed` resends. Rows with
the same receiver, counter and frame are one reception. Without a counter, a repeat on the same connection is a new
transmission, and the stamp tells [which rows of two connections are one](../docs/archive.md).

A **counter at another rate** is treated as no clock. A gross error is recognised within a second. A small one must
first slide steadily against the server's clock, which takes about 10 s at 3% and 70 s at 0.4%, and longer on a feed that queues.
A queue slides too, but leaves each aircraft's messages half a second apart by the counter. So a feed that falls behind from its first frame stays dated,
once it has brought a dozen such pairs, unless it loses under about 4%. A lag that stands still for two minutes is taken for dropped samples.
A counter that steps back is followed within about a second, but on a quiet feed it can pass for a queue for 20 s.

### Second copies

After each commit, a node sends each receiver's other node a *receipt*: a hash of the run of receptions that it has just recorded. That node drops the same run from its own connection.
Nothing is dropped without a receipt, so a fault can only leave both copies. Both also stay if the feed has no counter, or if one connection lacks a frame of the run.
A copy that the node read before the recorded one stays too, since it has the reception's first time.

Each node is first for half of the receivers that it shares, unless it is slow or has a backlog. A healthy node then keeps its own live copies. The second keeps the receiver as a [spare](spares.md) while receipts keep coming in time: its copies sit out 0.4 s, or 0.8 s while receipts are slow, and are on a disk
0.8 s after they may have arrived. `skywatch feed`'s copies never wait.

Receipts are kept for 12 minutes for a node that does not answer. When it returns, it drops 400,000 receptions of its backlog for each entry, however busy the shards are.
They can take 510 MB on that node, and do not outlast a restart. `skywatch_second_copies_dropped_total` counts what is dropped.

### Quarantine

A quarantined receiver is still recorded, as hearsay, and its silence means nothing. Quarantine covers
all its connections, on every node within 2 s, and ends 30 s after the last sign of the trouble.
`/receiver`, `receivers list` and `score` give the reason.

| reason | how it is recognised | not recognised |
| --- | --- | --- |
| several radios in one stream | The counter keeps stepping back between known offsets. Two to 40 radios take at most 7 s. | counters within 2.5 s of one another, or missing |
| one UUID at two stations | Nodes compare each connection's counter, and an aircraft that it has just heard. That takes a few seconds, or longer on a node with many such receivers. Counters 10 to 600 s apart may be one station on a slow path, and take three times that gap. | two stations that hear the same aircraft, with equal or missing counters |
| a flood | below | |

[Calibration](../docs/calibration.md) finds those by their signal levels, and sets aside receivers that are wrong in ways that only others show.

### Floods

A judged address stays in checkpoints for ten minutes, so 300,000 false ones add up to 0.9 MB/s to a storage server's writes for that long.
Dialling again does not reset these limits, since a receiver gets one of its old feeds back. Its connections to one node also share the allowance of new addresses, once they have spent 1,000 of it.

A backlog is paid for with credit, which a feed earns while it sends less than a busy radio. So ten minutes of backlog pass on a
Beast connection, and a spool of `skywatch feed` passes at any length. A spool that brings new addresses too fast is cut off and must dial
again, which loses nothing. A backlog may be the first thing that a feed sends, so each is lent credit for one, of 1.2 million copies. A counter must show that it is a backlog.
With no counter, a flood can use that loan.

### When the log is slow

A batch that has waited 0.4 s is written to the node's own disk (`held/2`), with a spare copy while there is room, and committed from there, also after a crash. One with a copy that first waited for a receipt is written sooner.

| if | then | operators see |
| --- | --- | --- |
| most other nodes kept up, so that [shards went on](how-a-shard-runs.md) | Live traffic goes first. Older receptions follow as fast as the shards have time for, leaving out the slowest eighth. | `partial` |
| they did not, so nothing was judged without it | The log goes through what waits in order, at ten times real time or more, and less in a large cluster. | `delayed` |
| that lasts 15 s, or the outage was over ten minutes | Live traffic goes first all the same, and the rest gets a [second look](second-look.md). | `partial` |

Moving a feeder can lose frames, while keeping it only makes them late. So a node closes its ports only when:

- its machine is cut off;
- it is full;
- its log is 2 s behind, its machine is much slower than the others, and another node keeps up; or
- its log is 5 s behind, and most of the nodes that it hears keep up.

It then sends on `skywatch feed`, and each plain connection that is up to date and whose receiver is also sending to a node that has since said it is well. Unless it is full,
it keeps all others, and holds what they send. What only they hear is late meanwhile, under `partial`. To move them sooner, stop the node.

It counts as cut off only if two storage servers' machines neither answer nor refuse. If the servers are merely dead, no other node can
record either. A firewall that rejects connections, rather than dropping them, looks like that too.
A whole data centre that is cut off cannot tell whether the others have a majority, so its `feed` ports stay open.

A feeder that is sent away is read until it hangs up, so one that never reads stays. The node takes feeders again when its log has kept
up for 5 s, or at once if most other nodes have not. A closing port waits up to 10 s for handshakes that have begun;
a feeder whose handshake takes longer loses what it has written.

After a freeze of over 2.5 s, frames that no known counter can date are flagged as backlog
until the sockets are empty. Before reading them, and before it refuses a UUID, it asks a majority who is enrolled. With no answer, it reads those that it last knew.
Up to 512 connections with UUIDs that it has never heard of stay open until a majority says whose they are. It keeps up to 64 MB of what they and hubs' strangers send, on its disk too (`doubted/1`).

### Starting with no majority

Suppose that one data centre is down, and a second one's machine restarts. Its ingest node waits 2 s for its log, and then takes feeders without it, as if the log were slow.
If no storage server answers either, it goes by its own copy of who may feed (`who-may-feed/1`), which has no site and no secret. The copy may be old. So the node keeps what unknown UUIDs send, as above,
and before it commits anything it asks who was revoked meanwhile. Receptions get their ids only then.

It takes no feeders while it lacks cluster time. A machine that has restarted gets that from any other that still runs, or else from a majority of storage.

### A full node

Suppose that there is no majority, and another program fills a node's disk. The node has kept a file of 32 MiB, named `reserve`, and now holds what it reads inside that file.
When a quarter of it is left, the node is *full*. It closes its ports and sends all of its feeders away, since a crash would lose whatever it could not write down. One that has not left within 3 s is reset.
It takes feeders again once its log has what it held, or after 30 s if it has room.

A node is also full if its disk refuses a batch that its log has not taken within a second, or if both have hung for 5 s. So it is if over 80 million receptions (2 GB) are waiting, and take more of the disk than is left for storage.

### Stopping

On SIGTERM a node sends its feeders away, and lets each deliver ten minutes of backlog, for up to 60 s. What its log does not take is left on its disk
for the next start. The supervisor allows it 105 s. A node whose machine is being removed reads for up to two minutes, and records all
that it holds before `machines remove` gives its log to another machine.

After an error it stops in the same way, but ends only once its disk or its log has all that it read.
A node whose machine was [healed](../docs/administration.md) during a cut or a pause does not stop. It keeps its feeders, and holds what they send until it has its log back.

### What can be lost

With two connections or `skywatch feed`, no failure of one machine loses anything. A feeder that never
reads its sockets learns of a close only when it writes, so wait for `status` between restarts. It
waits for such a feeder if that writes at least every 30 s.

Plain Beast has no acknowledgements, so a receiver with one connection can lose:

- what a crashed node had not committed or held: normally under 0.3 s of frames, and under a second while cut off. If its disk has failed too, that is the last 2 s before it became full, or 8 s if the disk hung;
- what that node held, if its disk is lost too, or both copies of a file fail their checksum or cannot be read for 30 s. They are renamed `*.damaged`, and `status` raises an alarm until the node next starts;
- what it hears while it dials again, after its node has stopped or filled up;
- on a path that loses packets, what its kernel was still resending at a crash, or had not delivered about 100 s after it hung up.

When a receiver or hub is revoked, the positions that its socket holds are recorded and not judged, since some may be from after the revocation.
So are those of any connection that was made before the node learned of it, and all that a cut-off node read after the revocation.

A feeder's kernel resends at doubling intervals, so frames can arrive twice as long after a cut began as the cut lasted, or later. So if most of a node's
feeders fell silent together, operators see `partial` until those with no other connection have resent, hung up or stopped answering probes, for at most 120 s.
A node with seven or more feeders also notices, in 2.5 s, a cut from them alone. A connection that answers nothing for 20 minutes is closed.

A node that `skywatch feed` left while it could not record, or was restarting, counts as behind until that receiver is up to date on any node, for at most 15 s.

A node also counts as behind while over a quarter of the receivers that it hears, and at least three, are 2.5 s late by their counters, as behind a choked link. One with no counter counts while it has owed a dropped packet for a second, and answers probes.
It also counts, for up to two minutes, while it sends under half of what it usually does. A sky that has suddenly emptied looks the same.
It then waits for silent feeders in the same way, but only 15 s for those that sent little.

In one building, give the servers `net.ipv4.tcp_congestion_control=cubic`, which is Linux's default. With BBR,
replication keeps a link that is too slow for it full, and feeders' packets are dropped for as long as that lasts.

### Spreading feeders

Feeders move when a node fails, and never back by themselves. So nodes report to one another once a second, and one with more than its share
sends on those that lose nothing by it. `skywatch_feeders_sent_on_total` counts the moves.

- `skywatch feed` is moved to even the nodes out, and so is one of two plain Beast connections if a node has over 4,500, while the other is sending.
  An only plain connection never is, and nor is a hub.
- A feeder that comes straight back, or stays, is not asked again until a node leaves or returns.
- A plain connection that is stalled, or delivering a backlog, is never moved, and does not count as its receiver's other connection.
- Of two connections to one machine, one is sent on. If both are on one node and the feeder never reads, the older is reset.
- After a node leaves or returns, but not after one that only lagged, `status` waits up to 75 s for each receiver that fed twice to feed two machines again, and at any time up to 15 s for a new pair. Two connections that stay on one machine then raise an alarm.
- A node that lags on a slow machine sends on all that lose nothing by it, and asks for none for 30 s.
- Nodes tell one another how each proven counter stands to the cluster's clock. So a feeder that moves
  while it is behind is still dated rightly, if any node has had a prompt frame from it in the last two minutes.

### Limits on connections

| what | limit | beyond it |
| --- | --- | --- |
| naming itself | 10 s and about 4 KiB | closed |
| connections not yet named | 4,096 on each port | the oldest is closed |
| all connections | the limit on open files, less 256 | they wait to be accepted |
| connections of one receiver or hub to one node | 4 | the oldest is closed |
| one connection's rate | 320 KiB/s for each receiver on it, of which it can save up 13 s; a share of 80 MiB/s when many are busy, but never under 80 KiB/s | TCP slows that feeder alone |
| a hub's rate | the same for the receivers that it lists, and 10 MiB/s for all others together | TCP slows that hub alone |
| pieces from `skywatch feed` | 1,023 in a sweep | closed |

A feed may send 20 unplaced frames a second of one address, and 2,000 of all, and can save up 30 s of each. The rest are dropped, with no quarantine.

### The reception log

An entry (`receptions/3`) says that all of the node's receptions up to a time are in, but for any
backlog. With nothing to record the node writes no entry, and tells scorers that time over the bus. A
reception's id is the node's number times 2^44, plus a count. Each shard's receptions are compressed apart, so a shard's
slice can be cut from an entry without decompressing it.

### Testing

`SKYWATCH_SEEDS=0:200 pytest tests/live/ingest/test_simulation.py` runs two or three whole nodes with their feeders on virtual time, through crashes, stops, freezes, failed disks and faults of storage.
It checks that every reception is recorded once, and that none is only in memory for over a second while its node can run and write to its disk.

### Cost

`python -m benchmarks.ingest SCENARIO NODES ROUTE [ENTRY_S]` runs one node on its share of a scenario, with six
other frames for each position. `skywatch_receptions_waiting` shows a node that is not keeping up.
One run each, on a busy 32-core AMD EPYC virtual machine:

| scenario, nodes, route | receptions a second | cores | bytes a reception in the log |
| --- | --- | --- | --- |
| `peak 3 once` | 72,000 | 0.12 | 10.7 |
| `peak 3 twice`, with no receipts | 142,000 | 0.23 | 9.5 |
| `peak 3 relay`, without TLS | 72,000 | 0.23 | 11.2 |
| `growth 12 once 0.4` | 172,000 | 0.25 | 9.8 |
