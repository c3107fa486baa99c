# If the first `backup --encrypt` was interrupted, the next run made a plain backup

Found by an independent test of the operator's tools, in a folder and in a store. The second run exited 0, and its backup restored with no key.

**Cause.** Only the backup's logs said that it was encrypted, and those are saved in one transaction, at the end.

**Fix.** The place is marked first, by an empty file or object named `encrypted`. That costs a store one more listing in each run.

**Test.** `test_a_first_run_that_fails_leaves_the_place_encrypted` in tests/history/archive/test_encrypted_backups.py.
