# Any two machines may fail, and only a few store

**Problem.** Each log had three replicas and each duty two nodes. On six machines, one dead machine and one killed storage process stopped every verdict for 234 s. Any two machines that held
a shard's writer and standby stopped it until healing, ten minutes later. And every machine ran a storage server: 24 of them took 4.2 cores with no load, since servers talk in pairs.

**Design.** One number follows from the machines, and all else from it. With five that may store, each lane has five replicas, and each duty and each kind of address has three nodes. At most
six machines store, and at most two in a data centre. `planning/storing.py` has the rule, and `healing.next_layout` moves any layout towards it, whether it came from an upgrade, from growth or from a loss.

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

## What else was done for each pair

| work | now |
| --- | --- |
| Every process dialled every server, and keepers nudged them all. | The same, with at most six. |
| Every supervisor asked every other for its clock, every 2 s. | It asks the six. |
| Every keeper told every other its delays, twice a second. | The six tell all. Another speaks only while it is slow. |
| Every supervisor counted the dead. | The six count servers, and only the controller asks the others. So a computing machine's ten minutes start again if the controller dies. |
| Every archiver told every other that it was there, every 2 s. | The more machines only compute, the more seldom theirs do. |
| Every keeper restarted when any machine was added. | Only when the servers change. |

Archivers stayed on every machine, though that needed the rule above. On six only, adding a machine would have given the archive no more room.
With five replicas, logs are trimmed only behind three copies of a segment, or the archive would have been the weaker.

## One server

JetStream's group of all servers cannot have one member, and a server that ran alone does not bring its streams into a cluster. That is our understanding, and neither was tried. So `init` of one machine lays out two
*lodgers*: machines in the layout that have only a server and a keeper, in its block of ports, run by its `serve`. A lodger is wanted only while it makes up the three. Growing is then an ordinary removal, with no code of its own.
Three whole groups, as under `up`, would have been less code still, but would have judged everything twice and archived it three times on one disk.

## Unfit machines

A machine whose keeper calls it full, slow or half dead counts as dead. The trouble is its return: with no work and no keeper it seems well at once, and would be taken back and lost again every ten minutes.
Its own supervisor knows that it was running when it was lost, and so says that it is resting, for six times the wait. A restart ends that, which gives an administrator a way to say "mended" with no new command.
