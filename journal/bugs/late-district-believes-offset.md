# At a large network's start, clocks can believe a shared offset

**Open.** It is now small, and nearly always within what the clocks state. Known from reading the code: twelve districts were surveyed a second, and the rest acquired clocks meanwhile.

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

## Aircraft that are taken for honest, and a fix that we undid

We logged each survey round the clocks that were still out. Every aircraft was shifted, yet each survey that found the offset vouched for a quarter of them as honest.
An offset cancels between two neighbours that share it, so they fit as well with it as without, and a tie counted as honest. Their claims were then believed.
In 52711cdb each aircraft's side is told against those whose side is known, and one that cannot be told teaches nothing.

There were two lesser causes. An offset lapsed after 12 s, though a large network's next survey can take longer; now only a survey ends it.
And three quarters of differences can be blind to 900 m, which passed as honest; now a first clearing looks for an offset too.

| receivers; offset; share of aircraft | comparisons over 500 m out in 30 s: before | with sides told | **and the other two** |
| --- | --- | --- | --- |
| 1,500; 900 m; all | 1,582 of 228,413 | 896 | 204 |
| 2,500; 1,200 m; all | 1,723 of 362,405 | 312 | 96 |
| 900; 1,200 m; 70% | 70 | 26 | 0 |
| 25; 700 m; all, in ten worlds | 1,256 | 1,256 | 977 |
| 4; 1 km; all, in ten worlds | 257 | 0 | 0 |

Clocks come as soon as before, and the honest worlds, some with sites 300 m out, gave the same counts.

The test's world then had three comparisons, of at most 533 m. A survey on little traffic finds too small an offset: 760 m for 900 in one that we read.

**Why it was undone.** Eight aircraft that share an offset of 60 km from a cold start were no longer alerted, in test_shared_errors.py. That is worse than the bug. 
**Done again.** Telling the sides had done it. Within a close group the offset always cancels, so no aircraft's side could be told. One that is seen to have the offset now keeps it, and only honesty must be told.
A first clearing seeks an offset, as above. The lapse after 12 s stays.

| receivers; offset; share of aircraft | comparisons over 500 m out in 30 s: before; now | of those, beyond three sigmas |
| --- | --- | --- |
| 1,500; 900 m; all | 176; 5 | 19; 0 |
| the same, on another seed | 68; 0 | 8; 0 |
| 900; 1,200 m; 70% | 0; 0 | 0; 0 |

A third seed had 4, within 1.5 sigmas. Three honest worlds had none, so what is left is still the offset's doing.

## Decided on a second of traffic

That world was a kind one. On twelve fresh seeds, five had comparisons beyond three sigmas. We logged every survey, and all the wrong findings were made in the first round, from 24 to 215 differences.

- A district was cleared, for good, since 22 of its 29 differences fitted. With 1,300 of them, 60% did. A first clearing now needs two standard errors over the three quarters.
- Where no offset could be found yet, a few aircraft were sifted out as the honest ones. Sifting now waits for 500 differences, or for 3 s after a district's first try. The table is from before the 500 were added.

Our first try left a hole: a district that was not surely honest could still be released as honest but for its suspects.

| 18 more fresh worlds, as in the first row above | comparisons over 500 m out | between tied clocks | and beyond three sigmas |
| --- | --- | --- | --- |
| before | 735 | 370 | 138 |
| now | 283 | 26 | 2 |

Those that are not tied come in the second or two after young islands merge, and the engine allows them 6 km. Twelve honest worlds had two comparisons over 500 m out, before and after.

Tests: four in tests/core/learning/clocks/test_offsets.py. Another, that none is ever so far out, is expected to fail on seed 9653.
