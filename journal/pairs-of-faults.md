# Every pair of faults

One failure at a time held well, but two could stop every verdict. This entry lists what becomes of each pair, after [restarts were given a proof](carrying-the-proof.md).
The first fault lasts, and the second passes after a few seconds. A machine that gets an old or empty disk is back at once.

| outcome | meaning |
| --- | --- |
| T, on time | Writes go on through both. |
| R, recovers | They resume by themselves once the second has passed, while the first lasts. |
| W, waits | They may resume only when the first is repaired. |

## In the simulation

`python -m tests.storage.log.pairs 20` strikes two machines that share a lane, 0 to 6 s apart. Each cell is the worst of 20 seeds.
With three machines:

| first; second | crash | crash of all | reboot | power | pause | cut | full | slow | old copy | old snapshot | empty |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| down for any reason, paused or cut (six rows) | R | R | R | W | R | R | R | T | W | W | W |
| full disk | R | R | W | W | R | R | R | T | W | W | W |
| slow disk | T | T | T | T | T | T | T | T | T | T | T |
| old copy, old snapshot or empty disk (three rows) | R | R | R | R | R | R | R | T | R | R | R |

| of 121 pairs | on time | recover | wait | lose a write |
| --- | --- | --- | --- | --- |
| three machines | 21 | 71 | 29 | 0 |
| six machines, three replicas | 21 | 72 | 28 | 0 |
| six machines, five replicas | 121 | 0 | 0 | 0 |

The model has no time in it but the gate's, so "on time" there means only that a majority never lacks.

`test_role_pairs.py` adds the roles. It has 108 pairs of six harms on a log's writer, its standby and a reader, with the real fencing and failover.
None loses an entry, and writes stop only while there is no majority, or both the writer and its standby are gone.

## Why the rest must wait

**One is away, and the other has no proof** (24 pairs). B and the absent C may have saved entries that A missed. If B lost power it still has them, and if it is an old copy it does not,
and in the world where they saved nothing, B's bytes are those of the copy. [The limit's own file](bugs/gate-waits-for-dead-node.md) has both worlds, and their test.
For an empty disk, the two worlds differ only in what C holds.

**One is full, and the other has no proof** (5 pairs). A full disk answers, so this waits in only two cases.

- The full disk has the furthest log of some lane, as when both faults come together. Its last entry was either never acknowledged, or acknowledged by a disk that has since forgotten it. The reports are the same, and a server that cannot start cannot hand the entry over.
  A reboot in order counts here because the full server forgets what was left with it when it restarts.
- The other disk lacks a lane altogether. That wait is not needed for safety: JetStream elects no leader with an empty replica's vote until all three are there.

Both end when room is made.

## On real machines

`python -m tests.faults.pairs` gives each machine a network namespace and a file system of its own, in three data centres 20 to 80 ms apart. A loss of power shuts that file system down, and a full disk holds the machine's whole folder.
It can strike any two of nine harms on any two of nine roles, which is 6,561 pairs at over a minute each. **Only these 15 were run**, with 50 receivers that each fed two machines, and two to four cores for a cluster.
None broke a promise other than one of speed, and none lost a reception that a node had kept.

The last column is the time from the start of the second fault until the last second with a p99 of over 5 s had been delivered. On three machines the second fault lasts 8 s, and on six 30 s.

| machines | first | second | outcome | late for |
| --- | --- | --- | --- | --- |
| 3 | cut, dispatcher | pause, ingest | T | 0 s |
| 3 | slow disk, archiver | reboot, storage | T | 0 s |
| 3 | reboot, keeper | full disk, calibrator | R | 14 s |
| 3 | power, scorer | kill, storage | R | 17 s |
| 3 | empty disk, ingest | reboot, keeper | R | 18 s |
| 3 | kill, storage | full disk, ingest | R | 21 s |
| 3 | power, storage | reboot, learner | R | 32 s |
| 3 | power, scorer | reboot, dispatcher | R | 33 s |
| 3 | cut, dispatcher | reboot, scorer | R | 36 s |
| 3 | full disk, gateway | power, scorer | R | 28 s, and 44 s in another run |
| 3 | full disk, dispatcher | empty disk, gateway | W | 56 s |
| 6 | power, scorer | power, scorer | T | 0 s |
| 6 | full disk, storage | old disk, scorer | T | 0 s |
| 6 | cut, dispatcher | empty disk, storage | T | 0 s |
| 6 | slow disk, scorer | pause, storage | T | 0 s |

In the reboot of 33 s, the stop took 8 s, of which nats-server took 5 s and was then killed. It was down for 8 s. Then 5 s went on starting, 2 s at the gate, and 6 s on elections.
In the 28 s, the gate waited 6 s for the full disk to give up its place.

After a loss of power, `status` passed 31 to 65 s after the repair, and on six machines `delayed` showed again for a moment after 47 s. Neither is traced.
