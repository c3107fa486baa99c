# At a cold start, a dragged aircraft teaches the clocks, which then convict an honest one

**Open,** as a rate of unconfirmed incidents: 4 of 300 fresh cold starts in the real recording's hardest five minutes, and none of 300 ordinary real seeds. Found on real timing, seed 4214, where an honest aircraft got a confirmed incident.

**Cause.** Three pairs of aircraft passed for proof that every counter ran at a wrong rate, and a district's clocks were forgotten. The new lines were fitted to a dragged aircraft.
An honest one counted as a second teacher, because one of its pegs lay where the two lines crossed. Lines that were built on those were 2.5 km out, and stated 50 m.

**Fix.** A wrong rate needs five pairs of aircraft. A teacher needs three quarters of its pegs to agree.
[The journal](../honest-doubts.md#young-lines) has the figures, and what else was tried.

**What is left.** Where only two aircraft join two groups of young clocks, the link can follow the dragged one. The honest one then gets an unconfirmed incident.

The one real start that our tests had for that, seed 2256, passes since [clocks state the offset that their teachers' misfit shows](../unproven-clocks-and-sites.md). The rate was not measured again.
Seed 720145 of `cold-drags` now shows it instead, three times, and did not at 24ade7bd. The two sides of a gap of 300 km followed the drag, and parted at 32 m/s, to 3.9 km. None of 244 other coasts showed that, of which over half had a regional drag.
A higher bar across such a gap [cost too many alerts](../gaps-between-sites.md#the-same-gap-convicts).

Tests: tests/core/learning/clocks/test_line.py, test_misscaled.py and test_misleading.py. Seed 720145 is expected to fail in tests/core/engine/test_unproven.py. It fails alike with the vector instructions of NumPy, BLAS and libm switched off.
