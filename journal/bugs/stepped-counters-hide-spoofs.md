# After every counter steps back 4 s, some gross spoofs get no alert

Found by an independent test of the engine. Eight prompt receivers' counters all step back 4 s, and aircraft then jump 18 km for 40 s each.
Two worlds alerted 13 of 16 and 5 of 6, against all with no step. 2335af33 alerted 15 and 4. Clean verdicts halve too.

Ten simulated worlds of 12 receivers were then given the same step. Three lost an alert, and one of those also alerted an honest aircraft.

**Cause.** Untraced. Perhaps intake goes on flagging the copies as a 4 s backlog, so that they are no evidence. No cure was tried.

Test: tests/core/engine/test_stepping_clocks.py, expected to fail.
