# With one archiver left, nothing is trimmed

Found by a review of the archive.

**How it showed.** The logs grow until a disk is full, and intake then stops. The alert log, the registry, the
catalogue and the gateways' index are never trimmed.

**Cause.** Logs are trimmed only behind a segment that two machines hold.

**Open.** Trimming with one archiver would leave recorded receptions on one disk, so that one more failure
lost them. No other design bounds the growth: nothing may be deleted and each reception must be on two disks, so a second machine has to keep
something for each one, and with its archiver gone that is its log. It also takes two failures to get there, since supervisors restart archivers. `status` fails, and says why, after 5 minutes. Alerts are
promised for ever, at about 240 MB of index for 100,000 incidents. Whether one archiver keeps up on 24
machines was not measured again.

**Test.** `test_the_logs_stay_bounded_with_one_archiver_left` in tests/history/archive/test_faults.py. It is
expected to fail.
