# An acknowledged jam keeps alarming

Found by an independent test of the console in a browser.

**How it showed.** After a drag-off jam's event was acknowledged, the title climbed to (182) as more aircraft
joined.

**Cause.** An event's mark covers none of its later members.

**Open.** The obvious cure is to let the mark cover them. But an unrelated spoof can still join an event of
drag-offs, and would then be hidden, which is worse. It needs each member to say by which sign it joined.

**Test.** `test_an_acknowledged_jam_is_quiet_as_more_aircraft_join` in tests/live/console/test_truth.py. It is
expected to fail.
