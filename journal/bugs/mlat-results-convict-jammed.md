# Looped-back MLAT results got honest jammed aircraft incidents

Found by an independent test from other projects' bug reports. Six feeders of 30 forwarded unmarked MLAT positions as DF17. Four of 60 aircraft were alerted, one as 104 km out with a true position 0.4 km from its claim.

**Cause.** Only the looping feeders "heard" the claim, so the fingerprint preferred a place among them. It never asked the aircraft's track.

**Fix.** Each aircraft keeps its last track point. The fingerprint does not convict if the claim is in reach of that point and its own preferred place is not.
The reach grows from 10 km at the fastest speed, so an old point excuses nothing, and needs no timer. The scene now has no incident.

Test: `test_positions_that_feeders_loop_back_for_a_tracked_aircraft_open_no_incident` in tests/core/engine/test_tracks.py.
