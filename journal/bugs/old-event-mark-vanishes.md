# A mark on a past area event was answered 200, and never showed

Found by an independent test of access. An event with a `renewed` was acknowledged over ten minutes after its incidents had closed.

**Cause.** Only current events were asked for their renewals. So the mark covered none, and had lapsed as it was saved.

**Fix.** One function gives the renewal of any name, from the dispatcher's state or else from the index.

**Test.** `test_an_event_that_was_renewed_can_be_marked_long_after` in tests/live/gateway/test_marks.py.
