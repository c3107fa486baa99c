# After going from four machines to three, a restarted ingest node stayed 2 s behind

Found by the fault rig, in `remove-machine` with two connections (seed 106). Adding a machine and removing another is how a live one is exchanged.

**How it showed.** A machine was removed, and another then restarted. From that ingest node's first reception until the run ended, 25 s later, every status was `partial`, though `status` passed.
The archive showed that the node wrote an entry every 0.2 s, and that the shard took them only every 2 s.

**Cause.** With over three machines, scorers ask an ingest node for their slices, and with three they read its log. A running process learns of added machines, but never forgets one.
So the scorer still asked. The restarted node counted three, expected no request, and did not wake those that waited: each was answered when its 2 s were up.

**A wrong guess.** An idle reader also polls every 2 s, which looked like lost announcements.

**Fix.** A node that has been asked serves slices, whatever it counts. Making the two counts agree would still have left them apart while a new layout spreads.

**Test.** `test_a_reader_that_still_counts_a_removed_machine_is_answered_at_once` in tests/live/ingest/test_slices.py.
