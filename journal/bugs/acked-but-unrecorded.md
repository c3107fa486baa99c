# A damaged parcel was dropped, and then acknowledged

Found by an independent test of feeders. A bit was flipped in five held files while twelve spools drained. 23,822 of
218,736 receptions were never recorded, every spool was emptied, and `status` passed.

`Holding.read` gave an empty batch for a damaged file. The recorder committed that, and took a parcel that no longer
waited for one that was recorded.

Now `read` says that the file is damaged, and the recorder remembers the parcel as lost. A relay that waits on it is
closed with no acknowledgement, so the feeder sends those pieces again. `status` raises an alarm, also for a parcel that
the log names and the disk lacks at a start. No later uptime covers the lost copies, or their absence would have counted
as silence.

Plain Beast cannot send again, so for that the options were:

| option | why not |
| --- | --- |
| Write each parcel twice | Twice the syncs when the node is already behind, and no help against a lost disk. |
| Hold parcels on a second machine | That is the log, and parcels are held only because it is not taking them. |
| **Keep the first million receptions in memory too** | Up to 48 MB more while there is a backlog. |

That left a bad file together with a crash, or beyond a million. So each parcel is now written twice after all. The spare is not synced, which was the objection, and is given up
when the disk is full. It doubles the room that a backlog takes. Earlier releases read the first file, and ignore the spare.

Three more ways to drop a parcel had no proof behind them:

- One failed read, other than for want of files or memory, counted as damage. It must now last 30 s, and a start does not wait for it.
- A folder that could not be listed passed for empty, so numbers could be used again. The start now fails.
- On ZFS, allocating the reserve takes no room. It is now filled with noise if its blocks are not there. We tried that only with a stand-in for the allocation.

Plain Beast that a node holds is still lost with its whole disk, or with both files. No other machine can take it, or it would be in the log.

The test now loses 0 of 219,028. Its backlog fits in memory, so the path that resends is shown only by the smaller test.

Tests: tests/live/ingest/test_damage.py.
