# Late frames from a jammed aircraft gave it a false `degraded` spell

An independent test of the console found it. After the cluster was paused for 8 s during a jam, 103 to 110 aircraft with no fix had a `degraded` spell too. Slow feeds did the same with no fault: in 36 simulated worlds, 185 of 1,134 degraded spells were false.

**Cause.** An aircraft with no fix reports a NACp of 0. The engine takes any such frame that comes late for a fall, and nothing set that against the lost fix.

**Fix.** [The rule for spells](../one-rule-for-spells.md) cuts the times with no fix out of the degraded ones, whichever was known first. In those worlds 2 of 939 are now false.

**What is left.** If the poor figures come well before the lost fix is known, the false spell is saved and then withdrawn. An event that has counted it meanwhile keeps that count.

**Test.** `test_poor_figures_from_an_aircraft_with_no_fix_are_no_spell_of_their_own` in tests/live/delivery/test_pasts.py.
