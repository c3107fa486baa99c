# An operator that an event reached later was paged for its first victim too

**Cured.** Found by an independent test of the connectors.

**Cause.** An incident's wait of 10 s counted from its opening for anybody. A later operator is sent that old alert at once, and the event's notice a moment after.

**Cure.** The wait counts from when this address's sender read its first alert.

**Test.** `test_a_victim_that_flies_in_waits_for_the_notice_of_its_event` in tests/live/delivery/test_pager.py.
