# A failed `backup` made a damaged folder look whole

Found by an independent test of [mending backups](store-backup-never-mends.md), which caused it. It was never released.

**How it showed.** One block of `logs.sqlite` was bad, and `backup` ran while the cluster had no majority. `restore`, which had refused that folder, then made a cluster that could not export 42,557 receptions. If the block was the index's root, every entry was deleted.

**Cause.** What could be salvaged replaced the file before the cluster had supplied the rest. And entries were read only through the index.

**Fix.** A copy is mended, and replaces the file only once the run has succeeded, as in a store. Where the index cannot be read, an entry is taken on its own checksum.

**Tests.** `test_a_run_that_fails_leaves_a_damaged_folder_as_it_was` and `test_a_lost_index_costs_no_entry` in tests/history/archive/test_backup_places.py.
