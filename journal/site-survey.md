# Surveying every site from the traffic

## Problem

A listed site was believed, with a blanket doubt: the error of its decimals, or of its district. Only a site that no clock could live with was searched for, one at a time,
against neighbours that were just as wrong. With every site listed to two decimals, 82% of episodes were alerted in 5 s against 90%, and well-covered drags at 10 m/s
fell from 87% to 20% (seeds 0 and 1). On a chain, the search could [move the honest site](bugs/wrong-site-on-a-chain.md).

## Design

Up to 20 neighbours, with guests that hear the same aircraft from elsewhere, form a *party*. Its places, heights and clocks are fitted together with each claim's error,
leaving out any aircraft that the engine doubts. A fit is dropped if the aircraft share an offset, or if it contradicts over a tenth of the sites. The choices behind that:

- **Small parties, not one solve.** A party has at most 32 members and 166 unknowns, so a step is dense algebra of about 2 ms, and its covariance comes free. One sparse
  solve of 60,000 sites gives no covariance cheaply. It was not built.
- **Clocks are refitted for each 16 s and eliminated.** A clock whose site is far out has no line to start from. Only the sites' normal equations are kept between fits.
- **The aircraft's shared offset is an unknown.** It looks just like the opposite shift of every site. Only the listings tell them apart, as volunteers do not all make one mistake.
- **A proven place is final.** An estimate that goes on improving can be led anywhere, slowly enough. The price is that the median error stays at 15 m.

## What moved proven sites, and what stopped it

The first version is d7a8acd4. It met the targets for alerts, and failed four of the first 23 tests of attacks
(tests/core/learning/clocks/test_sites.py), in which no engine flags the spoofed aircraft. It also failed the old test of a moving receiver.

| attack | what happened | cure |
| --- | --- | --- |
| The western 30% of aircraft jump 0.3, 2 or 200 km. | The fit could not explain the western receivers, blamed them, and withdrew 1, 1 and 15 proofs of 30. | Claims alone refute no proven site. Its clock must be in trouble too, and the clocks' own check lets the aircraft be anywhere. A fit that contradicts many proven sites is dropped. |
| The whole sky turns and stretches, by 1.7 m/s at the edge. | 15 sites moved 200 to 350 m. A fresh fit was preferred, as 6 nats nearer to the listings. | We had assumed that a random shift takes sites further from their listings. In the plane it leaves the mean of log distance unchanged, so the sum is a fair coin, tossed at every visit. Each proven site now costs 1.5 nats. |
| A start amid a regional spoof of 1 km. | One site of 250, with spoofed aircraft on one side and honest ones on the other, was proven 290 m out. The search moved it back, the survey moved it out again, and it was barred as `MOVING`. | Its party held too few of those aircraft's hearers to see the spoof. The clocks have all of them, so they now screen each aircraft. A party also forgets a site that the search has moved. |
| A receiver drives at 21 m/s. | It was barred only after 120 s or more, since proven sites were exempt from the search, and each fit took its growing noise for the usual one. | The search runs for proven sites too, and shifts that sharpen nothing add up to a move. Of 50 such receivers half are barred in 52 s, and nine in ten in 82 s. With no survey it is 54 and 74 s. |
| Eight neighbours of 30 forge all their timestamps, as from sites that move together. | With that cure (34858bc6), the search followed them and moved honest sites: in 4 worlds of 8 when they crept at 4 m/s, and in the test's world when they stepped. | Forgers can mislead the search, and spoofers the fit, so it takes both. The search only disputes a proven site. Steps then moved none in 32 worlds. Creeping still moved one site in 2 worlds of 8, and it was back within 150 m at the end. |
| Every altitude is dragged at 5 m/s. | At 2.8 km the clocks turned noisy, and a proof was withdrawn. | Noise is no evidence while the fit lifts all the sites. A rise that all proven sites share is never taken. |

## Real timing: an honest covariance was too timid

