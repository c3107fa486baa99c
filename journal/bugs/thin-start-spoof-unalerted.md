# Soon after a start in a very thin sky, an aircraft that enters far out is alerted late, or never

**Open** only while the traffic has come from one direction, or fits a site loosely. Found by an independent test of [the cure for sites that are listed far out](far-site-convicts.md). With two or three receivers and two to four honest aircraft, one that entered 35 to 131 km out in the first 90 s
was alerted after 105, 160 or 232 s, or not in 240. 0.6 took 2 to 5 s. Of about 30 such alerts, 5 were lost. None was in 62 skies that were busier or older, and no `clean` was wrong.

**Cause.** Fewer than two of its hearers' sites were known yet, and fewer than four ranges never meet. Any site that was in doubt by over 500 m was taken to be possibly 100 km out.

That was too much. Two aircraft do leave a site anywhere along a curve, but the curve moves as they fly, and a far site does not keep to it. So it is its *best* direction that tells. We counted the seconds for which a doubted site had a clock, in `far-sites` seeds 0 to 39.

| the site's doubt in its best direction | truly over 10 km out | nearer |
| --- | --- | --- |
| under 200 m | 0 | 17,927 |
| 200 to 300 m | 266 | 5,089 |
| more | 2,460 | 26,464 |

**Fix.** A site that is held to 200 m in one direction may convict, though it does not count towards `confirmed`. The test's four skies are alerted in 2 to 5 s again.
Sixty fresh `far-sites` worlds from seed 931000 had one false incident in 911 hours, a drift that was there before.

**A wrong first try.** Such a site can still be some kilometres out along its curve. One of 5 km convicted an aircraft that flew over its listing, in test_shared_errors.py. So it does not count within 20 km of the aircraft.

**What is left.** A site that no direction holds convicts nobody, and the verdict is `insufficient_coverage`. In the table, such sites were far out for 8% of their time. We have not shown that the two cases have the same bytes.

Test: `test_an_aircraft_that_enters_far_out_is_alerted_by_three_hearers` in tests/core/engine/test_unproven.py, of which the last case is expected to fail.
