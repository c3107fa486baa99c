# A second kind of witness

## The problem

Plain jumps among many receivers were alerted in 0.7 s, and little else was quick. On seeds 0 and 1 of `everyday`, 73% of
the episodes that two receivers heard were alerted in 5 s. On coasts, 10, 32 and 58% of those heard by two, three and four
receivers were alerted in 30 s. The time went three ways. Arrival times joined a track's evidence only 2.3 s after
sending. A misfit then had to last 2.5 to 5 s, however gross. And it had to survive leaving out any receiver, which
leaves two receivers nothing to say.

The same worlds gave 55 false incidents in 447 hours, once they had lost fixes, glitches and inertial drift in them.

## The best that any test can do

`benchmarks/detection_limits.py` works from the simulator's truth. The *floor* is the first message that two receivers
hear once a one-second glitch has been outlasted. The *told* detector also needs the likelihood-ratio test on exact
clocks to pass. The told detector alerted 86% of `everyday` in 5 s and 98% in 30 s, and 69 and 87% on coasts. [Detection](../docs/detection.md#results) has ours.

| hearers | what arrival times can show | the best test |
| --- | --- | --- |
| 2 | One number: the error along their baseline. A bad clock gives the same number. | Whether it is steady, more than an echo, and on clocks that other aircraft confirmed *after* it began. |
| 3 | Two numbers, which some place always explains. | Whether every pair misfits. If one pair agrees with the claim, the third is as likely a liar as the only one who can see. |
| 4 | One number to spare | The same. One spare number is too easily zero by luck. |
| 5 or more | Two or more to spare | Whether all agree on another place. No clock needs vouching for. |

A claim's own sense needs no receiver's clock at all, so it can beat the told detector. It does so on freezes and jumps.

## What each change gains

Each row takes one thing out of the finished detector. `everyday` seed 0, and the three coasts on seeds 0 and 1.

| without | `everyday`: in 5 s | coasts: in 5 s | in 30 s | two hearers, in 30 s | median |
| --- | --- | --- | --- | --- | --- |
| **nothing** | 90.4% | 59.5% | 85.9% | 66% | 3.7 s |
| weighing open messages early | 82.4% | 54.9% | 85.6% | 66% | 4.4 s |
| a pair of vouched clocks | 90.4% | 58.2% | 80.5% | 48% | 3.8 s |
| impossible jumps | 88.5% | 45.6% | 80.0% | 57% | 5.8 s |
| dead stops | 89.4% | 56.9% | 84.9% | 65% | 4.0 s |

Spots and areas were not taken out by themselves.

## The statistics that we tried

**The honest hypothesis is a disc, not a bell.** The old test asked whether the offset was five sigmas from a 110 m
Gaussian, and over 620 m. The new one takes the least chi-square over a disc that holds 0 to 1.8 s of latency, 150 m, and
whatever the type code declares. Newton's method on the ridge parameter finds it in five steps. One test then serves
for lag and for 10 km of declared error.

We had blamed the Gaussian for the incident on an aircraft with 420 m of lag. With the disc it came again, at 440 m. The
cause was the other rule, which calls a misfit gross above 14 for each degree of freedom: fourteen good clocks see 150 m
that clearly. That rule now allows the whole least error.

**Weighing early, on a copy.** Adding messages to the window at 0.5 s would lose every slow feed's copies. So the window
still fills at 2.3 s, and a troubled track is copied and given its open messages too. One function does both. Only new
tracks, bent ones and those with a misfit pay for it.

**A pair of clocks** went wrong four times.

| version | failure | cure |
| --- | --- | --- |
| four wide misfits, and vouched since | 3 false in 574 coast hours. One receiver mistimed some of its frames, and a pair cannot drop one. | A wide gap counts only if it repeats a recent one, and one that fits takes it back. |
| at most three hearers | One forger and two honest receivers: a false incident. | No receiver may have backed the claim in 10 s. |
| any gap over 500 m and three sigmas | 2 false in 521 hours of outages. Each clock was vouched for, but we take it by different groups, 1 km apart. | A gap under 3 km must have grown from nothing, as a drag-off does. |
| any clock that is published | 4 false in 7,557 coast hours, all in one world. A site 4.2 km out passed for a clock with 400 m of noise, and its gap grew as aircraft moved. | With a clock rougher than 170 m, the gap must be 30 sigmas more. |

The first three cures took the two-hearer figure on the tuning seeds from 70 to 66% in 30 s.

**An impossible jump** says that one side is false, and not which. Four things that are no spoof looked like one:

| | false incidents | cure |
| --- | --- | --- |
| A backlog that no clock dates, and the live traffic after it | 7 in 346 hours of stalls | Both tracks must have come at a transponder's pace. |
| Several aircraft on one address | 3 in 291 hours with 80% twins | An address whose claims keep returning to a track is shared for ten minutes. |
| The end of a spoof that was never alerted, seen after a silence | 1 in 447 hours with no clocks | After 12 s of silence the hearers must favour the old place. |
| The jump back from a jump | 1 in 574 coast hours | The old track must not itself have begun with one. |

The end of an unseen spoof still opens an incident if there is no silence and no clock. We left that: the position did
jump, and without clocks nothing can say which side was wrong. We planned to demand that two receivers hear both sides,
and never built it, since the fingerprint's veto does that job.

**A dead stop.** We first convicted at 680 m with no clocks. That gave a false incident on real routes, whose positions
stand still for 10 s about once in two hours, and for 20 s twice in 386. So it takes two misfitting clocks, or 24 s. For an
hour the rule never fired at all: its first anchor was the Earth's centre, which is straight down. Arrival times alone
had a median of 2.7 s, which hid that. With the rule it is 0.1 s.

**Forgers.** Three of seven receivers are the majority of about half of the messages. Remembering who was overruled stopped
those who begin in mid flight. Those who forge from the first message still convicted within 2 s, before any message had an
honest majority. So a gross misfit now names its *backers*, the largest group that agrees with the claim. Any backer
means 5 s, and a majority of them means never.

**Altitude.** Only near receivers see height, so leaving one out loses most of it. Two estimates, with and without the
steepest, found 45% in 30 s. Taking an impossible step as the second witness gave 70%. The first version once read a mistimed
copy as 72 km of height, so the estimate is now bounded, and without a step it must last 12 s.

**The fingerprint, on entering.** We logged 413,000 honest tallies and about 1,700 spoofs of 200 km, in seven worlds and twelve coasts.

| a rival convicts at | worlds: alerted | coasts | honest tracks convicted |
| --- | --- | --- | --- |
| 7.5 nats without the worst site (as before) | 84-94% | 44% | 0 |
| 5 | 88-96% | 54% | 0 |
| 4 | 90-98% | 57% | 3 |
| 7.5; or 4, and 12 with every site | 90-98% | 57% | 0 |
| 7.5; or 2, and 12 with every site | 93-99% | 63% | 0 |
| 7.5; or 1, and 12 with every site | 96-100% | 64% | 0 |
| **7.5; or 2, and 11 plus 3 a tally, among three to six hearers** | 89-98% | 53% | 0 |

No honest tally with over 1 nat without its worst site had more than 7.1 with it, so we took 2 and 12 (56e7b22). That was
a mistake, and the sample had been too small to show it. Honest coasts gave 5 false incidents in 2,345 hours, each a slow
aircraft whose two hearers' quirks added up for minutes. Then came one with two hearers in a full world, and one with
ten. The last row is what remains. Two clocks that agree with the claim now also overrule the fingerprint, which would
have stopped those five. We had [turned this idea down](fingerprint-thresholds.md#suspect) once, and it is still the
weakest rule here: it gains about three points, and should go first if real traffic has false incidents.

**110 km out and clean.** We expected that remembering a track across 150 s of silence would cure the known case, and
it came again: 69 messages of one aircraft. Its jump lay in an undated backlog, among tracks too brief to compare, and
its margin was 4 to 5. A track that follows such a one now needs 6 nats more. Well-covered honest messages with no clocks
went from 99.2 to 98.9% on one seed. An aircraft that enters 110 km out still rests on odds.

**Invented aircraft** were clean because every rival is a place, and "nowhere" was not among them. A tally is no longer
clean if more receivers should have heard it than did. That took the invented messages that were clean from 0.18% to none,
and well-covered honest ones stayed at 99.2%.

**Velocity squitters** were not used. A spoofed receiver makes the velocity too, and the track gives the same within 2 s.

## What it cost

A jump now takes four messages and not two: a median of 1.7 s against 0.7 s. Three messages span up to 1.2 s, so
convicting on three when they span over a second would gain under 0.1 s, and would rest on exact times.

The first version added about 10% to the engine's time at peak. Timing a finely confirmed track at every fourth message
and not every third, and a fair one at every second, cost one point of `everyday` in 5 s and 20 m of median resolution.

## A lagging shard

Real machines under overload alerted 33 honest aircraft. A shard that lagged by 80 s and used the newest model gave 11
false incidents in 196 hours, since a clock's age limit was measured from the shard's own time. It now gives none in 393. But the
cluster already gave a lagging shard the model of its own time, so this was probably not the cause there. We guess at the
backlogs above, which were cured in the same half hour.
