# Two aircraft with one address can be listed as degraded

**Open**, and rare. Found by `benchmarks/degraded.py`: in 50 worlds of 450 aircraft, three addresses were listed though no figure had fallen. Each was shared by a sound transponder and a poor old one.
A later change to the poll left one listing, of no length, in the worst of those worlds. The others were not run again.

**Cause.** Figures are followed by address, and a status frame has no position that could say whose it is.

**Cured** where both aircraft are placed: after eight leaps between believed places, the address is [never listed](../degraded-fixes.md#shared-addresses).

**Still open** where the sound one is heard first and is then unheard. The poor one's figure then passes for a fall.
It gives one aircraft a false `degraded` spell, and no incident. Untried: keep the figures with the engine's tracks, and give a status to the track that its receiver hears.

Tests: tests/core/engine/test_degraded.py has the cured case, and an expected failure for the open one.
