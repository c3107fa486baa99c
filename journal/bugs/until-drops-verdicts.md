# `--until` at a segment's edge dropped a tick

Found by an independent test of exports.

**Cause.** The reader stopped at the first segment that was listed after `until`. A tick that is issued before a listing, and saved after it, is in the next.

**Cure.** That short cut is deleted. Only the times of a part's own rows decide whether it is read. An export reads a few more manifests.

**Test.** `test_a_period_ends_with_a_tick_that_was_issued_before_a_listing_and_saved_after`, in `tests/history/archive/test_selecting.py`.
