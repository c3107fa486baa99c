# At a large network's start, clocks can believe a shared offset

Open, but far smaller. Known from reading the code: twelve districts are surveyed a second, and the rest acquired clocks meanwhile.

**Fix.** A district that has too few clocks acquires none until its first survey. With 108 districts, 95% of clocks come about 2 s later.

We counted comparisons of published clocks that were over 500 m out, with every aircraft shifted alike.

| receivers; offset | the most seen: before; now | after 20 s |
| --- | --- | --- |
| 1,500; 900 m | 338; 287 | 239; 44 |
| 2,500; 1,200 m | 104; 344 | 29; 14 |
| 900; 1,200 m | 40; 38 | 27; 4 |
| 1,500; 3 km | 7; 2 | 0; 2 |

**The peak.** That left a peak at about 8 s. The first eleven districts were surveyed on too little traffic to decide. Their hold lasted 1.5 s, and their next turn came after 8 s.
A district is now held for as long as it is undecided, up to the same 15 s, and gets a second try at once.

| receivers; offset | the most seen: before; now | after 20 s |
| --- | --- | --- |
| 1,500; 900 m | 287; 61 | 44; 0 |
| 2,500; 1,200 m | 336; 166 | 156; 83 |
| 900; 1,200 m | 106; 22 | 0; 12 |

Without that second try the peaks were 79, 66 and 47, but an honest network had 77% of its clocks after 10 s, against 97%, and test_ties.py failed. With it, clocks come as soon as before. It costs up to twelve more surveys a second at the start.

**What is left.** Those comparisons are untraced. One district of 104 passed as honest.

Tests: two in tests/core/learning/clocks/test_offsets.py. A third, that none is ever so far out, is expected to fail.
