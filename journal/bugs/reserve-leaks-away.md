# A full disk's reserve leaked away, and the node then read into memory

Cured. Found by an independent test under pressure. One machine had no power, and another program kept a second one's disk full, so there was no majority. A crash 125 s later lost 447 receptions that the node's kernel had acknowledged, or 3,452 with more feeders.

**Cause.** The node freed a parcel's size and 64 KiB of its reserve for each parcel, and the other program took the slack. So 32 MiB lasted 100 s, however little was held. A refused write then changed nothing until 2 million receptions were in memory.
After that the node stopped reading, and its sockets took frames that a crash would lose just the same.

**Cure.** Two rules replace that.

- Parcels are written inside the reserve, so no room is given up. Each has a mark and a checksum, and a start searches for the marks, so a damaged parcel hides no other.
- A node that could not keep more is *full*: it closes its ports, and sends all its feeders away. It never stops reading, so the paused state of its ports has gone.

| option | why not |
| --- | --- |
| A pool of small files, to be overwritten and renamed | The last release could read them. But parcels are from 100 bytes to 200 kB, so most of the room would be wasted, and a rename may need room too. |
| Stop reading, and keep the feeders | Their frames are then acknowledged by a kernel that a crash empties. |
| Count as full whenever a parcel is a second from safety | A busy machine often is. Plain feeders drop what they hear while they dial, so that is a sure loss against a possible one. |

Until an upgrade is finished, and where the file system refuses to overwrite, the reserve is still given up piece by piece. The node is then full sooner, and loses nothing by it.

**The cost.** If every node is full, feeders are refused, where a node once took 2 million more receptions and usually kept them. Three quarters of the reserve hold about as many.

**What is left.** If the disk fails outright while the log takes nothing, what was read until the feeders had gone is in memory alone: about 2 s, or 8 s if the disk hangs.

The finder's test then lost nothing that was owed, in one run.

Tests: tests/live/ingest/test_full_disk.py.
