# An aircraft that was heard only in a backlog never had a callsign

**Cured.** Suspected by an independent reading of the engine. Such an aircraft never reached a fleet of callsigns.

**Cause.** An identification that was over a minute old had no vote, so that a backlog could not bring back an earlier flight's name.

**Cure.** It votes if the aircraft has no name yet. It still renames nobody.

**Test.** `test_a_backlog_names_an_aircraft_that_has_no_name_and_renames_none` in tests/core/engine/test_callsigns.py.
