# Where a backlog hid one end of a spoof, its alerts left that part out

Found by an independent check of clients' records: a spoof from 30 to 80 s was told as 70 to 80, or as 30 to 38.

**Cause.** A look handed in no episode that a live verdict had convicted in part, and nothing told of a wider incident.

**Fix.** A look hands in every episode, and the engine [corrects its incident](../correcting-incidents.md). The same cut on a cluster now gives 30 to 80 s, in the alerts and the spells of both aircraft.

**Tests:** `test_a_spoof_that_a_backlog_hid_in_part_has_its_whole_times` in tests/core/engine/test_hidden_episodes.py, and tests/core/engine/test_same_episodes.py.
