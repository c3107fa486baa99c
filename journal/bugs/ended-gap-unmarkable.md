# A gap that had ended could not be marked

Found by an independent test of access. The answer was 404, "this operator was not sent" it, and every other mark in that request failed too.

**Cause.** The state holds only open gaps, and the index held none.

**Fix.** The index has a table of the gaps that each operator was sent. Each gateway builds its index again once, at the upgrade.
An ended gap is listed with its mark for ten minutes. After that, the mark shows only in the audit log.

**Test.** `test_a_gap_is_told_once_through_a_change_of_dispatcher` in tests/live/gateway/test_coverage.py.
