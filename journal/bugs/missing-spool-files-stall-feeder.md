# Each deleted spool file held up live frames for 30 s

Found by an independent test of [waiting out errors](passing-error-drops-spool.md), which caused it. It was never released.

**How it showed.** Four files were deleted under a running feeder. Its first live frame was recorded 122 s after its line returned.

**Cause.** Each file's wait began only in its turn.

**Fix.** Once one has stayed missing for 30 s, all that are missing are passed over, if their folder is still on the same disk. Not waiting at all would give up files that were only moved for a moment.

**Cost.** If the folder itself is gone, each file still takes 30 s, until the feeder is restarted. An unplugged disk looks the same.

**Test.** `test_files_that_were_deleted_together_are_waited_for_once` in tests/feed/test_spool.py.
