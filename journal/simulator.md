# A simulator that does not flatter the detector

No recording exists of many cheap receivers hearing a spoofed aircraft, so every detection figure rests on the
simulator. If it is kind, the figures are worthless. It also has to run 10,000 flight-hours (about 430 million
receptions) and to drive a cluster at 2 million a second.

## Randomness without state

The obvious design keeps a fading process for every aircraft-receiver link and draws from one generator. That needs a
table of links that come and go, and a run can then be made only by one process, since each draw depends on all before.

Instead every draw is a hash of what it is about: this flight, this message, this receiver. Fading is noise
interpolated between hashed knots in time. A feed's stalls are a function of its key and the time. So any subset of
receivers can be simulated alone and gives exactly its share of the whole run, which is how load is spread over
processes. It also made the rewrite below checkable: the frames had to stay the same, byte for byte.

## Matching real receivers

We did not set the 7 to 12 dB a decade that real receivers show. The path loss is free space, 20 dB a decade, and weak
messages are lost, the antenna has a null overhead, and levels are compressed a little. Fitting the output as the real
data was fitted gave -10.2 dB at the first try. `benchmarks/realism.py` makes the comparison.

The antennas were wrong. The first fading model had a gap between the two that wandered about zero:

| | gap about zero | lower antenna favoured, one path in eight rough | favoured more (kept) | real |
| --- | --- | --- | --- | --- |
| median change between neighbouring messages | 1.7 dB | 2.4 dB | 2.9 dB | 3.5 dB |
| correlation at 0.5 s | 0.59 | 0.46 | 0.39 | 0.37 |
| correlation at 5 s | 0.76 | 0.77 | 0.75 | 0.55 |
| excess kurtosis | 0.4 | 0.9 | 0.8 | 4.4 |

We expected heavy-tailed draws to give a heavy-tailed residual. They did not: interpolating and summing several of them
is nearly Gaussian, and the deep fades are the very messages that go unheard. Rough paths helped little. The gap to 4.4
remains, though that figure is from a receiver whose scale is unknown. Over a quarter of simulated aircraft have one
antenna, against 3 of 24 in the real capture, which is part of why the zigzag is still small.

Clock wander is three sinusoids. It matches the real median error of extrapolation from a minute on (60 against 64 ns),
but poor clocks are too smooth over 10 s (11 against 48 ns at the 90th percentile). Both are under the 80 ns of
timestamp noise, so we left it, and run the benchmark at three times the wander too.

## Six copies means a thin network

At six copies a message, 400 receivers have to be spread over 5 million km², and 4,000 over much of a hemisphere. A
quarter of messages then have fewer than three copies. Real European sites are far denser: 400 LocaRDS sites gave 11.5.

The hub is odder. 300 receivers and 900 aircraft making only a tenth of 200,000 receptions a second is 11 copies a
message, so each hub receiver can decode about 6% of what is in range. We model that as garbling. The `hub` scenario
raises it to a third of the traffic.

The number aloft is constant, but long flights outlast short ones, so the mean height creeps up. Over an hour, copies a
message rose from 6.3 to 6.7, while memory stayed at 200 MB.

## Speed

Times are per reception on one core of a shared 32-core machine, at a load of 35 to 50, so they vary by half.

| `hear` step | 400 receivers | 4,000 | 50,000 |
| --- | --- | --- | --- |
| message by message, over a table of each square degree's radios (3cf0b94) | 610 ns | 600 ns | 2,250 ns |
| radio by radio, over messages sorted by square (e91870f) | 290 to 350 ns | 710 to 730 ns | 770 to 910 ns |

A radio's record is large, with its skyline and pattern, so at 50,000 radios the first form presumably missed the cache
on every candidate. The second is also rid of the table. It showed no gain at 4,000, and was a little slower there. The
whole simulator makes 0.8 to 2 million receptions a second a core at that load, short of the several million we aimed
for. Most of the time goes on links that turn out too weak, since only the fading can say so.

## Grading by bytes

Pairing verdicts with the truth through reception ids is exact, but the ids of a live run are the cluster's own. Pairing
by frame bytes works for both. A frozen or hovering aircraft repeats its bytes, and the nearest in time may then be the
wrong one. So missing and duplicate verdicts are counted for each group of identical frames, and such frames are left
out of order errors and waits.

## Rows that cannot be used

A recording may name a receiver that is not in the list. Stopping would make an old export unusable once a volunteer
has left, and keeping the row would judge traffic that the cluster refuses. So it is skipped with a warning, as is a
frame of impossible length. A bad number is an error, since it means that the file itself was mangled.

LocaRDS messages are minutes apart, so none would decode without a made-up partner. We first marked the partner as an
MLAT result, to keep it out of the evidence, but those are not decoded at all: 1,164 of 1,439 positions stayed null. A
plain copy with one witness and no clock decodes them all.

## The cases that real networks meet

An independent world found wrong answers that ours could not show: it had no coast, no spoofer that stays on, and no
honest aircraft with bad avionics. We added them apart from the detector's changes, and checked them by running cb68ade
on them first. One seed each:

| cb68ade alerts | the independent world | ours |
| --- | --- | --- |
| all episodes: in 5 s, in 30 s, ever | 64, 85, 93% | 72, 90, 91% (312 episodes) |
| on a coast, with 2, 3 and 4 hearers, in 30 s | 10, 23, 40% | 7, 38, 50% (14, 13 and 14 episodes) |

So ours is somewhat kinder, and a figure from it should be read as a few points high.

- The truth holds each message's number of copies, not who heard it. So an episode's *hearers* are the most copies of
  one message in its first 30 s, which undercounts receivers that hear by turns.
- Velocity frames had been noise. They are now the velocity of the aircraft that the radio heard last, which needs no
  second pass through the radio channel. Three spoofed aircraft in ten keep their true velocity, as one with inertial
  navigation would. That share is a guess, made so that a detector cannot count on either.
- In a siege each aircraft circles in its own phase. A real spoofer puts all at the same point, which is easier to see.

## Merging captures

A capture has no server times, and two of them neither start together nor tick alike. One offset for each would leave
100 ppm of drift, which is 90 ms in 15 minutes, and would fail at a restart. So the offset is a running median over
the frames that both hold once. In the test, copies of one message then lie within 10 ms of each other at p99.
