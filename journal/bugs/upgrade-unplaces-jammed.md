# A change of engine forgot when and where each fix was lost

An independent test of upgrades saw an event's `spoofed_until` stand still while its jammer ran on.

**Cause.** The new engine's listings came from a rehearsal of 15 s, which had not seen those aircraft with a fix. They passed for broken GPSs, of which far more are needed to show jamming.

**Fix.** The rehearsal takes each loss's time, place and course from the committed listings. An aircraft that is unheard throughout the rehearsal is not carried over.

**Test.** `test_a_loss_of_fix_keeps_its_time_and_place` in tests/core/engine/test_understudy.py.
