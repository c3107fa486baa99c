# After a cut, a gateway showed a mark that had been replaced

Found by an independent test of clients under faults.

**Cause, from reading.** A gateway learns of marks by following their ledger. It misses the announcements during a cut, and then asks an idle ledger's replicas only
in turn, one every 2 s. Nothing measured how far behind it was, so `delayed` was false.

**Fix.** An answer that shows marks first reads the ledger's end from a majority, as it does the registry's. A mark is answered once a majority can give it.
That costs each such request one more round trip, and 503 if no majority of that ledger answers.

**Test.** `test_a_gateway_that_is_behind_with_marks_shows_no_old_one` in tests/live/gateway/test_marks.py. It holds the follower back, and stages no cut.
