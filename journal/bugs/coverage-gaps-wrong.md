# Restarts forgot who was listening, and who was counted

Found by reading our own limits. Both were kept only in memory.

**A change of dispatcher counted every aircraft once more** on the map of interference. A new one now only notes where aircraft are, in the ticks that the old one may have counted.
Counts are saved every 30 s, so that the loss stays within a minute. Saving each aircraft's cell with them would take gigabytes a month, and reading the shards' last minutes again would load a failover.

**If both calibrators restarted, receivers that had gone were not missed,** so no gap opened. The first cure kept the roll in each calibrator's folder, which left a new machine, or an emptied one, missing nobody.
The one on duty now appends it to a ledger. That costs one more Raft group and a small write every 5 s, for which the map does not wait. A restored cluster now also misses the receivers that have yet to find it, if its backup is under an hour old.

**Limit.** An idle receiver behind a hub counts as gone, so a hub's quiet night can open a gap. So can traffic that vanishes in mid-air all at once, as when a test's feed ends.
Receivers that have gone, or gone deaf, send the same bytes, and there the gap is right. A false gap is safer than blind airspace shown as covered.

**Tests.** `test_a_new_dispatcher_counts_a_flight_again_only_in_its_next_cell` in tests/live/delivery/test_passes.py, and
`test_a_surveyor_on_a_new_machine_misses_those_who_went_before_it_came` in tests/live/gateway/test_coverage.py.
`test_a_sky_that_empties_at_once_cannot_be_told_from_receivers_that_go_deaf` in tests/core/coverage/test_coverage.py stages the limit.
