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
