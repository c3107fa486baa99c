# A single server's old folder ran a second cluster at the first's address

Cured, but for a limit: it runs by itself for as long as no other machine reaches it. Found by an independent test of replicas.

**How it showed.** One server grew to three, and then came back on its folder from before that, or on the one that `init` wrote. It made a majority with its two old lodgers, passed `status`, took a revoked token, and swallowed 864 of 2,160 receptions.

**Cause.** It asked only the machines that it knew for a newer layout. The others called it every 2 s, and it refused them for their unlisted keys.

**Fix.** Every answer between supervisors, refusals included, carries the mark of its layout, and machines whose marks differ exchange layouts (`supervision/hearsay.py`).
Servers that are all in one place listen for 6 s before they start. A machine whose log names only itself and lodgers that have been removed stops, sets all its data aside, and joins as an empty one.
So does any whose own majority has never had a layout that another machine shows it.

| danger | what stops it |
| --- | --- |
| A removed machine forges a layout. | An unlisted key is believed only if its certificate has a name that the layout has never had. |
| The holder of the authority's key certifies such a name. | [It must also seal the layout](authority-alone-forges-layout.md) with the password that every folder has. |
| The second cluster's version overtakes the real one's, and retires real machines. | A layout follows another only if it knows all of that one's machines and removals. |
| The second cluster's Raft terms are higher, and its log wins. | Routes admit only the keys of servers, and the data is set aside before the new layout is adopted. |
| Its ingest node remembers another registry under the same numbers. | Everything is set aside, and not storage alone. |

**What failed.** We first judged by the layouts alone: most of the old one's servers were gone from the new. That also fits a machine that was merely dead for long, whose unrecorded receptions must be kept, and an old folder with a current `--data` disk.

**The limit.** While no other machine calls, the folder has the same bytes as a server that never grew, which must run. What it records meanwhile stays in `set-aside/`.
The same holds if its machine has since been removed, or the authority has been replaced. Three machines of one data centre that ran alone on old folders, and restart just as they are first called, are not recognised either; that takes two other data centres down as well.

**Cost.** A single server, or a cluster in one named data centre, starts 6 s later.

**Tests.** tests/cluster/test_old_folders.py.

**A fault of the fix.** A retired lodger's data is now deleted. We first took a missing `cluster.json` for that, and an independent test moved the folder under a running server and lost both lodgers' replicas. Only the mark of retirement counts now.

**Left.** A machine that has its registry takes layouts only from that. If every server that it knew goes while it is cut off, it must be restarted.
