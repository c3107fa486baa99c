# A revision named copies that had arrived before its `time`

Found by an independent test of the record of a cluster. One machine was cut off for 1.4 s at a time, while a slower receiver on another gave messages their first verdicts. All 134 revisions were then dated up to 0.63 s after a copy that they named.

**Cause.** A message's first arrival was lowered only until its first verdict.

**Fix.** Every copy lowers it, and no verdict's `time` is after it. So a revision's `time` can be earlier than that of revision 0.

**Test.** `test_a_revision_is_not_dated_after_a_held_copy_that_it_names` in tests/core/engine/test_shown.py.
