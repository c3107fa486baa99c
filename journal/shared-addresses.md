# Aircraft that share an address

## The problem

Twice, two honest aircraft with one address got an incident 8,000 km from either. A position takes an even and an odd
frame, and one of each aircraft's had passed for a pair. One aircraft's even frames then followed that *ghost* for good, and its
odd frames had nothing left to pair with.

The simulator lets one flight in 500 borrow an address, so we had two examples and could not tell a cure from luck. Our first
cure, trusting a first pair for three messages, did nothing on one of them. Giving every aircraft a twin made five false incidents in
35 s of computing, and putting them all at one height made 25 in a minute.

## Options

| option | outcome |
| --- | --- |
| Ask that both parities have followed the track lately. | Not built, though it was our plan. Each twin supplies one parity until they diverge, and the ghost would stay on the map. It also needs a field, which would end replay of stored verdicts. |
| Refuse a position that is out of its hearers' range. | Not built. Real spoofs are. |
| **Ask whether another partner decodes the message nearer to its hearer.** | A spoof decodes to the same place with every partner, and a ghost does not. The open messages are at hand. The partner needs two witnesses, so one liar cannot end a spoofed track. |

Worlds of 1,200 aircraft for 70 s, all sharing addresses. The same frames go to both versions:

| aircraft an address | addresses | false incidents before | after | verdicts at a ghost before | after |
| --- | --- | --- | --- | --- | --- |
| 2 | 9,600 | 5 | 0 | 437 | 17 |
| 2, at one height | 14,400 | 25 | 0 | 2,626 | 89 |
| 3 | 6,400 | 4 | 0 | 513 | 139 |
| 6 | 3,200 | 2 | 0 | 417 | 62 |
| 3, at one height | 9,600 | not run | 5 | not run | 2,109 |

## Three aircraft and two tracks

Those last five came from the test of a jump. Two aircraft take turns on the second track, and when the first misses three
beats, their frames look like its jump.

| a jump is not tested if | false incidents in 19,200 addresses | claims that hop each second, alerted of 200 |
| --- | --- | --- |
| (always tested) | 5 in the first half | 199 |
| no hearer is within 600 km of the old track | 4 | not run |
| any open message is on a third track (7338ec3) | 0 | 124 |
| **a third track overlaps it in time** | 0 | 198 |

The third row moved no figure of `targets`, since none of the simulator's spoofs hops. We found its cost only by asking what
else makes a third track. The hopping claims are heard by 3 of 8 receivers on average.

On fresh seeds, `benchmarks/detection.py shared-addresses` went from 18 false incidents to none.

## What is left

An address has two tracks. With three aircraft on it, 22% of messages are not decoded and 37% are clean, against 0.6% and 83%
with two. More tracks would cost memory for every aircraft, and a new layout of the engine's state.

One more false incident came in 38,400 addresses whose second aircraft appeared late. It had nothing to do with twins: its
positions were up to 1.6 s old at 268 m/s, which is 420 m, and the clocks were 50 s old.
