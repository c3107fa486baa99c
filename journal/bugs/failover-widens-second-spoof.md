# A failover stretched a spoof's spell back over clean time

An independent test of the new rule for spells found it, in 3 of 3 aircraft. Each was in its second incident, which had paused once. After one failover its last spell, of 84 to 89 s, became 62 to 89 s, and overlapped the one before.

**Cause.** A checkpoint kept the first and the newest spell of each aircraft and effect. The second incident's first spell was neither. So the successor took the start that the next alert named for news, and had nothing to part it from the last spell.

**Fix.** Each incident keeps its own first spell (`Dispatcher.spent`). The sweep of failovers had given each aircraft only one incident.

**Test.** `test_a_failover_does_not_widen_the_last_spell_of_an_aircrafts_second_incident` in tests/live/delivery/test_spells.py.
