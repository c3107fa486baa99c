# After every counter steps back 4 s, some gross spoofs get no alert

**Open**, as a missed alert: 3 of 205 in 40 fresh worlds with such a step. None of them alerted an aircraft that was not alerted without it. Found by an independent test of the engine. Eight prompt receivers' counters all step back 4 s, and aircraft then jump 18 km for 40 s each.
Two worlds alerted 13 of 16 and 5 of 6, against all with no step. 2335af33 alerted 15 and 4. Clean verdicts halve too.

Ten simulated worlds of 12 receivers were then given the same step. Three lost an alert, and one of those also alerted an honest aircraft.

**Cause.** Not a backlog, as was first guessed. The clock calibrator takes only a slip of 10 s for a restart. Lines that are all read 4 s early still agree but for their rates,
which is kilometres. So they were lost one by one, over 30 s, and new ones were fitted against those that were left.

**Fix.** The [owner of zeros](stepped-counters-misdate-everyone.md) now sees the step, and `tracks.lose_stepped` gives up that clock's line. The two worlds alert 16 of 16 and 6 of 6,
and the second has 12,100 `clean` verdicts where it had 7,564. The honest aircraft is not alerted. A lost line costs little elsewhere: 34 of 274,524 `clean` verdicts in 70 mixed worlds.

**What is left.** The clocks take up to 10 s to be calibrated again. In seed 3, a spoof that began in that time got no alert, even once they were back. It is a jump of 1 km, 5 s after the step, that under two receivers hear on average.
With no step only the test of its jump convicts it. Ten of the eleven clocks are back within 5 s, and the last takes 11.
Since engine 6 it is alerted; we did not trace which of its changes did that. Untried: carrying the lines over a step that they share.

Seeds 101 to 140 lose one alert each in 101, 118 and 130, which are untraced. At 691f682a they lost 2 of 204, in 130 and 131. So 118 passed before it became an expected failure, though the rate is much the same.

Test: tests/core/engine/test_stepping_clocks.py, where seed 118 is expected to fail.
