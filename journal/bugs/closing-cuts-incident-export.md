# An incident's export shrank when it closed

Found by an independent test of exports.

**Cause.** A closing's `time` is that of the last position heard. An aircraft that was then jammed was tracked long after it.

**Cure.** An incident that closes as `unheard` lasts until its closing was issued.

**Test.** `test_an_incident_that_goes_without_positions_lasts_until_it_is_closed`, in `tests/history/archive/test_selecting.py`.
