# A date in `server_time` was refused as "(a UUID)"

An independent test of files as other programs write them found it.

**Cause.** Errors hide whatever looks like part of a UUID, and three groups of digits with hyphens did.

**Fix.** Only a run of 16 characters or more is hidden. A date with its zone is now read, as is a Parquet timestamp. A written date with no zone is refused, since a guess would move every verdict by hours.

**Tests.** `test_dates_with_their_zones_are_read` and its neighbours in tests/offline/files/test_recordings.py.
