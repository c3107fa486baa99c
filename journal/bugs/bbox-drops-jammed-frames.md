# A box round the whole sky kept an eighth of the jammed frames

Found by an independent test of exports.

**Cause.** Only verdicts put an aircraft in a box, and a jammed one has none.

**Cure.** Track points do too. A frame of an aircraft that nothing places is in no box.

**Test.** `test_a_box_has_the_spells_of_aircraft_that_only_a_track_puts_there`, in `tests/history/archive/test_selecting.py`.
