# A spoof that is under way at the start gets sound sites set aside

Open 2 to 4 degrees from Greenwich, and where latitude and longitude are alike. Found by an independent test of the [fix for one-sided traffic](bug-spoof-unseats-sound-sites.md), which needs some honest flying first.

**How it showed.** Sixteen sound receivers stand around 51 N, 1 E, and their traffic is to the west. Five of 40 aircraft claim to be 400 km further west from the start, and 27 more
jump there within a minute. All 16 were set aside, and in three worlds 14, 13 and 11 of the 32 spoofs had an incident. On 4e097ac, which did not look for a
[dropped minus sign](bug-dropped-minus-sign.md), all 32 had one. Around 33 N, 35 E the same sky has all 16 set aside as swapped, and no incident, on 4e097ac too.

**Cause.** Three claims that only a site's image could hear set it aside, unless it is settled. Close to its image, a site hears few aircraft that speak for it.

**Fix.** If the mirror image is within 280 km, a claim counts only if half of its hearers are listed well within reach of it. One wrong site has such neighbours, and a spoof has none.
The price is paid by a list in which every site is wrong. False incidents are among 70 honest aircraft, on three seeds, with all of 20 sites around 52 N, 3 W lacking their sign.

| the other hearers must bear out | spoofs alerted, of 32 | false incidents |
| --- | --- | --- |
| (4e097ac, which names no mirror image) | 32 | 65, 50, 51 |
| nothing | 11 to 14 | 0, 0, 0 |
| any mirror image, by being in reach at all | 32, but 10 sites set aside at the edge of reach | not run |
| any mirror image, within three quarters of reach | 32 | 47, 30, 38 |
| any image within 350 km, swapped ones too | 32, also around 33 N, 35 E | 25, 6, 19; and two tests of swapped lists failed |
| **a mirror image within 280 km** | 32, on four seeds | 19, 1, 9 |

With 6 of the 20 wrong, six worlds had no false incident. An independent test then showed that [a few wrong neighbours](bug-few-near-images-convict.md) do convict, about as often as on 4e097ac.
We kept the fix because a right list must work, and a spoofer could otherwise blind it.

**Open.** That test also moved the sky past the limit. At 51 N and 2.6 or 3 E, and around Paris, no spoof of 32 was alerted, where 4e097ac alerts all at 2.6 E. At 2 and 4 E all were, but 8 and 14
sites were set aside. From 5 E on, all was well. A limit in kilometres only moves the trade: by reach alone, a list that is wholly wrong looks just like this spoof. Arrival times could tell them apart, by fitting the clocks to both lists. That is untried.

Test: `test_a_spoof_that_is_under_way_at_the_start_unseats_no_site` in tests/core/learning/radios/test_identity.py, whose swapped case is expected to fail.
