# With uneven feeders, a few receptions went unrecorded as data centres failed

Open, and not traced. Of [eight clusters at peak](../failing-over-far-apart.md#the-second-eighteen), five ran with `--uneven`. The other three lost nothing that was written, but one had a case of the second row.

| what | when |
| --- | --- |
| 56 receptions were written, and are not in the export. | 28.8 to 30.8 s into a freeze of 30 s |
| 406 frames of three receivers went to no connection. | For 2 s each: about 20 s after a freeze, 5 s after power came back, and late in a healed machine's run |
| 74 receptions were exported twice. | Nearly all in cuts and freezes |

Each of the four losses lasts about 2 s. That is also how long readsb thins its output after its socket was full, so the feeders may have dropped them. Or two nodes may each have closed one of a receiver's connections.
We read the rules that prevent that, and found no way round them. The records did not keep which connections had those frames, which is the first thing to mend.

A later [independent check](../fault-checks.md) traced like rows on small clusters. All its 122 lost receptions were dropped at the feeders, by a link that still lagged after a fault.
Its two doubled ones were of repeated bytes: a live verdict had named one connection's copy, and a backlog's late verdict the other's.

In the large runs, one export and two replays said that no archiver had a sound copy of a segment, and worked minutes later. A reader gives each holder 2 s for a first chunk. Untried: ask them all again, for longer, before giving up.

No test shows any of this. The two-connection schedule of tests/faults/test_schedules.py has uneven feeders and must record every reception once, but its world is small.
