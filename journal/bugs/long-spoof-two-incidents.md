# A spoof that took two looks got two incidents, or was cut short

Found by an independent check of clients' records. In our own sweep, 11 of 300 flights had a spoof that ended with its look, up to 24 s early.

**Cause.** A look covers 150 s, so an episode seemed to end where the look did. A live incident for the rest was joined only if it began within a minute of that.

**Fix.** A spoof that lasts as long as its look leaves its incident open for the next. And it is part of the next incident if no 30 s of clean verdicts lie between them. See [correcting incidents](../correcting-incidents.md).

**Test:** `test_a_spoof_that_takes_two_looks_has_one_incident_with_its_whole_times` in tests/core/engine/test_hidden_episodes.py.
