# Noise from receivers with no antenna ended a gap as `restored`

Found by an independent test of what volunteers have reported elsewhere. Three receivers of four lost their antennas, and each then decoded one false all-call reply in 50 s.
There were 8 to 11 notices in 75 s, two or three of them `restored`, while 235,000 km² stayed blind.

**Cause.** The map used the list by which ingest nodes share out feeders, where any Mode S frame counts.

**Fix.** Their reports have a second list: the receivers that sent live ADS-B with a sound checksum. An earlier release's report lacks it, and is read as before.

**Not chosen.** Counting only positions would call a wholly jammed sky a gap. Counting any frame while no aircraft is near would let noise restore an area that is too blind to show one.

**Test.** tests/live/ingest/test_hearing.py.
