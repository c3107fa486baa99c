# An aircraft that was first heard with no fix lost its callsign when it regained one

Found by an independent test of fleets. For 5 to 14 s its verdicts had no callsign, so a fleet by prefix missed them, `suspect` ones too.

**Cause.** An identification names only an aircraft that has given a position, and intake passes one on only every 19 s. The tracker had the callsign all along, in a row of its own.

**Fix.** An aircraft with no callsign takes the tracker's, if it was heard with no fix in the last 10 s. An older one may be of another flight.

**Test.** The last of tests/core/engine/test_callsigns.py.
