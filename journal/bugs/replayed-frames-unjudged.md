# A replay of an aircraft that flew on got no verdict and no alert

Found by an independent test of [counting every hearer](../remembering-hearers.md#counting-every-hearer), before any release. Six aircraft's frames were sent again two minutes later. None of 966 got a verdict, and none of the six an alert.
Hovering aircraft that shared an airliner's address also lost twice as many repeats as before. Loops that jump back, with no counters, lost 60 to 79 messages where they had lost 3 to 33.

**Cause.** A sending that no count shows was refused if the aircraft's other messages put it elsewhere. But that is true of every replay, and its first hearers had been forgotten. The worlds of mixed faults have no replays, shared addresses or loops that jump.

**Fix**, in `repeats._is_refuted`. Nothing refutes a live copy that its zero dates, one on a shared address, one whose hearers are forgotten, or one with no counter from a feed that is not known to be slow.
The replays now lose no message, the shared addresses 26 and 35 (152 and 130 before the rule), and those loops 1 to 23. The price is some spare verdicts.

Tests: `test_a_replay_is_judged_while_the_true_aircraft_flies_on` in tests/core/engine/test_returning.py, and the last in test_recurrence.py.
