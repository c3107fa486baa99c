# A stuck altitude put a track 30 km out, with a radius of 0.4 km

Found by an independent test from other projects' bug reports. Aircraft at 7 to 12 km sent no fix and an altitude of 0 ft. With six receivers, 52% of 2,436 points were inside their radius.

**Cause.** Only a suspect verdict could prove an altitude false, and an aircraft with no fix has none. What four hearers had shown was forgotten, and three started the track again at the false height.

**Fix.** `tracking/altitude.py` tries the altitude against every frame with a range to spare, and gives it up for good once it leaps or another height keeps fitting far better.
A low one that has never changed, and follows no fix, is not used at all. The scene now has 2,250 points, all inside. Three hearers alone cannot check an altitude that sticks in flight.

Test: `test_an_altitude_that_is_stuck_does_not_move_the_track` in tests/core/engine/test_tracks.py.
