# Signal levels from 0 to 1 were read as unknown

Found by an independent test of reports.

**Cause.** They were cut to whole numbers, and 0 means no level.

**Cure.** A level that is not whole is refused, with its row.

**Test.** A case among the refusals in `tests/offline/files/test_recordings.py`.
