# Making each clock's stated doubt true

## The problem

Our own worlds gave 1 false incident in 8,420 hours. An independent simulator gave 6 in 3,070, and real timing gave a confirmed one.
We guessed that clocks commonly understate their error, and that the engine's constants make up for it.

So the simulator got [four hardships](../src/skywatch/testbed/simulator/hardships.py): slips, warming, echoes and poor sites, at rates that each world draws for itself.
`benchmarks/unkind.py` runs five families of such worlds. It also times one message of each aircraft with no noise, every 5 s, and compares each pair of its hearers' clocks with what the two state.
False incidents showed at once: 11 in six thin coasts, of about 100 hours each.

## The guess was mostly wrong

Ordinary doubts were already wide enough. Nine pairs in ten were within 0.7 to 0.9 sigmas, where a true sigma would give 1.6. What was beyond three sigmas had five separate causes.

| cause | seen | cure |
| --- | --- | --- |
| A step since the clock was last vouched for | 1.4% of pairs on coasts, of 1.6% in all | None can exist for the 2 s that it takes to see one. A clock that slips often now coasts for less long. |
| An echo | 9 of the first 13 false incidents had true clocks, and one receiver whose echo was setting in. In 3 more, a clock or site had taken an echo up. | [Bearings](#echoes) |
| A coasting line that nobody checked | A clock was published 260 km out for five minutes, though it was well heard. Its new lines were never vouched for, so the old one stood. | A new line disproves an old one. |
| A calibrator that is behind | Clocks were 800 m out, and stated about 130. | [Pace](#a-calibrator-that-is-behind) |
| A dragged teacher at a cold start | Groups were 1.4 to 2.8 km apart, and stated about 100 m. | [Partly](#young-lines) |

## Echoes

No sigma can describe an echo. One of 400 m on the third of receivers that have any would blind them to every drag. And to allow every range 900 m would cost kind worlds their alerts too.
But an echo belongs to a bearing, and stays there. So copies are counted by sector, and a clock is published with the sectors that are known to be direct. The engine allows for an echo only in the others.

A sector is direct once it and both of its neighbours have agreed, since an edge may lie anywhere. Where under 0.5% of the tested sectors echo, every sector of a blameless receiver is.

The table counts pairs in 10,000 whose error, with its echoes, is over 400 m and four sigmas. It replays the samples of tuning seeds into the calibrator alone.

| worlds | all pairs | those that are both direct | the share that is |
| --- | --- | --- | --- |
| cheap clocks | 150 | 0.8 | 76% |
| thin coasts | 232 | 1.2 | 62% |
| the edges of an attack | 256 | 0.4 | 78% |
| cold starts, their first three minutes | 123 | 0.1 | 32% |
| with no hardship | 0 to 0.5 | 0 to 0.5 | 99% |

Most of the remainder are counters that had just restarted, which the engine sees by itself. A known echo also no longer teaches its clock.
The counts are not handed over, so a calibrator that takes over calls nothing direct for its first half minute or so. The survey of sites does not use them yet.

## Slips

A step may be of any size, so no growing sigma covers it. Each clock now states how often it is expected to slip: its own count, drawn towards the network's. It is withdrawn once the chance that it has is a tenth.
At the usual 0.4 an hour that changes nothing. At 8 an hour it ends coasting after 45 s.

## A calibrator that is behind

The live calibrator studied the last 8 s that had waited, and dropped the rest. At twice its capacity it therefore published every 16 s, and its clocks were 18 s old at the median.
A restless crystal was corrected too seldom to be found restless, and so stated the least wander. And since shares were set by the wall clock, each second that it dropped made it ask for more samples.

We replayed 100 s of 4,000 receivers with 24 copies a message, and no hardship. The cost is the calibrator's seconds for each second of samples. A pair is harmful if it is over 400 m and four sigmas out, with no step to blame.

| it studies | cost | pairs timed; to 300 m | median age | harmful, in a million |
| --- | --- | --- | --- | --- |
| everything | 0.3 | 99; 93% | 2 s | 0 |
| the last 8 s, as before | 2 | 95; 80% | 18 s | 414 |
| | 3.5 | 30; 0% | 63 s | 0 |
| the last second | 2 | 99; 87% | 5 s | 0 |
| | 3.5 | no clock, ever | | |
| half or a quarter of the aircraft | 2 | 99; 85% | 5 s | 15, up to 60 km |
| | 3.5 | 93; 63% | 8 s | 106, up to 60 km |
| **every third second, after a round that overran** | 2 | 99; 86% | 5 s | 0 |
| | 2.7 | 98; 82% | 6 s | 0 |
| | 3.5 | 79; 60% | 11 s | 73 |
| | 5 | 64; 37% | 20 s | 617 |

The last second alone looked best, until its gaps passed for silences, which a young calibrator does not bridge. That is the [cold start that never ended](learning-cost.md#a-cold-start-that-never-ended) again.
The last four rows also have shares that go by the time sampled. Raising a clock's wander by the length of its step, and not once a round, then took the last row from 617 to 352. A young clock now also states the wander of a restless one; we did not measure that by itself.
It was raised from 8 to 10 m²/s³ when a starved calibrator's test had one pair of 180,000 at 4.01 sigmas. That test has little room either way: it states 300 m for 40.2% of its pairs, where 40 are required.

With the engine, six fresh `slow-calibrator` worlds went from d751e578's 74% of spoofs alerted in 5 s to 88%, from 88% of honest messages clean to 96%, and from one false incident in 246 hours to none.
Pairs beyond three sigmas fell from 6.0 to 1.2%. The engine had changed too.

What had doubled the calibrator's cost was the radios' zeros. At a fifth of `growth` they took 86 of its 233 ms a second, and clocks and sites 102.

## Young lines

`real_timing.py --cold 40 320` starts during a drag, in the five minutes of the real recording where few aircraft join north to south. d751e578 had a false incident in 10 of 300 such starts.
Counting an aircraft as a teacher only if three quarters of its pegs agree (ebbbea99) left 4. Those were of two kinds.

- The new lines' offsets were wrong from the first, and then *two* honest aircraft misfitted them alike.
- Only two aircraft joined the groups. The link followed the dragged one, and the honest one seemed to drift.

| seeds 2165 to 2275, which hold every failure | starts with a false incident | drags alerted, of 111 |
| --- | --- | --- |
| neither | 4 | 57 |
| While another aircraft misfits a young line, a tie needs two aircraft (6b708470 has it). | 3 | 42 |
| That, and a young line is doubted by twice what two aircraft misfit | 2 | 41 |
| The doubt alone (c9a339b1 has it) | 3 | 57 |

On 300 fresh starts, with the engine's allowance for echoes, 3 had a false incident, all unconfirmed, and 49% of the drags were alerted.

**The doubt was taken out again.** It cured one start in 111, which chance could give. Where many aircraft are dragged, as in test_far_places.py, they misfit sound young lines too: 8 of 16 drags were alerted by 800 m, against 11 without it. The 300 starts above were run with it.

We first asked two aircraft for every tie. With the doubt, that left 1 of 300. But it alerted 44% of the drags in place of 61%, and a starved calibrator stated 300 m for 31% of its pairs, where 40 are required.
One against one is a draw, and to be silent in it loses the dragged aircraft as often as it spares the honest one. The incident that results is unconfirmed, and [the bug stays open](bugs/dragged-teacher-convicts.md).

Doubting a line by its teachers' mean misfit cured only one start of three, since that mean is made to ignore a few spoofed aircraft.

## Young neighbours that share a rate

When first surveys became quicker, the starved calibrator's test had one pair 617 m out at 4.5 sigmas. Against the truth, two groups of young clocks had parted at 20 m/s for 30 s, taught by two aircraft. Meanwhile one's stated bias *fell*, from 208 to 68 m.
The doubt for two teachers starts again whenever other clocks place one of them, and here those had the same wrong rate.

| five starved worlds, 1.1 million pairs | over 300 m and three sigmas |
| --- | --- |
| before | 11 |
| a clock's wander, or twice that, for as long as nothing has placed its two aircraft | 9; 10 |
| **a young clock's wander since a third aircraft vouched, up to 200 m** | 4 |

Ten fresh coasts alerted 359 of 830 attacks in 5 s either way, with the same clean share.

## Where it stands

At e6e97c64's calibrator, seeds 3000 to 3005 had 3 false incidents in 737 hours of thin coasts, none in 806 of cheap clocks, 1 in 537 at the edges of an attack, and none in 66 of cold starts. All were unconfirmed.
That is far too few hours to show 2 in 4,000, and the coasts were clearly over it. Two of theirs had true clocks and an echo that was published as possible. In the third, one of two hearers had slipped 3 s before.

In the order of [the table below](#stated-doubts), those seeds had 0.8, 1.1, 1.0, 0.8 and 1.1% of pairs beyond three sigmas, and 0.18, 0.02, 0.04, 0.02 and 0.01% with no step to blame. That table is of other, fewer worlds.

A slipped clock that only one aircraft accuses stays published until it lapses: one was 39 km out for 29 s. We left that, since a spoofed aircraft that is the only traffic accuses its hearers in just the same way.

Tests: test_bearings.py, test_misleading.py and test_start.py in tests/core/learning/clocks, and tests/live/scoring/test_calibrator.py.

## Stated doubts

`python -m benchmarks.unkind --seed 9700 --worlds 3` simulates receivers that slip, warm up, hear echoes and are listed up to 500 m out.
Every 5 s it compares the clocks of each aircraft's hearers with the truth, two at a time. These are the pairs that were further apart than three times their stated error, at 41cdeb00.

| worlds | all pairs | those where neither clock had stepped since it was vouched for |
| --- | --- | --- |
| thin coasts | 1.6% | 0.24% |
| cheap clocks | 0.6% | 0.02% |
| the edges of an attack | 0.7% | 0.02% |
| cold starts during a drag | 0.6% | 0.13% |
| a calibrator with up to three times the work that it can do | 1.3% | 0.01% |

One wrong clock spoils about two pairs.

## What a doubt allows for, as of 0.6

| error | published | allowed for, one sigma |
| --- | --- | --- |
| A wrong site hides in the clock's offset while the traffic is on one side. | The site's covariance, and the mean direction to its vouchers | That covariance, times the difference of this aircraft's direction from the mean |
| All the sites are listed too low or too high, or warm air lifts the traffic. | That error, as the traffic shows it, and how steeply the clock looks at its vouchers | Twice its excess over 400 m, as far as that steepness differs between the clocks |
| From some bearings it hears only a reflection, up to 3 µs late. | The sectors of the compass that have agreed with its line. Where hardly any receiver has an echo, that is all of them. | An echo, from any other bearing |
| A dragged aircraft taught it when it began. | More bias | Twice what two aircraft have misfitted it by. That fades within a minute or two. |
| Two groups of clocks are joined only by one wrong site, or round a gap in the traffic. | The tiles that it is tied to | 6 km, unless it is tied to half of the message's hearers |
| Of only two aircraft that teach it, one leads it astray. | More bias | It grows from when a third last vouched, or other clocks placed one of the two: to 200 m while both claims fit as they stand, and else 3 km. A young clock adds its own wander since that third. |
| Its rate wanders, or it steps, while nothing vouches for it. | When it was last vouched for | Its own wander, and at least that of a warming crystal. After 40 s it is tied to none, is used only if fewer than four fresher clocks heard the message, and is left out if no place could explain its time. |
| Aircraft that fly close together share an offset. | The offset that their spread would hide, given how well they agree | No `clean` is finer than the part of it that this aircraft could share, and no smaller error convicts. A clock that is far worse taught than the other hearers is doubted by a part of the difference. |
