# A report gave a flight's level from before the jam

Found by an independent test of the console, 5,700 ft out. The first answer was a sentence on the page, which the CSV, the JSON and the NOTAM lacked.

**Cause.** A track's first points carry the aircraft's last altitude for 10 s, and the report took it for one sent during the jam.

**Fix.** A flight that has sent no level while affected has null levels.

**Test.** `test_a_level_from_before_the_jam_is_not_a_flights_level` in tests/live/delivery/test_flights.py.
