# Clocks and sites that nothing has borne out

## The problem

Two wrong answers had one cause: a clock or a site stated less doubt than it had. Dragged aircraft were [`clean` beyond their resolution](bugs/cold-drag-is-clean.md), and [a site that was listed far out](bugs/far-site-convicts.md) convicted honest ones.

We did not bisect. For each wrong verdict we printed every hearer's true errors of clock and site beside what it stated. That showed the causes in minutes, and one of them was not in the clocks at all.

## The survey followed the drag

We had guessed that the clocks' hidden offset was stated a tenth too small. But seven of the nine regional drags that we traced were cured by mending the survey of *sites* alone.
In seed 700097, nine neighbours, most of them listed to within 60 m, were moved to about 450 m west of their true places within 40 s, and called proven to about 40 m. A proven place is final, and is saved with the model, so that error would have outlasted the attack.

A fit has one offset for all its aircraft. A party's guests stand outside the attack and hear honest ones, so the offset came out near zero, and the sites inside took it up. The prior on listings then learned that these volunteers were careless.
Only the listings are independent of the aircraft, so the test must be theirs.

| option | why not, or result |
| --- | --- |
| Drop the fit if the hosts' median move is large. | The hosts can straddle the attack's edge. Not built. |
| Drop the fit if any neighbours move alike. | Listings do not change, so one coincidence would bar a party of 32 for good. Not built. |
| Adopt the places, and add the common move to their doubt. | It publishes places that are probably wrong, in place of listings that are probably right. Not built. |
| **Leave those neighbours as they are listed, and forget what the fit said of them.** | It alone cured seeds 126, 148, 174, 190, 190130, 700071 and 700097. |

Each member's move is tried on its nearest neighbours, one more at a time, with the likelihood and the 6 nats that `suits_listings_better` already used. So nothing was fitted to these seeds.
A site at the very edge of an attack can still be proven out of place: 177 m, in seed 5 of the test. So can a run of sites that the drag has moved by about 100 m, and the two or three sites that an attack covers on a very sparse coast.

## The clocks followed it too

Seeds 190016 and 90 were left, with sites that were nearly right. Each row adds to those above it, and counts the messages that were `clean` beyond their resolution.

| | 190016 | 90 |
| --- | --- | --- |
| 24ade7bd | 81 | 37 |
| the survey's cure | 152 | 37 |
| The offset that the clocks show is added to the one that they could have been taught. | 37 | 2 |
| That one is taken in the direction that the hearers see worst. | 42 | 0 |
| A misfit of the teachers counts as an offset from 150 m, and not from 250 m. | 0 | 0 |

The last row was a plain hole. Those clocks misfitted their teachers by 240 m, and stated the offset that a misfit of 150 m would hide: 640 m, where their own figures gave 960 m. Honest clocks misfit by 114 m at the median, and by 172 m at the 90th percentile.

The fourth row was needed for neither seed, once the last was in. It took their worst errors from 0.92 and 0.88 of the resolution to 0.83 and 0.75, and seed 720277 from 18 such messages to 3.

We first let that worst direction raise the bar for a conviction too. That cured seed 720277, but it lost many alerts, and a dragged aircraft that is not convicted goes on teaching. These are 31 coasts with a regional drag, from seed 720000.

| the worst direction bounds | alerted in 5 s; 30 s | aircraft `clean` beyond their resolution, of 1,870 |
| --- | --- | --- |
| (24ade7bd) | 3.7; 29.3% | 36 |
| both | 3.6; 22.5% | 0 |
| **only a `clean`** | 3.6; 26.8% | 2 |

Over 64 such coasts, bounding both also had no fewer false incidents. So a conviction still allows for the usual direction only, beside its own margins.

## Sites that are far out

Our simulator already had such sites, at one in 200, and seed 700036 of `cold-drags` had five false incidents from one. They were rare because a busy sky soon shows the error. `far-sites` has coasts with about half of that traffic, lists 2 to 20% of the sites 30 to 100 km out, and starts half of its worlds from a model that was saved half an hour before.

At 24ade7bd, 100 such worlds had 12 false incidents in 1,577 hours. Eight were misfits of 3 to 90 km.

We first refused only the cases that need every one of their receivers. That left some in seed 7, where two of three hearers were far out, so that the case held without any one. Now the known sites must show the misfit by themselves, unless four or more ranges meet.
We had feared that this would lose the spoofs that enter thin coasts. It lost none in these worlds, where a receiver that hears enough traffic to have a clock soon has a known site. An independent test then showed that [it does in thinner ones](bugs/thin-start-spoof-unalerted.md).

## Result, and what it cost

Each cell is 24ade7bd; now. The resolution is the median of well-covered honest messages.

| worlds | spoofed aircraft `clean` beyond their resolution | worlds with over 1 in 20 | false incidents | alerted in 5 s, % | in 30 s, % | honest messages `clean`, % | resolution, km |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all 162 coasts of `cold-drags` seeds 700000 to 700299 | 11; 1 of 10,102 | 0; 0 | 6; 1 in 1,831 hours | 8.6; 8.4 | 34.6; **32.5** | 42.3; 42.2 | 1.46; 1.51 |
| the first 17 of their 138 inland worlds | 0; 0 of 2,307 | 0; 0 | 0; 0 in 332 | 35.1; 35.0 | 78.1; 80.6 | 81.3; 81.2 | 0.58; **0.64** |
| 82 coasts with a regional drag, from seed 720000 | 36; 3 of 4,897 | 2; **1** | 2; **4** in 880 | 3.6; 3.5 | 29.1; **27.5** | 40.1; 39.6 | 1.59; 1.67 |
| 56 `far-sites`, of seeds 0 to 99 | 0; 0 of 599 | 0; 0 | 12; 2 in 861 | 58.2; 58.4 | 73.9; 73.9 | 34.1; 34.0 | 1.06; 1.10 |

- These seeds are not wholly fresh. We traced six of the first row's and 720277, and chose between two designs on the first and third rows. The last row has tuning seeds, among them every one of the 100 that had a false incident.
- The two that are left in the last row were there before: a drift of 700 m, and a conviction by the fingerprint, which does not use this rule.
- Three of the third row's four are of one world, where [dragged teachers convict](bugs/dragged-teacher-convicts.md).
- `everyday`, `thin-coasts` and real timing were not measured again. The source grew by about 65 lines, of which 25 are the simulator's.

What was left needed a doubt of each *link* between clocks. A clock states what its own teachers could hide, but [the gap between two groups](gaps-between-sites.md) is taught only by the few aircraft that both hear.
