# An event's export left out the incidents of an older one that had merged into it

Found by an independent test of exports.

**Cause.** The log was read from the time in the event's name. Reading the code showed a twin: a merger of a merger was not followed.

**Cure.** The reading begins again from the oldest event that turns out to belong, until no older one does.

**Test.** `test_an_area_event_has_all_that_merged_into_it_however_old_and_by_however_many_steps`, in `tests/history/archive/test_selecting.py`.
