# A spoof that is under way at the start gets sound sites set aside

**Open.** It is fixed where clocks or levels can tell, but not for sites that are few, or close together and without clocks. Found by an independent test of the [fix for one-sided traffic](spoof-unseats-sound-sites.md), which needs some honest flying first.

**How it showed.** Sixteen sound receivers stand around 51 N, 1 E, and their traffic is to the west. Five of 40 aircraft claim to be 400 km further west from the start, and 27 more
jump there within a minute. All 16 were set aside, and in three worlds 14, 13 and 11 of the 32 spoofs had an incident. On 4e097ac, which did not look for a
[dropped minus sign](dropped-minus-sign.md), all 32 had one. Around 33 N, 35 E the same sky has all 16 set aside as swapped, and no incident, on 4e097ac too.

**Cause.** Three claims that only a site's image could hear set it aside, unless it is settled. Close to its image, a site hears few aircraft that speak for it.

**First fix, since removed.** If the mirror image was within 280 km, a claim counted only if half of its hearers were listed well within reach of it. One wrong site has such neighbours, and a spoof has none.
The price is paid by a list in which every site is wrong. False incidents are among 70 honest aircraft, on three seeds, with all of 20 sites around 52 N, 3 W lacking their sign.

| the other hearers must bear out | spoofs alerted, of 32 | false incidents |
| --- | --- | --- |
| (4e097ac, which names no mirror image) | 32 | 65, 50, 51 |
| nothing | 11 to 14 | 0, 0, 0 |
| any mirror image, by being in reach at all | 32, but 10 sites set aside at the edge of reach | not run |
| any mirror image, within three quarters of reach | 32 | 47, 30, 38 |
| any image within 350 km, swapped ones too | 32, also around 33 N, 35 E | 25, 6, 19; and two tests of swapped lists failed |
| **a mirror image within 280 km** | 32, on four seeds | 19, 1, 9 |

With 6 of the 20 wrong, six worlds had no false incident. An independent test then showed that [a few wrong neighbours](few-near-images-convict.md) do convict, about as often as on 4e097ac.

That test also moved the sky past the limit. At 51 N and 2.6 or 3 E, and around Paris, no spoof of 32 was alerted, where 4e097ac alerts all at 2.6 E. At 2 and 4 E all were, but 8 and 14
sites were set aside. From 5 E on, all was well. A limit in kilometres only moves the trade: by reach alone, a list that is wholly wrong looks just like this spoof.

**Fix.** Arrival times decide, in `radios/trials.py`. Two counters differ by a line plus the difference of the ranges, so most aircraft agree on the line only from the right
sites. Each site is tried at both places against six neighbours, and each aircraft counts once. Reach no longer speaks for a mirror image within 1,500 km. It still
sets other sites aside at once, and a trial can overrule it if the image is within 1,500 km. After a restart the trials run again, and a site that was saved as trusted is settled against reach.

Forty aircraft and 16 sites, for 100 s. Each figure is the spoofs alerted in one world. The last column is on other seeds.

| sites; spoof | spoofed | 4e097ac | before | now |
| --- | --- | --- | --- | --- |
| 51 N, 2.6 E; 400 km west | 32 | 32, 32 | 0, 32 | 32, 32, 32 |
| the same, without clocks | 32 | 32, 32 | 0, 29 | 32, 32, 32 |
| the same, all from the start | 40 | 40, 40 | 0, 0 | 40, 40, 40 |
| 51 N, 10 E; 1,400 km west from the start | 36 | 36, 36 | 0, 0 | 36, 36, 36 |
| 2 N, 30 E; 450 km south | 32 | 32, 32 | 0, 32 | 32, 32, 32 |
| 33 N, 35 E; towards the swapped sites | 32 | 0, 0 | 0, 0 | 32, 32, 32 |

**Wrong guesses.** Asking only that the image fit better than the listed site set up to 8 of 16 sound sites aside. For a pair that stands north and south, a mirror is just a shift.
So the image must also beat a spoof by that shift. Judging a clock by two messages of each aircraft let 5 µs of noise clear a swapped list, and all 70 honest aircraft were convicted. It now
takes three. Calling the claims false at once did much the same when a third were spoofed, so that waits 6 s.

**What that left.** Reach decided where arrival times could not.

| sites; spoof | spoofed | then | 4e097ac |
| --- | --- | --- | --- |
| towards the swapped sites, without clocks | 32 | 0, 0, 0 | 0, 0 |
| the same with clocks, from the start, and all sites within 30 km | 36 | 0, 19, 26 | not run |
| the same, with four sites and six aircraft | 5 | 5, 0, 0 | not run |
| all aircraft, by just the shift that a swap makes | 40 | 39, 40, 38 | not run |

