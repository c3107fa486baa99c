# A spoofed aircraft that lost its fix was placed up to 138 km out, with a radius under 1 km

An independent test of what controllers see found it, in 9 to 12 of 12 such spells.

**Cause.** The engine keeps the crowd's estimate as a suspect's last fix, and its listing has no radius. The spell gave that place a radius of 0.

**Fix.** A last fix from within a spoofed spell is replaced by the estimate that the suspect verdict gave, with its radius (`Spells._last_fix`). None of 24 is now outside its radius.

**What is left.** If the spoof is found only later, by a second look, the listing's place is the false claim, and it stays.

**Test.** `test_a_suspect_that_loses_its_fix_is_placed_no_better_than_the_crowd_placed_it` in tests/live/delivery/test_spells.py.
