# With one of three disks full, `export` fails between `machines add` and the new machine's start

Open. Found by following a lead of [an earlier fix](bug-full-disk-reshard-stops-verdicts.md), in one run.

**How it showed.** `export verdicts` exited 1 after 30 s, wrongly saying that no majority answered. `backup` worked, and so did `export` once the new machine ran. With one machine dead instead, it worked throughout.

**Cause.** `export` opens the reception log of every ingest node in the layout, which creates a new one, and JetStream places no replica on a full disk.

**Not yet tried.** Leaving out logs that the servers do not list, as `backup` does. A wrong list would make an export silently short, so that needs a test of its own under elections.

**Test.** `test_export_needs_no_new_log_for_an_ingest_node_that_has_never_run` in tests/history/archive/test_archive.py. It is expected to fail.
