# After cluster time leapt under running nodes, no verdict was `sent` for minutes

Found by an independent test of the core. Two of three machines restarted, one with a clock 15 s slow. When the third joined, cluster time leapt, as it should. No verdict was then `sent` for the remaining 70 s, and under an eighth were `clean` for 30 s.

**Two causes,** both left by [the cure for a leap at a start](clock-remedy-misdates.md).

- The calibrator began afresh at the leap, but its first samples still had stamps from before it. Zeros from those put every feed 15 s behind. It is a race: our own run of the scene recovered in 15 s.
- Intake took the step for the end of a pause, and so put floors back to where they had been. They had never moved, so every frame had 15 s of false lag.

**Fix.** The calibrator keeps nothing that it learned within 5 s of a leap. A node raises all its floors by a step that comes with a leap.

**Tests.** The last of tests/live/scoring/test_wrong_time.py, which had no `sent` time without the fix, and the last of tests/live/ingest/test_clock_steps.py.
