# A callsign with a leading space was shown as FIN77, and was not in the fleet FIN

**Cured.** Found by an independent test of the clients. The fleet got its alerts, and none of its verdicts.

**Cause.** Fleets match the raw 48 bits, and everything else shows them trimmed.

**Cure.** Leading spaces are shifted out once, as the callsign is voted on.

**Test.** tests/core/engine/test_callsigns.py.
