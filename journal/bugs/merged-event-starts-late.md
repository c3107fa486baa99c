# Jamming that took in an event of spoofing lost its start

Found by an independent test of an analyst's work. The event, its report and its NOTAM began at 86 s, though the report listed flights that were struck at 20.

**Cause.** An heir was given the closed incidents' counts, but not their start.

**Fix.** It takes that too. Mergers are now settled before other notices, or the heir's first notice would still lack it. A report also goes by its spoofed flights, for events that were saved before.

**Test.** `test_jamming_that_takes_in_older_spoofing_begins_when_that_did` in tests/live/delivery/test_jamming.py.
