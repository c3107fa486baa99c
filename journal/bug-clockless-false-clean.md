# Without clocks, a few messages 100 km out are clean

Open. Known from a second simulator. It is rare where fading passes, and about 1 in 200 messages just over 100 km out where it lasts.

## Earlier changes

A wrong cell gives a slight lead that lasts, so clean came to take 1.5 nats for each minute of evidence. A receiver learns only while it hears aircraft in three
places 40 km apart, and receivers that have learned nothing call nothing clean. That took the script's worlds from 1,439 to 458 of 632,000.

## Three causes were left

We recorded every tally of about 270 worlds of both simulators, fitted it at 124 places, and replayed rules.

**The bar was on the ring's mean, and gave way in poor networks.** The learned margin falls until nearly all honest traffic passes. Almost every false clean
had only just passed it. Now the claim must lead *every* far rival, by a bar that nothing lowers.

| rule, with the mirror image below | aircraft ever clean 100 km out; seconds | well-covered honest clean: ours, trained; the script's; a coast |
| --- | --- | --- |
| as it was | 127; 17,015, of which 92 were mirrored | 98.4; 95.1; 77.1% |
| 2.5 times the root of the minutes | 13; 539 | 98.3; 88.7; 68.9% |
| **1, plus 1.75 a minute** | 5; 159 | 98.2; 83.8; 59.0% |
| 4 times the root | 2; 61 | 98.1; 79.3; 56.9% |

We hoped for a better statistic, and found none. Gradient-boosted trees on about 100 features did no better than this one. Nor did denser rings, other memories, a lighter first
tally or less weight for silence, beyond noise. Letting a track that had once passed stay clean on the old bar won back only a point, since an aircraft that is poorly placed
stays so. Barring the spoofed from teaching, which needs the truth, took 16 aircraft to 7.

**The mirror image was no rival.** Along a coast, 92 of 288 aircraft that claimed their own image were clean. The image across the hearers' best line is now one.

**A fast drag-off outran the sums.** The last 45 s had only to beat the ring's mean. Asking a lead over every rival of 1, 1.5 and **2** nats left 6, 5 and 1 of 13 aircraft that were clean
within a tally of 100 km. This bar was chosen on the drag rows below.

## Result

On other seeds, with most spoofs 101 to 112 km out from their first message. The shares are of well-covered honest messages after the first minute.

| worlds | clean 100 km out: before; after | of | honest clean: before; after |
| --- | --- | --- | --- |
| ours, 80 receivers, trained | 0; 0 | 202,000 | 98.2; 97.2% |
| the same, untrained | 77; 0 | 202,000 | 97.7; 94.7% |
| 7.5 dB of fading | 40; 78, of one aircraft | 202,000 | 97.7; 94.5% |
| reliable receivers | 0; 0 | 203,000 | 95.5; 90.2% |
| a coast | 0; 0 | 165,000 | 80.7; 53.6% |
| a coast, with drags of 200 to 400 m/s | 660; 0 | 257,000 | 87.8; 71.8% |
| the other simulator, 30 receivers, untrained | 0; 0 | 343,000 | 97.3; 87.9% |
| long ranges and high sites, a third spoofed | 421; 0 | 345,000 | 94.0; 79.5% |
| the same, a tenth spoofed | 476; 0 | 97,000 | 97.4; 88.3% |
| receivers near one line | 384; 0 | 353,000 | 51.2; 21.9% |
| the same, with mirror images | 32,097; 0 | 172,000 | 62.8; 26.9% |

So the price is high [where receivers are few or in a line](bug-clockless-coast-seldom-clean.md), and at a cold start. In one test's world with a fifth of its receivers
faulty, 77% were clean from 40 to 120 s, against 91%, and 95% after that. That test now checks the later span, and the earlier one is expected to fail. Nothing is promised of the share that is clean, and nothing 100 km out
may be, so we kept the bar. Alerts fell by a point at most.

