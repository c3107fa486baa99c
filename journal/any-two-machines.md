# Any two machines may fail, and only a few store

**Problem.** Each log had three replicas and each duty two nodes. On six machines, one dead machine and one killed storage process stopped every verdict for 234 s. Any two machines that held
a shard's writer and standby stopped it until healing, ten minutes later. And every machine ran a storage server: 24 of them took 4.2 cores with no load, since servers talk in pairs.

**Design.** One number follows from the machines, and all else from it. With five that may store, each lane has five replicas, and each duty and each kind of address has three nodes. At most
six machines store, and at most two in a data centre. `planning/storing.py` has the rule, and `healing.next_layout` moves any layout towards it, whether it came from an upgrade, from growth or from a loss.

## Five replicas, or three in lanes apart

A log has two lanes, and an entry needs only one. With each on its own three machines, any two failures leave one lane a majority, for three fifths of the copies. We built that for receptions, in 59177400.

These are `bench peak --scale 0.2 --route twice`, with 60 s measured, against `up --machines 6 --datacenters 3`: 42,500 receptions a second, with no distance. Two ran at once on five cores, the second row beside the third and the first
beside the last. No answer was wrong. The first row also lacks this release's other changes.

| | cores | of them storage | and scorers | bytes a reception between data centres | and to storage's disks | verdict p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| d751e578 | 1.52, 1.50 | 0.39, 0.37 | 0.33, 0.34 | 141, 144 | 195, 202 | 2.0, 2.1 |
| five replicas, chosen | 1.82, 1.88, 1.69 | 0.48, 0.49, 0.45 | 0.37, 0.39, 0.35 | 261, 279, 261 | 380, 342, 354 | 2.4, 2.4, 2.0 |
| three for receptions | 1.75, 1.86, 1.65 | 0.43, 0.46, 0.43 | 0.36, 0.39, 0.35 | 247, 253, 261 | 316, 282, 310 | 2.3, 2.2, 2.0 |
| five, and a third scorer that runs every tick | 1.95, 1.97 | 0.50, 0.49 | 0.49, 0.50 | 200, 253 | 364, 340 | 2.0, 2.1 |

Three save 2% of the cores, 5% of the bytes between data centres and 15% of the disks'. We had expected more, but here receptions are only a third of what is logged, beside ticks and checkpoints. In `world` they are over two thirds, so
there it might save a quarter of storage's bytes. That was not run.

It lost on what it cannot promise, which we reasoned out and did not stage. An entry that two machines acknowledged is gone if those are the two that fail. If a shard's writer had used it, no standby can get past that tick.
And while either lane has no majority, the log's ingest node cannot restart, since a new writer fences both.

**Surviving two failures costs a fifth more cores at this size, and nearly twice the bytes between data centres.** Those go to two more replicas, the reserve's checkpoints (29 bytes in one run) and a third calibrator's samples.

## How many store

| option | verdict |
| --- | --- |
| All, as before | The cost grows as the square. |
| Exactly five, each with every log | Not built. It needs no placement, but one data centre has a single server, and sends all its traffic abroad when that dies. Clusters of six would have changed too. |
| At most six | Chosen. Each data centre has two, each holds five sixths, and a cluster of up to six machines has the nodes that it had. |

A machine that only computes has a keeper, which probes and tells if it is slow. It uses a server of its data centre first.

**Some fleets cannot have both promises.** Take four machines in one data centre, and one in each of two others. To survive that data centre, the two others must hold a quorum. To survive those two, the four must.
Two quorums cannot be disjoint. We keep the older promise, with three replicas, and `status` says what to add.

**What it gave up.** On nine machines, each kind of log took its own stride through the data centres, so that no two busy logs shared a long route. With five replicas on six servers every route is shared, and the strides are gone.

## Changing the number while it runs

JetStream refuses to change a lane's size and its placement in one update. A placement that allows more machines than there are replicas does not keep those that it has: it drew three afresh. So a lane is resized with no
placement, one replica at a time, and JetStream chooses. It kept the servers that ran in every trial. With at most two servers in a data centre, any five are spread; after shrinking, ordinary moves spread the three.

A gateway proves that its registry is current by reading a majority of that lane. Were it to count two while the lane had five, a cut-off data centre would go on serving a revoked token. So the layout's number
rises before any lane grows, and falls only when all have shrunk. The registry grows first and shrinks last, since a failure in between holds up those proofs.

A new replica serves no reads for 2 s, and each step waited for that: 22 lanes took 110 s to grow. The next log now starts meanwhile, if there was under 4 MiB to copy.

One run, of eight machines with TLS on five cores and 40 receivers, before that last change:

