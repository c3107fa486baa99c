# A gap of 3 s in a region's feeds opened a jamming event

Found by an independent test of detection. All 40 receivers lost 3 s together, five times. Over 30 of 40 aircraft that had a fix throughout were listed with none.

**Cause.** A listing's `since` goes back to the last position, and the 3 s were counted from there. So silence counted as time heard with no position, and one velocity frame with 30 hearers was enough.

**Fix.** The time heard is summed by itself, and a frame accounts for at most a second of the silence before it. An aircraft that is heard less than once a second is listed later. The scene now has no event and no point.

Test: `test_a_gap_in_all_its_hearers_feeds_is_no_loss_of_fix` in tests/core/engine/test_no_fix.py.
