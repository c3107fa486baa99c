# A cut-off ingest node stopped reading after six minutes, with room on its disk

Cured. Found by [our runs of `world`](../world-runs.md), and first only written down. Receivers with one connection lost the rest of a longer cut, though a cut-off data centre is promised to record all that they sent.

**Cause.** A node was full at a fixed 80 million receptions.

**Cure.** Beyond that it goes on for as long as what it holds takes less of the disk than is left. The other half is for storage, which shares the disk and must then take the backlog.
Sending feeders on instead would not help, since a cut-off data centre cannot tell that any other records.

**Cost.** Each tick that waits keeps four bytes of memory for each of its receivers, and a start reads all that is held. We did not run `world` again.

Test: `test_a_node_is_full_only_when_it_holds_more_than_its_disk_has_left` in tests/live/ingest/test_damage.py.