With 400 receivers (`no-clocks`, seed 3100) the share went from 99.2 to 98.5%. That run had one false incident in 223 hours, where it had none: a first tally reached 8.8 against a bar
of 8.1, on a rival that is not new. The strongest honest first tallies of four runs were 7.6, 5.8 and 5.6 before, and 8.8, 6.9 and 5.2 after. We take it for the same tail, but did not show it.

Four `no-clocks-honest` worlds (seeds 3200 to 3203) then had two in 1,482 hours, both low and thinly heard. One was ours: the mirror image could convict, and among three or four
hearers it is a strong rival. It now only withholds `clean`, and that seed has none. The other, at 136 s of seed 3202, remains with that change, and comes 12 s later without the weakest
power instead. It was [traced later](bug-clockless-rare-false-incidents.md).

The two kinds of tally overlap, so no bar short of never saying clean removes the rest. A drag-off among 14 receivers still reached 101 and 103 km in two of nine worlds, where it had reached 137.

## Fading that lasts, and cells that one aircraft taught

Both simulators' fading passes in a minute or two. We added a loss to each link that never changes, of 2 or 4 dB, and 0.7% of the messages 106 km out
were clean again. Most came after two minutes. With no cell learned at all, 1 aircraft was clean where 22 had been, so an aircraft teaches the cells that then clear it.
Nearly all were in networks whose learned margin was at its least.

We split each tally's lead into levels, counts of hearers and silence, and replayed weights on about 220 worlds. Silence misled most, and levels least. So the lead over every rival now counts
hearing and silence in full only where the network has margin to spare, and at about a half and a quarter where it has none. The bar fell to match. A bearing's level is also learned three times more slowly.
The learned margin gives up 1.5% of flying and not 2.5%, since a warm start had lost a point.

| tried | result |
| --- | --- |
| A probation of 120 s, or a margin of 3 to teach | About the same clean share for as many false ones. |
| More weight for levels where their scatter is small | 2 points better, but only since the quiet worlds were those whose fading passes. Not taken. |
| For drag-offs: the last tally alone, a falling lead, or a stricter 50 km ring | At most 2 of 7 aircraft, at a cost in clean share. |
| A resolution that grows with the claim's motion | Not built. Above 100 km there is no `clean`, so it would be one more bar, and it helps no claim that is out from the start. |

On seeds that were not tuned to, from no model:

| worlds | messages clean 100 km out: before; after | aircraft | of | honest clean: before; after |
| --- | --- | --- | --- | --- |
| ours, 50 receivers | 0; 0 | | 130,000 | 92.8; 93.2% |
| ours, a coast | 0; 0 | | 184,000 | 46.6; 46.1% |
| 6 to 11 receivers | 0; 0 | | 72,000 | 41.8; 50.8% |
| drag-offs among 14 | 0; 0 | | 91,000 | 74.1; 80.3% |
| a strip, with mirror images | 0; 0 | | 143,000 | 60.0; 73.7% |
| the same, with 2 dB that lasts | 1,330; 1,263 | 6; 5 | 118,000 | 61.5; 68.7% |
| the same, with 4 dB | 593; 214 | 3; 1 | 71,000 | 25.3; 25.6% |
| high sites, with 4 dB | 1,162; 493 | 7; 5 | 209,000 | 40.7; 35.5% |

Where no receiver reports a level, the clean share fell from 68 to 57% in our worlds, from 45 to 26% in the other simulator, and from 4 to 1% on a coast. The false cleans there went from 305 to none.

Most of those left on a strip claim their own mirror image, up to 285 km away. A lasting loss can make a false claim fit better than the truth, and no bar on such evidence is certain.

Script: tests/finds/verdicts/clockless-false-clean.py. Its first two scenes now have none of 146,457 clean, and the third has the lasting loss. Two tests fail without the mirror image. Tests of what was mended: tests/core/engine/fingerprint/test_evidence.py, tests/core/engine/test_far_places.py,
tests/core/learning/cells/test_company.py.
