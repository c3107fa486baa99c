# An interrupted backup poisoned the cluster restored from it

Found by an independent test of backups.

**How it showed.** After Ctrl-C during a refresh, the restored cluster lost 50,466 of 111,232 new receptions,
with `status` passing.

**Cause.** Segments were copied outside the SQLite transaction, and so outlived its rollback. `restore` copied
the whole folder. The new cluster gave its next segment the same name, took the old files for it, and trimmed
its logs.

**Fix.** The backup's own copy of the catalogue is its list, and is committed last. `restore` takes only
listed segments, and leaves out those that the new cluster can write from its logs. The format is unchanged,
so a folder that an earlier release left half done restores too.

**Not chosen.** Cleaning up in `backup` does not survive `kill -9`. A second list file would say what the
catalogue and the manifests already do, and old backups would lack it. Having archivers check a manifest's
ranges against the catalogue would also catch a folder copied in by hand; that [came later](namesake-taken-for-segment.md).

**Test.** `test_segments_that_an_interrupted_run_left_are_not_restored` in
tests/history/archive/test_backing_up.py.
