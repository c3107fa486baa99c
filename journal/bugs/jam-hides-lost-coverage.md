# Under a jam or a wide spoof, receivers that fell silent opened no gap

Found by an independent test of the clients. With every aircraft jammed, 21 of 24 receivers stopped sending and stayed connected. No cell was lost in 90 s. With no attack, 130 were.

**Cause.** A silent receiver counts until an aircraft flies near it, and only believed claims were taken for aircraft. Under an attack there are none, so the sky seemed empty.

**Fix.** Suspects' true positions, track points and listings with no fix now count too. The last two travel with the training samples.

**Cost.** A listing is placed only by its hearers, and may have no height. So a low or distant aircraft with no fix can stop an idle neighbour of theirs from counting.

**Test.** `test_nor_may_they_under_aircraft_that_are_all_attacked` in tests/core/coverage/test_coverage.py.
