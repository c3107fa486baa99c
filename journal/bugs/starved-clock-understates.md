# Clocks that learn from few aircraft can be further apart than they state

Found by the test suite. With 5,000 receivers that learn from a ninth of the aircraft, one pair of 210,745 was 832 m out and stated 204 m. That is 4.07 sigmas, and the test allows 4. No incident opened.

**Cause.** Three young clocks shared a rate that was 25 m/s wrong. One aircraft alone joined them to the rest, and the solver allows its claim 400 m, so it took up the error. Their doubt for that stopped at 200 m, which is what *two* aircraft that both fit could hide.
We had blamed [the hold for an aircraft's slowest feed](slow-feeds-lose-seq.md), since the pair came with it. It only changed which samples came first.

**Fix.** That doubt now stops at the 400 m. The pair is at 3.65 sigmas, and the share that states under 300 m fell from 48.1 to 47.3%.

This is a small cure for a rare case. Before it, none of 28 fresh seeds from 11 to 39 understated a pair, and their worst was 3.97 sigmas. On the eight that we ran again, the cure moved that worst pair not at all.

**Not taken.** The two worst pairs each had a young rate that was out by more than twice its stated wander. Doubling the variance of that wander took the worst pairs of seeds 4, 14 and 38 to 2.9, 3.4 and 2.9 sigmas. But a calibrator that takes over then stated 1.7 times its predecessor's doubts, where test_succession.py allows 1.6.
The root is that each clock's filter grows surer from agreeing with its own group. Only a joint covariance would end that.

## Two figures that looked like regressions

**Pairs that were vouched for over 40 s ago.** On `thin-coasts` seeds 885000 to 885031, 1.25% were beyond three sigmas, and 0.50% at 24ade7bd. Our rerun had 6 such pairs of 520, from two receivers. The engine allows every such clock 6 km besides, which the benchmark leaves out, and the worst was 8.3 km out.
On 68 fresh seeds from 932000 there were 17 of 1,169, again from two receivers. Both were listed over 100 km out, which no sigma covers and [a rule of its own](far-site-convicts.md) does. 24ade7bd had no such pair in the one of those worlds that it ran, and we did not trace why.
The benchmark now prints its counts.

**Receivers that are back 60 s after a step of gain.** On `everyday` seeds 884000 to 884003, that fell from 100 to 96%, which is 3 of 73. None had been out for long. Each step had gone unnoticed, and the receiver was set aside for 5 s some minutes later, which the benchmark credits to the step.
24ade7bd has such pauses too, at other times, and noticed no more steps: 36 in the two worlds that had them, against 37.

Test: `test_clocks_that_learn_from_a_ninth_of_the_aircraft_understate_no_error` in tests/core/learning/clocks/test_ties.py.
