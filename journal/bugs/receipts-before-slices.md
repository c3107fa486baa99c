# A dying ingest node's last entry reaches scorers 6 s late

**Open.** Found by a review of [second copies](../second-copies.md), and shown in simulation. It needs a cluster whose scorers get slices.

**Cause.** A scorer waits 5 s for a slice and 1 s for a probe before it reads the log itself. The other connection does not help, as its node may have had receipts for that entry.

**Tried.** A patience of 2.5 s passes the tests of slices. We did not keep it: [reading whole entries too soon](../lateness-and-traffic.md) has made large clusters collapse, and we could not run one.
Sending slices before receipts helps only the scorers that are asking at that moment.

**Test.** `test_the_last_entry_of_a_writer_that_dies_comes_in_time_for_its_verdicts` in tests/live/ingest/test_slices.py is expected to fail.