On the real recording (27 aircraft, 33 well-listed receivers) the first version was far worse than no survey. Few fits have more than four aircraft, so it proved little,
and it published what the traffic alone could show: 50 to 150 m for the best sites, and 700 to 1,100 m for every height. It moved no site.

| `real_timing.py`, seeds 0 to 15 | drags in 5 s; 30 s (23) | 2 km jumps in 30 s (20) | honest messages clean to 1 km |
| --- | --- | --- | --- |
| no survey | 30; 87% | 95% | 49% |
| the traffic's covariance alone | 0; 57% | 85% | 22% |
| a listing that is borne out is credited | 22; 83% | 90% | 47% |

A listing is credited if the fit leaves it standing, it is not rounded, and at most a sixth of its party are suspect. Its neighbours are then taken to be right, and each direction in
which it agrees with them limits its error. A direction that nothing has tried keeps the fit's doubt. A listed height that stands is doubted by at most a quarter, as before.

Sites are no longer the limit there. Trusting the tried directions ten times more raised that 47% only to 50%, and was not kept.

## Sites that await their turn

We first deleted the blanket doubt outright, since small networks are surveyed within seconds. A large one is not. With the survey switched off, 15 worlds of three towns whose sites are
200 m out had 32 false incidents in 33 flight-hours. The search makes such sites agree with each other, and they end up quiet and wrong together. So an unsurveyed site is doubted by 300 m
if a quarter of its party's clocks are noisy or needed a search, and that party goes first. The same worlds then had none, and no site of an `everyday` world is so doubted.

## Cost

The first budget was 80 steps a second up to 8,000 receivers. At `peak` that took each calibrator from about 0.09 to 0.26 cores in its first minutes, so it is now 12 steps above 3,000 receivers.
In `learning.py peak`, observing and solving then take 102 ms a second while the survey is under way.
At `growth` the survey takes 40 ms a second. A calibrator's observing and solving took 285 and 313 ms a second with it, and 329 ms without (`learning.py growth 50`, single profiled runs on a busy
machine). That shows only that the difference is within their scatter.

## Result

Episodes alerted in 5 s; 30 s. Before is 0e08b5b4, and after is 7e1582d6.

| world | seeds | before | after |
| --- | --- | --- | --- |
| `everyday` | 1000 to 1002 | 93; 97% | 93; 97% |
| `rounded`, from a cold start | the same | 83; 95% | 93; 97% |
| `careless`, from a cold start | the same | 82; 95% | 94; 97% |
| each of the three, after 40 minutes of traffic | 1003 | | 93; 98% |
| `coast-14`, listed as in `careless` | 0 to 3, shortly before that commit | 62; 77% | 74; 91% |
| `coast-8`, the same | the same | 42; 65% | 57; 85% |
| real timing: 29 jumps of 2 km | 1000 to 1019 | 90; 93% | 90; 93% |
| real timing: 26 drags | the same | 58; 96% | **50**; 96% |
| real timing: 23 that enter 200 km out | the same | 74; 96% | **61**; 96% |

None had a false incident after, and `coast-14` had two before. On real timing, whose sites are right, five alerts of 78 came after 5 s that had come within it.
34858bc6, which adds only the survey, gives the same.

## What the survey really costs on real timing

Those five alerts were mostly chance: 26 drags cannot show a few points. So we judged 648 spoofed copies of the real flights, each under an address of its own, with the models of one honest run.
Each row has the same episodes. It flatters all rows a little, since the flight that is copied goes on teaching the clocks.

| alerted in 5 s; 30 s | 219 jumps of 2 km | 213 drags | 216 that enter 200 km out |
| --- | --- | --- | --- |
| with the survey | 93.6; 95.4% | 51.2; 84.5% | 65.3; 98.1% |
| with none | 93.6; 95.4% | 52.6; 83.6% | 67.1; 98.1% |
| with no doubt of any site's place | 93.6; 95.4% | 54.0; 85.4% | 69.0; 98.1% |
| with every site called proven | 93.6; 95.4% | 55.4; 88.3% | 65.3; 98.1% |
| with no clock's bias over 30 m | 97.7; 99.1% | 51.2; 87.8% | 68.5; 98.6% |

