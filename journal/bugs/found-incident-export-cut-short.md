# The export of an incident that closed as it opened stopped inside its spoof

**Cured** before any release. Found by an independent test of [the cure for hidden episodes](../hidden-episodes.md): 63 of 108 verdicts.

**Cause.** An export ended at the closing alert's `time`. Such an incident closes in the name of the false message that opened it.

**Cure.** It lasts at least until 30 s after `spoofed_until`, as every cleared incident does.

**Test.** `test_an_incident_that_closed_as_it_opened_has_its_whole_spoof` in tests/history/archive/test_selecting.py.
