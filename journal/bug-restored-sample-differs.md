# After a restore of a refreshed backup, `replay --sample` says that verdicts differ

Open. Rank 2: nothing is lost, but the check that an administrator runs on a restore fails falsely. Found by an independent
test of the fixes to backups.

- **Promise:** `replay --sample` draws no verdict whose input was thinned, and replay holds after a restore.
- **Trigger:** a backup is refreshed after the retention has thinned a segment that the backup did not yet hold. It is restored,
  with no retention.
- **Expected:** `replay --sample 200` exits 0, as it did on the old cluster just before the backup.
- **Got:** it exits 1, with 35 and 58 of 200 that differ. The first backup's own verdicts do replay.
- **Cause:** `Archive.whole_from` (`history/archive/opening.py`) assumes that the thinned segments come first, and returns 0 if
  segment 1 is whole. A refreshed backup has whole segments, then thinned ones, then whole ones.
- **Runs:** it showed in both runs. The control, which backs up to a new folder, passed.
- **Script:** `tests/finds/admin/restored-sample-differs.py`
