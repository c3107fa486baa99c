# Storage's mechanisms, with their thresholds

The manual once listed all of this. It was cut to what an administrator can observe, and the rest is kept here as it stood for release 0.6.0. The code has the last word on each threshold.
The gate has [its own entry](carrying-the-proof.md).

## Lanes and fencing

A JetStream stream stops while it has no leader. So a log is two streams, its *lanes*, and an entry
is committed once it is on either. The writer sends one record at a time, by compare-and-set, and
tries the other lane too after 250 ms. Readers merge the lanes by entry number.

A new writer appends a *fence* with a higher epoch to both lanes. After that the old writer's
compare-and-set fails, and the fences show the log's true last entry. `last()` writes fences too,
because no read can prove that a lane ends: the replica that answers may be behind.

Each writer keeps the two lanes' leaders apart. One that has a standby keeps both off its own
machine, so that no one death stops both a writer and its takeover. An ingest node has none, and
writes to a lane led from its own machine, which saves a trip. Only speed depends on this.
With three or more data centres, read those for machines here. While only a bare majority of replicas is left, any further death stops both lanes anyway.
So both are then led from beside the writer, which halves a commit, until another replica has caught up.

With more servers than replicas, the logs numbered *i* (of an ingest node or a shard) start on server *i* and the next ones, spread over the data centres.
Their writers go round the machines in the same order, so every server stores and sends about as much. A machine that only computes uses a server of its own data centre first.

Every record has a format tag, a CRC-32, its epoch and the epoch of the entry before it. Readers ask
the nearest replica, and another if that one has a gap. Entries are sent in parts of 1 MiB, or 4 for a log between data centres, so that
a large one holds up no other log.

JetStream takes 4-9 s to replace a leader, and a server that returns from a freeze or a partition
deposes the leaders of all its lanes. So keepers prompt an election wherever a lane has no leader.
With three or more data centres they also forestall that. Once a server has been away for 5 s, each of its lanes
holds an election for a term that is a million higher, while the writer is using the log's other lane.

## Active and standby

`Duty` chooses a log's writer. The active node sends five heartbeats a second through two servers.
Calibrators and learners send fewer, and all their waits are longer in proportion.

