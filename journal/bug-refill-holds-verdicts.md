# Refilling an empty disk is slow, and can hold verdicts

Found by the project's own benchmarks.

**How it showed.** `status` fails until the archive is copied, which is 7 to 10 hours for a month of peak.
Copying replicas held verdicts for 5 to 15 s on slow links.

**Cause.** JetStream's copy has a window, but no limit on its rate.

**Open.** `status` is right to fail: the cluster could not take another failure. No setting of the server
limits the rate, and smaller windows [made copies time out](refilling-a-server.md). Nothing new was tried.

**Test.** `test_status_passes_within_120_s_of_an_empty_disk_however_large_the_archive` in
tests/history/archive/test_spreading.py. It is expected to fail. The held verdicts have no test.
