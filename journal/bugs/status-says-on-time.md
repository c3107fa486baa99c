# A cut from a few feeders, or a long one, showed in no status

Found by reading our own limits. A cut between an ingest node and its feeders showed nothing if it had under seven, or after 120 s.

**Cause.** At least three lookouts had to be unheard, and under half of the feeders could be lookouts. After 120 s they were taken for dead.

**Fix.** Up to three are always lookouts. Both bounds now apply only if some other feeder is heard, which shows that the node can be reached.

**Cost.** If a node's only feeders die without hanging up, `partial` lasts until another connects, or the kernel gives them up after 20 minutes.

The 5,732 overdue verdicts of seed 8312 [were probably under `partial`](../starved-clusters.md#the-4-s-in-which-all-seemed-on-time), and were not run again. A queue in front of receivers with no counters [still shows nothing](delay-not-shown.md).

**Tests.** In tests/live/ingest/test_resends.py, on a fake clock: `test_a_cut_from_the_feeders_alone_shows_within_3_s_and_until_they_have_resent`, and `test_feeders_that_all_fall_silent_at_once_are_given_up_only_when_another_gets_through`, which had asserted the 120 s.
