# An ingest node that restarted with no majority took no feeders

Cured, also [after a power cut](#after-a-power-cut) if the clocks agree. Found by an independent test under pressure. With all three ingest nodes restarted in one outage, no feeder could connect for the last 55 s of the run. A plain feeder drops what it hears meanwhile.

**Cause.** A node took its log over before it opened its ports, and that needs a majority. It wanted the last entry for the next id, and for the next number of a parcel, which is a batch that waits on its disk.
With no storage server in reach, it did not get as far as that, since it had no registry.

**Cure.** It waits 2 s for each, and then goes on without it, as a node whose log is slow.

| it lacks | so it |
| --- | --- |
| the next id | needs none, since ids are given at the commit. |
| the next parcel's number | leaps to the cluster's time in microseconds. The log names the next number and those still waiting, so a gap means nothing, also to the last release. |
| which held parcels are recorded | keeps all, and drops those that the log shows once it has that. |
| the registry | uses a copy on its own disk, with no sites or secrets. It has one change for each entry, so the real registry is followed from where the copy ends. |
| news of its own machine | asks a majority before it takes the log over, which may have gone to a stand-in or an heir. |
| news of enrolments | keeps unknown UUIDs' connections and bytes, as in any outage. |
| news of revocations | asks before it commits, and flags what it read after one. It now also keeps the earlier run's map of hubs, for a revocation that it learns of after its start. |

| option | why not |
| --- | --- |
| Number on from the highest parcel on the disk | The disk is usually empty, and may be an old copy. After a second restart, the log would seem to have those parcels already. |
| A folder of its own for such parcels, renumbered later | A crash in the middle of renumbering would double or lose some. |
| Treat every feeder as unknown, with no registry | That keeps unparsed bytes, at most 64 MB, which is seconds at peak. |

The leap needs a clock that is later than at the last such start. If it is not, the run still records its own parcels, and only a second restart in the same outage could lose them.

## After a power cut

Cluster time began only once the logs could be read, since it must not be before them. When six machines lost power together, that took 41 to 86 s, and no node took feeders meanwhile.

Each machine now keeps a *bound* on its disk: its cluster time plus 10 s, renewed every 4 s. Every commit needs machines that store, so no log is later than the latest of their bounds.
Time starts at the median of their clocks if all of them answer, or a majority whose clocks agree within 0.5 s, and if each has a bound, the median is past all bounds, and no clock is half an hour before it. The logs could then only lead to that same time, so nothing is provisional.
An orderly stop removes the bound, since an older release would not renew it. It costs each machine one small synced file every 4 s.

In the test, three machines crash and their storage servers stay dead. An ingest node takes a feeder and holds what it sends, and `export` later has all of it. In [an independent test](../checking-two-failures.md) of six machines on one host, feeders were taken 7 to 11 s after each restart.

At first all had to answer, since "the third may have run for longer". But it can have committed nothing without one of the other two, and its clock cannot move a median that two agree on.
So with one machine still down, which can also keep storage waiting, feeders are now taken. The price is that two clocks which leapt alike no longer wait for a third that is a few seconds late to dispute them.

Letting the kernel accept and buffer connections was not built. A crash would then cost far more than a second, and a machine that is cut off would draw feeders from those that work.

**What is left.** Feeders still wait for storage if most machines that store are absent, if one that answers has lost its disk or was stopped in good order, or if the clocks went back or disagree.
We did not fall back on the wall clock. One that is a day fast would put that day in the log, and cluster time could never go back. Receptions could be held under a provisional time, and dated later. That needs each boot's offset on the disk, and was not built.
A second look at it found three more things that rest on cluster time: the numbers of parcels, each feed's floor, and the times of revocations. So it needs a spool of raw bytes apart from the parcels, replayed as `skywatch feed`'s is. That is not built either.
A node with no sound copy of the registry, as on its first start, waits for any one storage server.

Tests: tests/live/ingest/test_restarts.py, the last two of test_stopping.py, on real processes, and the last two of tests/cluster/test_clock.py.
