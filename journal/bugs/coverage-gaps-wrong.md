# Restarts forgot who was listening, and who was counted

Found by reading our own limits. Both were kept only in memory.

**A change of dispatcher counted every aircraft once more** on the map of interference. A new one now only notes where aircraft are, in the ticks that the old one may have counted.
Counts are saved every 30 s, so that the loss stays within a minute. Saving each aircraft's cell with them would take gigabytes a month, and reading the shards' last minutes again would load a failover.

**If both calibrators restarted, receivers that had gone were not missed,** so no gap opened. Each calibrator now keeps the roll in its own folder.

**Open.** A calibrator whose folder is lost or new still misses nobody. An idle receiver behind a hub counts as gone, so a hub's quiet night can open a gap. One that has really gone sends the same, and there the gap is right.

**Tests.** `test_a_new_dispatcher_counts_a_flight_again_only_in_its_next_cell` in tests/live/delivery/test_flights.py, and
`test_receivers_that_go_while_the_calibrators_restart_are_missed` in tests/core/coverage/test_coverage.py, where the lost folder is expected to fail.
