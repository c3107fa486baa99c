# A gross spoof that shrank to 20 km was cleared

Found by an independent test of verdicts, with a simulator of its own. Without clocks, a claim jumped 200 km and later
back to 20 km out. Verdicts of 50 km cleared it: "the receivers have confirmed the broadcast position".

The bar was the offset of a track that had ended. The finder proposed clearing only a track that the last true one could
have reached, but after 90 s it can reach 20 km aside. Now the engine reckons where the aircraft should be: see
[clearing](../clearing.md). The closing alert also states its resolution.

That left an aircraft that was spoofed on entering, or that turned during a spoof which did not follow its path. Its course is unknown, so the spoof's end and its shrinking
look alike. But staying open is safe in both, so we turned the rule round: the fingerprint clears only a claim that has jumped back to within 1 to 3 km of a reckoning.

**Cost.** Without clocks those incidents now close only as `unheard`, and their verdicts stay `insufficient_coverage`. So does one that is open across a change of engine, which carries no reckoning.
An independent test measured it: of 20 aircraft that wandered for 150 s under a circling spoof, 7 were cleared, where 2335af33 clears all. A test stages that turn and a shrunken spoof with the same receptions.

**Not taken.** We first asked 3 km of arrival times too. That kept open the incidents of aircraft that declare a poor position, and arrival times measure a remaining offset anyway.

Tests: tests/core/engine/test_clearing.py.
