# Soon after a start in a very thin sky, an aircraft that enters far out is alerted late, or never

**Open,** and new in 0.7. Found by an independent test of [the cure for sites that are listed far out](far-site-convicts.md). With two or three receivers and two to four honest aircraft, one that entered 35 to 131 km out in the first 90 s
was alerted after 105, 160 or 232 s, or not in 240. 0.6 took 2 to 5 s. Of about 30 such alerts, 5 were lost. None was in 62 skies that were busier or older, and no `clean` was wrong.

**Cause.** Fewer than two of its hearers' sites are known yet, and fewer than four ranges never meet. A site that is listed 100 km out gives an honest aircraft the same gap.

**Why the cure stays.** It took false incidents from 12 to 2 in 56 worlds with such sites, and the aircraft's verdict here is `insufficient_coverage`. We have not shown that the two cases have the same bytes: a pair that has fitted several other aircraft from several sides may say more than its sites' doubts do.

**Test,** expected to fail: `test_an_aircraft_that_enters_far_out_is_alerted_by_three_hearers` in tests/core/engine/test_unproven.py.
