# A second look that waits for half an hour is never taken

Open. Found by a review of the limits that the manual admitted. After a stall of most of a very large network, one process cannot take all the looks in time, and a spoof in that backlog gets no alert.

**Tried.** The wait went from ten minutes to thirty with [long outages](long-outage-spoof-unalerted.md), and [looks got three times cheaper](../second-look.md#in-a-large-network).

**Why it still lapses.** Looks are taken oldest first, so without a limit one great stall would hold up every later look. Retention and `replay` also search the alerts only as far ahead as a finding can come.
With no limit they would need an index of late findings. Sharing the looks among machines is untried.

**Test.** `test_a_slow_look_still_alerts_an_aircraft_that_has_gone` in tests/core/engine/test_looks_owed.py. Its case of 2,000 s is expected to fail.
