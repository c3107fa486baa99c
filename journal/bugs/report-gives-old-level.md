# A report gave a flight's level from before the jam

Found by an independent test of the console, 5,700 ft out. The first answer was a sentence on the page, which the CSV, the JSON and the NOTAM lacked.

**Cause.** A track's first points carry the aircraft's last altitude for 10 s, and the report took it for one sent during the jam.

**Fix.** A flight that has sent no level while affected has null levels.

**Test.** `test_an_aircraft_that_gives_no_altitude_has_the_level_at_which_it_was_struck` in tests/live/delivery/test_spells.py.

[Events were rebuilt on spells](../spells-and-events.md), and a spell now has the level at which it was struck. That left a quarter of a report's flights no longer blank. A track point's altitude may still be that level, so a flight's later levels are only as fresh as its last broadcast.
