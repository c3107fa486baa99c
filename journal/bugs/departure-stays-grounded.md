# A departure from a jammed airport was never tracked

Found by an independent test from other projects' bug reports. An aircraft was heard on the ground, and then climbed, sending only identity, status and all-call frames that said "airborne". It got no listing and no point.

**Cause.** Intake took "airborne" for an answer only if it knew nothing before.

**Fix.** An aircraft whose ground switch has said "on the ground" is believed when it says "airborne". One that sent surface frames under "airborne" has no working switch, and is not. The scene now has 87 points in 90 s.

Test: `test_a_departure_is_aloft_once_its_ground_switch_says_so` in tests/core/intake/test_fixes.py.