We had said that no detector could tell these from a list that is wholly swapped. That holds only for a spoof that reflects each aircraft as the slip does the sites. Sound sites at 15 E, whose traffic all claims its image at 15 W,
give the same receptions as sites at 15 W that lack their sign, under honest traffic, with clocks or without. That is a limit.

The spoofs in the table are shifts. The last two sections take them up.
Both kinds give the safe answer, which tests hold: no false claim is clean, and the sites are named.

**Far images.** At 51 N, 15 E, with all 40 aircraft 2,100 km west from the start, none was alerted. 4e097ac alerted all, and convicted every aircraft if the sign really was missing. Trials first cleared far images too, and alerted it. But an independent test showed
that this also cleared sites that were both slipped and a little misplaced, and a swapped list near Greenwich, which has two images. They convicted every aircraft, and the `swapped` benchmark had
158 false incidents. Those lists are far likelier than that spoof, so a far image now stands, and the benchmark has none. So does one of two near images, as around 5.6 N, 0.2 W.

We also let a trial clear a far image if a spoof by exactly that shift fitted. It alerted the spoof of 2,100 km in two worlds of three, with 9 sites still set aside, and one of 2,000 km
in none. That cured one spoof and not the kind.

A trial now searches for the shift, within 360 km of the image. A mirror reverses each pair's baseline and a shift does not, so the search fits a spoof and not a slipped list.
We tried spoofs of 2,000, 2,100 and 3,300 km west and 2,200 km south, on three seeds each. Each row has all 40 alerted in all twelve worlds.

| a far image is cleared | sites of 192 still set aside after 80 s |
| --- | --- |
| by a shift, if half of the pairs do not fit the image | 71 |
| if any two or so do not | 16 |
| or if a third of its peers have been so cleared, whose messages it could not hear at its image | 0 |

In 36 worlds of slipped lists, misplaced by 0.5 to 10 km and some on a north-south line, it cleared no site and there was no incident.

**Sites that stand close together.** Their misfit never reached the 3 km that a trial asks for. A trial that has no finding after 6 s now searches for a shift too, and takes one that fits four times better than
either site. In 72 worlds of slipped lists, misplaced by up to 3 km, as many sites were named as before, and there was no incident.

**Without clocks,** `radios/loudness.py` asks the levels. With each message's power and each receiver's gain taken out, it fits what is left to the ranges from the listed sites and from their images, under the best shift for each.
The danger is to clear a list that really is slipped, which convicts every aircraft. So each form was tried on such lists, with shaded antennas and lasting losses.

| form | slipped lists cleared |
| --- | --- |
| Each receiver's gain in fit, against their scatter | None of 60, but few spoofs either: near receivers gain far more than others, which caps the score near 3. |
| The gain against each receiver's own errors, over 3 | None of the first 60, and we nearly stopped there. **17 of the next 200.** |
| Every image in reach, and errors no smaller than an aircraft's repeats make them | None. The highest score was 2.3. |
| **The images may shift the claims too, and the bar is 2.5** | None. The highest was 1.4, and 1.9 in 312 fresh worlds. |

A receiver gets twelve hearings, or a slipped list would be cleared by chance within days. In one world 14 sites were cleared and stayed `MISPLACED`: while they were set aside, the two that could reach the claims had outvoted them.
A slipped site is no longer charged with that.

Worlds of six, on fresh seeds, in which every spoof was alerted. Before is 2335af33.

| sites; spoof | before | now |
| --- | --- | --- |
| towards the swapped sites, with clocks, from the start, and all sites within 30 km | 2 | 6 |
| without clocks, within 80 km | 0 | 6 |
| the same, from the start | 0 | 6 |
| the same, within 240 km | 0 | 5, and the sixth is the world above |
| without clocks, within 80 km, 2,100 km west | 0 | 5 |
| **open:** without clocks, within 30 km | 0 | 0 |
| **open:** four sites with clocks, and six aircraft | 5 | 5 |

One world of the first row now has an unconfirmed false incident, from the fingerprint, on the recording's last message.
In the open rows the evidence exists, and is too weak to tell from a slipped list's. They give the safe answer. Who heard was not tried.

**Hearings that add up.** Neighbours' hearings now share their last 1,500 messages, and each aircraft's levels are averaged, so that fading falls out. The bar is the same.

| worlds of 32 in which every spoof was alerted, without clocks | before | now |
| --- | --- | --- |
| within 80 km, 2,100 km west | 26 | 30 |
| within 80 km, towards the swapped sites | 31 | 32 |
| **open:** within 30 km | 8 | 9 |

None of 540 slipped lists was cleared. The highest score was 2.0, against 2.2 before.

**Cost of another fix.** [Reach now names a near mirror image](thin-traffic-hides-lost-sign.md) where there are no counters. So a spoof of every aircraft towards one, from the start, waits for a hearing too.

Tests: tests/core/learning/radios/test_trials.py. One case of `test_nor_does_it_without_clocks` is expected to fail.
