# A mark on several incidents covered a renewal that nobody had seen

Found by comparing the code with the promise that a renewal lapses a mark.

**Cause.** One mark covered all its incidents up to the newest renewal of any. Shards are read at their own pace, so another's slightly earlier renewal could be saved afterwards, and lapse nothing.

**Fix.** Each is covered only up to its own saved renewal.

**Test.** `test_one_incidents_renewal_does_not_cover_anothers_that_was_still_on_its_way` in tests/live/gateway/test_marks.py.
