# `export coverage` dropped `--incident` beside `--area-event`

**Cured.** Found by an independent test of upkeep. The incident's row was missing.

**Cause.** The events' surroundings replaced the whole selection, which can say only "and". Two events also shared one period, so each one's area was counted during the other's time.

**Cure.** Each event has a selection of its own, and the incidents have one. They are read in turn, and a verdict counts in the first that holds it.

**Test.** `test_an_area_event_has_its_incidents_its_jammed_aircraft_and_what_merged_into_it` in tests/history/archive/test_selecting.py.
