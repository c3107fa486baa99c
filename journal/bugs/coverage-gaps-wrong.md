# Restarts forget who was listening, and who was counted

Open. Found by reading our own limits. No cure has been tried.

- A change of dispatcher loses up to a minute of the map of interference, and counts the aircraft then in each cell once more.
- If both calibrators restart, receivers that went before are not missed. Their cells are `blind` and not `lost`, so no gap opens for them.
- An idle receiver behind a hub counts as gone, so a hub's quiet night can open a gap. One that has really gone sends the same, and there the gap is right.

**Cause** of the first two: that state is only in memory. It could be saved with each minute's counts, and with the calibration.

**Test**, of the first: `test_a_new_dispatcher_does_not_count_a_flight_again` in tests/live/delivery/test_flights.py, which is expected to fail.
