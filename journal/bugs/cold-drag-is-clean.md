# In a regional drag at a cold start, some aircraft are `clean` beyond their resolution

**Open** for clocks that are staged to follow a drag across two gaps, or across one of just under 150 km. In 300 fresh cold drags, none of the coasts' 9,185 spoofed aircraft showed it, and one of 23,114 did inland. Found by `python -m benchmarks.unkind cold-drags --seed 190000`, at 2c769b21. In seeds 190016 and 190130, 13 of 136 spoofed aircraft were `clean` beyond their resolution, where d751e578 had none. At most 1 in 20 is promised.
Fresh coasts showed worse at 24ade7bd: 29 of 133 aircraft in seed 720237, by up to 1.7 times their resolution.

**Causes.**

1. The survey of sites followed the drag. It moved a dozen neighbours by about 500 m, all the same way, and called them proven to 50 m. It allows for an offset that all of a party's aircraft share, but this one covered only a stretch of the coast.
2. Clocks that misfitted their teachers by 150 to 250 m still stated only the offset that a misfit of 150 m would hide.
3. The resolution was the larger of the offset that the clocks showed and the one that they could have been taught. The error is their sum.
4. The part of a taught offset that an aircraft could share was averaged over all directions. A chain of receivers passes on all of one that lies across it.
5. Few aircraft are heard across a wide gap between sites, and they alone compare the clocks of its two sides. If they are dragged, the sides part by up to twice the drag. Each clock states only what its own teachers could hide, and most of those never cross the gap.
   In seed 900164 the sides were 6.5 km apart, every clock stated about 60 m, and 2 of 26 spoofed aircraft were `clean` at 1.5 times their resolution.

**Fix.** Neighbours that a fit moves alike keep their listings, and the next three were put right. [The journal](../unproven-clocks-and-sites.md) has the figures and the cost.
A resolution must also hold [without the comparison across the widest gap](../gaps-between-sites.md), as it must without any one receiver.

Tests: tests/core/engine/test_unproven.py, which has those seeds and a staged gap, with two gaps as an expected failure, and `test_nor_does_a_spoof_of_one_stretch_of_a_coast` in tests/core/learning/clocks/test_sites.py.