| step | `status` passed after | longest wait for a verdict | then |
| --- | --- | --- | --- |
| rolling upgrade from d751e578, a data centre at a time | 25, 26 and 47 s | 3.1 s | 8 servers, 3 replicas |
| `upgrade --finish` | 206 s | 3.2 s | 6 servers, 5 replicas |
| two storing machines killed, and healed | see below | 8.5 s | 6 servers, 5 replicas |
| two more killed, and healed | 171 s | 3.1 s | 4 servers, 3 replicas |
| all four returned | 184 s | 3.1 s | 6 servers, 5 replicas |

No `seq` or alert was missed, and 50 verdicts replayed. The third step found a deadlock. The two new servers waited at the gate for the two dead ones, since it counted four running of eight as no majority, though the new ones were not yet members.

## The third scorer

The first run never recovered. A scorer that was far behind a dead ingest node's log read five entries every 2.1 s, which is slower than they had been written. Any standby that restarted beside a dead ingest node had the same fault.

After that, one run of each, with a shard as busy as one of `peak` (60,000 receptions a second). Its writer's and its standby's machines were struck together, just before a checkpoint. Each also had an ingest node.

| the third scorer | streams under 5 s behind after | costs, with no fault |
| --- | --- | --- |
| runs every tick | not run; it is a standby, so about 2 s | a third more for scorers |
| rests, and starts from the replicated checkpoint; machines killed | 19 s | nothing |
| rests, and copies the writer's local checkpoints; machines frozen. Chosen. | 9 s | 30 MB from the writer, three times a minute |

The run that took 19 s shared its cores with tests, but had only 45 s of input to run again, where the worst is 60. Replicating a checkpoint every 15 s was not built: it would send the same bytes to five disks.
A standby that is only behind wakes no reserve, which would add to an overload. Standbys line up by hearing each other, since the fixed wait for each rank would have let two fence at once whenever the third was the writer.

**Not measured: the same between distant data centres.** An answer of 128 KiB each round trip of 80 ms is only about twice the rate at which `peak` writes, so a reserve would have gained a second each second.
A scorer that is behind now doubles its answers' size, while the wait is mostly distance.

## What else was done for each pair

| work | now |
| --- | --- |
| Every process dialled every server, and keepers nudged them all. | The same, with at most six. |
| Every supervisor asked every other for its clock, every 2 s. | It asks the six. |
| Every keeper told every other its delays, twice a second. | The six tell all. Another speaks only while it is slow. |
| Every supervisor counted the dead. | The six count servers, and only the controller asks the others. So a computing machine's ten minutes start again if the controller dies. |
| Every archiver told every other that it was there, every 2 s. | The more machines only compute, the more seldom theirs do. |
| Every keeper restarted when any machine was added. | Only when the servers change. |

`up --machines N --datacenters 3`, with three receivers and no traffic, on five cores. One run each, the first three at once. `up` has one supervisor, so this does not show what supervisors save.

| machines | ready after, s | processes | cores | of them storage | keepers | archivers | GiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 34 | 36 | 0.63 | 0.26 | 0.09 | 0.03 | 0.8 |
| 12 | 38 | 50 | 0.81 | 0.31 | 0.14 | 0.06 | 0.9 |
| 24 | 47 | 74 | 1.06 | 0.40 | 0.23 | 0.13 | 1.2 |
| 48 | 26 | 122 | 1.55 | 0.56 | 0.41 | 0.28 | 1.6 |

Each further machine costs 0.02 to 0.03 cores.

**What is still done for each pair** goes with the load's nodes, and not with the machines: ingest nodes' reports to each other, and a request and its answer for each log and scorer, and each shard and gateway.
Every log has something for every shard, so the answers must stay. A standing request would save the other half of the messages. At the [0.3 ms that a pair of them costs](messaging-cost.md), that is 0.3 cores of `world`'s 45,
and it would need its own handling of loss and of slow links. It was not built. The rest of a pair's cost is decoding its slice, which only fewer shards or longer ticks reduce.

Archivers stayed on every machine, though that needed the rule above. On six only, adding a machine would have given the archive no more room.
With five replicas, logs are trimmed only behind three copies of a segment, or the archive would have been the weaker.

## One server

JetStream's group of all servers cannot have one member, and a server that ran alone does not bring its streams into a cluster. That is our understanding, and neither was tried. So `init` of one machine lays out two
*lodgers*: machines in the layout that have only a server and a keeper, in its block of ports, run by its `serve`. A lodger is wanted only while it makes up the three. Growing is then an ordinary removal, with no code of its own.
Three whole groups, as under `up`, would have been less code still, but would have judged everything twice and archived it three times on one disk.

## Unfit machines

With the wait set to 10 s, one run of 21 lost a machine again as it returned: on busy cores its new server had sat at the gate for 17 s. So an ailment must last a minute, however short the wait.

A machine whose keeper calls it full, slow or half dead counts as dead. The trouble is its return: with no work and no keeper it seems well at once, and would be taken back and lost again every ten minutes.
Its own supervisor knows that it was running when it was lost, and so says that it is resting, for six times the wait. A restart ends that, which gives an administrator a way to say "mended" with no new command.
