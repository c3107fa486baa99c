# A gap stayed open for good once its operator became a fleet

Found by an independent test of paging. Its page fired on after the receivers had returned.

**Cause.** Gaps were worked out only for operators with a region, so nothing looked at the others' open ones.

**Fix.** A gap lapses when its operator becomes a fleet or is revoked. A revoked operator is posted nothing more, not even ends, so its pages still fire for a day unless its address is removed first. The manual says so.

**Test.** `test_a_gap_lapses_once_its_operator_has_no_region` in tests/live/delivery/test_gaps.py.
