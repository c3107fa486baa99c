# Victims that were next heard sound, far away, ended their event

Found by an independent test of `score`. A spoofer stayed on. Its ten victims went unheard inside its area, and were heard clean three minutes later, 90 km out.
Their spells were rewritten as `recovered` at the moment of their silence, and the event ended as `recovered`.

**Cause.** Any later sign of soundness ended a spell as recovered, at the time when it was last heard. Ten such looked like a source that had stopped.

**Fix.** After a silence of 10 s the spell ends as `unheard`, and is no evidence.

**Test.** `test_a_spoof_that_stops_while_its_aircraft_is_unheard_is_not_heard_to_recover` and the one before it, in tests/live/delivery/test_spells.py.
