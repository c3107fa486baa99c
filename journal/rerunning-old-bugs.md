# Rerunning the old bugs' scripts, and overloading a cluster

Independent tests had left 127 scripts that each showed a bug, mostly on a real cluster. Only 46 had been run since the engine was split. We ran all on 11b6a3e0 or 23c767cf, up to seven at once on four cores.
That was too many: it failed scripts that then held on quieter cores.

| scripts | outcome |
| --- | --- |
| 114 | held at the first try |
| 8 | held at a later try, on 23c767cf. Six had not got through their set-up, and two had missed a time limit. |
| 1 | expects alerts from 1 after a restore, where they now leap. All 35 were posted. |
| 2 | wait for a thinning that does not come so soon. We ran one on 9566138, with the same result. |
| 2 | need several idle cores, failed without them, and were not run again: [late-clients-fall-further-behind](bugs/late-clients-fall-further-behind.md), and the live form of [lagging-shards-false-alerts](bugs/lagging-shards-false-alerts.md). |

The project's own copies of their rigs are gone, but for the skies in tests/support. Moving one scene to those [showed a false incident](bugs/duct-with-clocks.md).

## Twofold for a minute

On 24f0e394, `overload-shards` with two connections kept all 32 promises that it tried, on both seeds that we ran (8320 and 8321; 396,000 messages). The longest wait was 8.6 s.

## Overload that takes in the feeders

`overload-with-feeders` halves the cores of a cluster and its feeders for a minute. We ran it on `crowded`, but on shared cores, so these runs were starved from start to end.
They are harsher than twofold for a minute, which was [shown later](starved-clusters.md). Three more runs never got as far as the fault.

| seed; connections | 8300; two | 8311; two | 8312; one |
| --- | --- | --- | --- |
| commit | 11b6a3e0 | 24f0e394 | 24f0e394 |
| messages | 372,431 | 422,567 | 544,875 |
| honest aircraft alerted | 0 | 0 | 0 |
| messages with a verdict too many; too few | 2,367; 0 | 278; 0 | 398; 5 |
| against both orders; a wrong `after_seq` | 392; 5,509 | 26; 378 | 191; 1,198 |
| spoofs whose alert's verdict is dated outside them | 6 | 70 | 14 |
| receptions [not recorded](bugs/stall-drops-new-feeders.md) | 0 | 31,513 | 192,539 |

In the first, the feeders fell 92 s behind, and nearly all spare verdicts came in the last half minute, when messages were dated 74 to 95 s late. Dating was mended before the other two, whose faults were [traced later](bugs/starved-feeders-misdate.md).
Those also sent a few suspect verdicts to the wrong operators, and the last missed a spoof.

The first exported 111 receptions twice, all with counters. For 110, verdicts named both connections' rows, and export keeps every id that is named. So they follow from spare verdicts, and export cannot cure them.
That probably explains the [24 of an earlier run](losing-a-data-centre.md#with-too-few-cores), whose record is gone.

The two live overload scripts, for late clients and for lagging shards, were run again on eight idle cores at c4c4fdb2. Both hold.

## After the last changes to the engine

At 3fdc2e87 we ran 39 of the 127 again, once each, on two cores. All held. They were the 28 on verdicts, seven on data from the field, the two offline ones on overload,
[restore-skips-alerts](bugs/restore-skips-alerts.md) and [undated-backlog-takes-seq](bugs/undated-backlog-takes-seq.md). The other 88 were not run on this commit.
