# A fix that degraded and was then lost stayed `degraded` for 90 s, and ended as `unheard`

An independent test of what controllers see found it, in 8 of 8 aircraft that were heard throughout. That is the usual course of jamming.

**Cause.** The engine lists no end of a degraded fix once the fix is lost, and each effect was followed with no regard to the others.

**Fix.** [The rule for spells](../one-rule-for-spells.md) reads an aircraft's lost fixes too. A loss ends a `degraded` or `spoofed` spell at once, and counts as hearing the aircraft. The spell is `unheard` until the aircraft recovers, and then `recovered`.

**A wrong guess.** We first left the spell open until the loss ended, so that it would never be called `unheard`. Against the simulator's truth, 5% of degraded spells then ended over 52 s late, for 2 s before.

**Test.** `test_a_fix_that_degrades_and_is_then_lost_ends_there_and_recovers_with_the_fix` in tests/live/delivery/test_spells.py.
