# One flipped bit in a store's backup failed every later `backup`

Found by an independent test of backups.

**How it showed.** With one bit of one entry flipped, `backup --recheck` and `restore` both exited 1 for good, though the cluster had that entry.

**Cause.** A piece of the logs with a wrong checksum was refused before anything could mend it. So was a first manifest that was garbled on its way, and a folder whose SQLite file had a damaged page.

**Fix.** `backup` takes whatever remains, copies each sound entry to a new database, and fetches the rest from the cluster. So it still refuses another cluster or history.
Letting SQLite check the damaged file in place would have mended only damage inside entries.

The public key had no checksum, so mending could have sealed secrets to a damaged one. It is now kept twice, and `--key` decides if the two differ. Earlier releases read the first.

**Limit.** If the schema or the cluster's id is lost, `backup` refuses and names the file to delete. The archive need not be sent again.

**Twins.** A store's segments were checked by size alone unless `--recheck` was given, so `backup` could pass what `restore` would refuse. Rechecking is now the default, at the cost of reading the whole backup in each run.
A killed run's journal could not be rolled back on a read-only disk; `restore` now does that in a copy.

**Tests.** tests/history/archive/test_backup_places.py.