The survey costs under two points. The missed jumps were the fault of [clocks with two teachers](few-teachers.md#two-teachers-are-better-than-we-said). Real sites are good to 25 to 100 m but seldom proven, so the
judge excused them by 3 km. No row reaches 60% of drags in 5 s, so that is not the calibrator's to win.

## Rounded sites, measured again

After 40 minutes of traffic, on seed 1004 at 70a48bb8, `everyday`, `rounded` and `careless` each alert 94% of 321 episodes in 5 s, and 98% in 30 s. None had a false incident in its 224 hours, and 89.7% of honest messages were clean in each.

## Moving antennas were proven

An antenna that drives at 20 m/s was proven within 22 s of a cold start, kilometres from its listing. In eight thin worlds chosen for it, such antennas were in use as proven for 314 s, and there were 3 false incidents.

| a site over 1 km from its listing is not proven | seconds | false incidents |
| --- | --- | --- |
| in the fit that moves it, or within a minute of a search | 190 | 2 |
| until two fits agree within 50 m | 106 | 2 |
| **before six fits** | 0 | 0 |

Fits add up, so the second lags behind the antenna and agrees with the first.

## A misfit is no move

Every test of attacks used 30 receivers and 100 aircraft. tests/core/learning/clocks/upheavals.py draws the crowd, the attack and a restart at random, and showed that the promise did not hold. A proof ended when the clock was noisy and the fit
could not explain it, and then the search alone could move the site. We had thought those two independent. One spoof or forger causes both.
The opposite fault was there too: three antennas of twenty that moved together passed for a spoof, and stayed proven at their old places.

Now such sites are let loose in a second fit. A proof ends only if that explains the site at a place 200 m away, and leaves the others at peace. That replaced the rule for lifted heights, and the search's right to move a proven site that had lately moved.

| the second fit | result on the worlds that we tuned on |
| --- | --- |
| for any clock in trouble | A drag moved an edge site by 503 m. |
| only if the search disputes the site, or its line is lost | Among six receivers, an antenna that moved by 600 m stayed proven. Forgers still moved a site by 262 m. |
| **for any, with three witnesses unless it is disputed or lost, and none that has lately moved** | None of those |

| seeds 5000 to 5219 | 2335af33 | now |
| --- | --- | --- |
| of 99 spoofs, those that cost a site its proof; that moved one | 6; 3 | 0; 0 |
| of 79 forgeries | 8; 7 | [3; 3](bugs/forgers-unseat-a-neighbour.md) |
| 40 worlds with moved antennas: seconds in use as proven and 250 m out, the three worst | 56, 102, to the end | 37, 56, 102 |

Half of 40 driving antennas are barred in 51 s, as before. On seed 2001, `everyday`, `rounded` and `careless` each alert 97% of 317 episodes in 5 s and 99% in 30 s from a cold start, before and after, with no false incident.

## As of 0.6

This is from `benchmarks/figures.py`. `survey` has 400 sites listed to two decimals, a sixth of them 1 to 10 km out, and three quarters with a wrong height.
No site was outside the 99% ellipse of its covariance.

| after | proven | error of place: median; 95% | of height |
| --- | --- | --- | --- |
| 30 s | 74% | 16; 50 m | 77; 389 m |
| 10 minutes | 96% | 15; 42 m | 75; 310 m |

That is one world. Another, at 6063c00d, had 69 and 89% proven, and heights 153 and 126 m out at the median.

- An antenna that is moved by under 200 m keeps its proven place, and the difference passes for noise. A moving site is used until its second refit.
- A fresh fit that brings many proven sites twice as near to their listings undoes the survey, since it was made under a spoof.
- Without clocks, a swapped site is not recognised within about 300 km of the right one, nor a mirrored one within 1,500 km. It is then a misplaced site like any other.
