# At a large network's start, clocks can believe a shared offset

Open, but shorter. Known from reading the code: twelve districts are surveyed a second, and the rest acquired clocks meanwhile.

**Fix.** A district that has too few clocks acquires none until its first survey. With 108 districts, 95% of clocks come about 2 s later.

We counted comparisons of published clocks that were over 500 m out, with every aircraft shifted alike.

| receivers; offset | the most seen: before; now | after 20 s |
| --- | --- | --- |
| 1,500; 900 m | 338; 287 | 239; 44 |
| 2,500; 1,200 m | 104; 344 | 29; 14 |
| 900; 1,200 m | 40; 38 | 27; 4 |
| 1,500; 3 km | 7; 2 | 0; 2 |

**What is left.** A peak at about 8 s, which in one world is higher than before. It is untraced.

Tests: two in tests/core/learning/clocks/test_offsets.py. The one on the peak is expected to fail.