| event | what happens |
| --- | --- |
| no heartbeat for 1 s | The standby takes over. Time that it spent frozen or cut off does not count. |
| none for 0.4 s, just as a whole data centre falls silent | The same. |
| there are several standbys | The first that is ready goes first. Each other waits 5 s longer, unless those before it fall silent. |
| the writer is stopped cleanly | It says so, and the standby takes over at once. |
| the writer has been stuck for 3 s, but the standby can write | The standby takes over 2.5 s later. |
| the writer's machine is slow | A standby that is caught up takes over at once. |
| the standby [outpaces the writer](how-a-shard-runs.md#who-writes) | It takes over after 1 s. |
| the preferred node has been ready for 3 s | It takes the duty back, by fencing, unless its machine is slow. Calibrators do not, as each takeover costs seconds of learning. Nor does any node with three or more data centres, where that would hold verdicts for 2 s. |
| two nodes keep deposing each other | Their waits double, up to 16 times. |

## Which servers work

Each machine's keeper sends a probe that should come back through every server: five times a second,
or half as often with over three machines, and ten times while any server is in doubt.
It tells the machine's other processes five times a second which servers are well. A process probes
for itself whenever a report is overdue or leaves a server in doubt. So a frozen or cut-off server
is given up in half a second to a second, with or without a keeper.

## Distances

The quickest of the latest probes from each data centre gives its round trip. Changes of under a quarter are ignored, and over 0.25 s counts as that.

| what | with *r* as the round trip to the furthest data centre within reach |
| --- | --- |
| a writer tries its other lane too | after 250 ms + 2 *r*, or twice its slowest recent commit, up to 2 s |
| a reader asks a second replica; a gateway ends a round without a shard | after 100 ms + *r* |
| a server is given up | later by twice its own round trip |
| the replica that is read, and the lane that is written | the nearest, and the one with the nearest leader |
| the server that a log is written through | its lane's leader, if that is 10 ms away or more |
| the second server for heartbeats, or for a write that got no answer | one in the nearest other data centre |

Beside each burst over such a distance go 40 small packets a second: a client's pings, or a keeper's empty messages on the routes.
Without them, one lost packet can make BBR [slow a connection to a crawl](bursts-on-long-links.md) for 3 s.

## Slow machines

Twice a second each keeper measures four delays, and tells the other keepers.

| delay | limit | measured as |
| --- | --- | --- |
| processor | 12 ms | how late its timers fire on average, less its own work |
| network | 250 ms | the median round trip of its probes to the best-connected peer, in another data centre if there are three, less the quickest of the last ten minutes |
| disk | 150 ms | the time to sync one block, tried only while the server is writing or some machine is slow |
| host | 40% | the share of a virtual machine's cores that Linux counts as stolen |

A machine is slow when, in four looks of five, a delay is over its limit and four times that of the
typical other machine. Its duties and its lanes' leaders then move, other machines stop reading from
it, and `status` names the cause. It is well again after 15 s with at most one such look. A narrow
link or a busy host seems well once its load has left, so it waits 30 s, and twice as long after each relapse, up to 2 minutes. Only one
machine in eight, or one, can count as slow at once: more is an overload, which moving work makes worse.
The machines of one data centre can be slow together, since they share its links.

## Damage

The gate checks Raft's snapshots and logs, and the newest 16 MB of each lane. It sets aside any of
those files that cannot be read, and a stored term so high that it would end all elections. After each start, and then
daily, the keeper reads every record of its machine's replicas: the first 256 MB at once, the rest
at 10 MB/s. Readers report the gaps that they read around.

A damaged replica is mended at the next start that finds both others running. The keeper brings one
about when the rest of the cluster is healthy, and it has looked at every lane. Once another replica has been read in full and leads
the lane, the damaged one is moved to `set-aside/` in the data folder and copied afresh. Nothing
there is ever deleted; you may delete it. Two damaged replicas of one lane are mended in turn. If
all three are damaged, readers still use what the three hold, and `status` goes on reporting them.

The keeper also restarts a server if one of its replicas is current, but has served no reads for
10 s or more. JetStream can leave one so after a start with no leader.

## Power cuts

Only Raft's log is synced before an acknowledgement. A lane's own files are synced at each Raft
snapshot, and what a cut takes from them is replayed. A trim just before a cut can leave a replica
with no files at all, which JetStream cannot start from. The gate then finishes the trim for it.
A crash can also part a store's description from its checksum, and the gate has both written again.

## Copying replicas

A server with an empty disk copies every lane from its leader, with at most 4 MiB in flight from
each server. It is given no lane to lead until it has them all, and its machine's readers use the
other servers meanwhile. The copy has no limit on its rate: see [what it waits for](copying-after-a-cut.md),
and [what it costs on a narrow link](bugs/refill-holds-verdicts.md).

## Moving replicas

The controller changes one replica of one lane at a time, so a log's other lane works on. That is also how lanes go from three replicas to five, and back.
A lane changes only once the replicas that stay and run are a majority, and have been read in full. JetStream adds the new
replica before it drops the old one, and the next lane waits until the new one has been read in full
too. A removed server leaves the group of all servers last, so that no majority counts it. No machine is dropped while any lane has no leader.
A lost machine that returns deletes its old replicas, and joins as a new server.

## Figures

The longest pause at any follower when one server fails, over two kills and one freeze, from `python -m
benchmarks.lanes 3` as of 4697c281. Twelve logs took ten entries of 100 KB a second each, so 0.1 s is no pause at
all. The three servers shared one disk and a 32-core AMD EPYC machine with a load of 13.

| | two lanes | one lane, as in a ledger |
| --- | --- | --- |
| kill -9 | 0.38 s | 1.9 s |
| freeze for 12 s | 0.54 s | 2.6 s |
| return from the kill | 0.13 s | 0.13 s |
| return from the freeze | 1.3 s | 1.7 s |

With no fault, an entry reached its follower 8 ms after the append began (25 ms at p99).

A server with an empty disk copied 1 GB over links of 300 Mbit/s in 53 to 69 s, under 6 MB a second
of writes, none of which took over 0.34 s. That is three trials of `python -m benchmarks.refill` as of 6a6fa1e8, on
four cores of the same machine.

## What rests on JetStream's internals

The gate reads its files and writes one (`server/files.py`). A lane is withheld by its Raft subjects (`server/withholding.py`). The keeper hurries elections with a Raft message (`server/elections.py`).
`skywatch use-nats` tries all three, but not the request that has [empty votes counted](bugs/removal-awaits-lost-disk.md). The server runs with `GOMAXPROCS=2` and `GOGC=40`, unless the environment of `up` or `serve` sets them.

## Limits

| what | limit |
| --- | --- |
| an entry of a log | 1 GiB |
| disks that may be old or empty at once | with three replicas, one machine's or one data centre's; with five, any two |
| replicas of one lane that may have damaged records at once | two |

Besides the cases in [the manual](../docs/storage.md#restarts-and-the-gate), a disk's proof is lost at a reboot if a node that held it has died or restarted since, or an upgrade is unfinished.
On file systems other than ext4 and XFS, or with a new `/dev/shm`, it is lost whenever `serve` is killed.
