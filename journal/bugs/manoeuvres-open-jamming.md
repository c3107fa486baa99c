# Trainers that mask their own antennas open events of jamming

Found by an independent test of a tower's work. Ten aircraft in a practice area opened one to three events in each of six worlds.

**Cause.** First spells that were minutes apart counted as a crowd. That each recovered in seconds, among sound neighbours, did not count against it.

**Fix.** A crowd's spells must all hold at one moment. Brief ones within 80 km of one another are taken to be 5 to 20 times commoner, and the spells that have come and gone in a circle raise its chance.
The entry on the [one rule](../one-rule-for-events.md) has what that costs.

**Tests.** `test_trainers_that_mask_their_antennas_now_and_then_are_no_jamming` and the random skies in tests/live/delivery/test_one_source.py.
