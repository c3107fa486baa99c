# After a restore, a hub's list can bring back a revoked UUID

Open. Rank 1: it lets the wrong party in, though only after a restore. Found by an independent test of backups.

- **Promise:** `hubs add` undoes no revocation, and a restored cluster carries on as the old one would have.
- **Trigger:** `receivers revoke` of a receiver behind a hub; `backup`; `restore`; then `hubs add` with the hub's list, in
  which that receiver's row has changed in any way (here its height).
- **Expected:** the receiver stays revoked, and the command says so, as it does without the restore.
- **Got:** the receiver may feed again, with the revoked UUID. By reading, a UUID that was replaced after a leak comes
  back in the same way, and a backup made by 4e097ac or earlier needs no changed row.
- **Cause:** `Registry.is_withdrawn` relies on `_ever_enrolled`, which is built from the registry's whole history.
  `_whole` (`cluster/backups/restore.py`) gives the new cluster one entry, with only the current rows.
- **Runs:** it showed in each of two runs. The control, which restarts instead, passed.
- **Script:** `tests/finds/admin/restore-forgets-withdrawn-uuids.py`
