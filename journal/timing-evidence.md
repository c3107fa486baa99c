# Turning arrival times into verdicts

## The problem

With calibrated clocks, one message puts an aircraft to within a few hundred metres. The hard part
is the false-incident budget: 1 in 1,000 flight-hours is 1 in 7 million messages, among receivers
whose clocks fail about 0.4 times an hour each, and thirty times as often in the `sick` world. On
paper, with quarantine taking 2 s, two of one aircraft's receivers are wrong together about once in
ten flight-hours there. Leaving out the worst receiver is therefore not enough.

## Two tests, since there are two kinds of spoof

A bad clock changes arrival times while the claim carries on. A spoofed jump changes the claim
while arrival times carry on. So after a jump we ask which of two named places the times fit: the
claim, or the old track. No clock fault can make them fit the old track, so this needs no patience.

A drag-off or a spoof that was there from the start has no such signature, and looks just like bad
clocks for a moment. That test has to outlast the calibrator's reaction.

## Options

`mixed` and `sick`, seed 7, 600 s each, about 230 honest flight-hours each. Each row changes one
thing. Jumps are the 77 well-covered ones of 2-100 km; "no jump" is 118 drag-offs, freezes and
spoofs on entry.

| variant | jump: median | no jump: median | no jump in 30 s | false, `mixed` | false, `sick` |
| --- | --- | --- | --- | --- | --- |
| **as built** | 0.66 s | 2.95 s | 100% | 0 | 0 |
| no jump test | 5.91 s | 2.95 s | 100% | 0 | not run |
| a jump convicts on one message | 0.17 s | 2.95 s | 100% | 0 | 0 |
| a misfit convicts at once, on any clocks | 0.66 s | 0.54 s | 100% | 6 | 10 |
| no receiver left out of the window | 0.66 s | 2.44 s | 100% | 0 | 0 |
| no window: each message alone | 0.66 s | 4.57 s | 91% | 0 | not run |

With three times the timestamp noise and wander, the window finds 98% of spoofs with no jump in
30 s, and single messages 83%.

**One message would be four times as quick, and we did not take it.** Our simulator has no wild
positions, so its zero proves nothing. Real transponders and decoders do send them, a wild position
is a false claim in every respect, and the only thing that tells it from spoofing is that it does
not recur. Half a second is cheap for that.

**Leaving a receiver out bought nothing here either**, as dropping outliers and quarantine catch the
same faults first. It stays, because it is the one defence that does not depend on a liar behaving
like our simulated ones. It costs 0.5 s on spoofs with no jump.

## Adding up messages

Residuals could be averaged for each receiver, but every message has its own unknown time of sending
and its own set of receivers, so the averages do not share a zero. We add up each message's normal
equations instead, with the time of sending already eliminated. Taking one receiver out of a message
is then a rank-one correction, and those corrections add up too. So the window holds seven numbers
for the total and seven for each receiver, and leaves any one out of several seconds of messages
exactly. A third of each error is taken to be lasting, so six messages count as about two.

A gross spoof gives residuals of 100 km, which would sit in a fading sum for a minute. Each message
is therefore scaled down to a chi-square of 40 for each degree of freedom. The same sums then serve
for errors of 1 km and 1,000 km.

## What went wrong on the way

- **Leaving a receiver out of each message of a jump** threw away every message with two timed
  copies. While 15% of receivers dropped out, 93% of 2 km jumps were alerted in 5 s. Leaving it out
  of all the jump's messages together gave 98% (217 jumps, seed 50).
- **A freeze was called clean** 7 s in, 1.61 km out at a stated 1.46 km. Good old messages outweighed
  the new ones, and the growing error read as noise. A message that does not fit now fades the
  window faster, and a bent track coarsens the resolution.
- **A wrong decode was convicted.** An aircraft's first pair held a liar's invented frame, and
  decoded to the Indian Ocean. Only one parity then followed that track, and timing rightly said
  that the aircraft was not there. A track now gathers evidence only once both parities bear it out.
- **A backlog passed for live, and convicted.** On real machines, some new connections delivered
  their first minute in a burst, before any clock reading could date it. Old positions formed a
  second track, and 39 honest aircraft were alerted in 15 s. A message that follows its track's last
  sooner than a transponder can send is now no evidence, and the old track must have missed a beat.
- **The fingerprint cleared what clocks had convicted.** During an ingest restart, clock evidence
  lapsed for a second, and a track 200 km out was called clean. Coarse evidence can no longer
  overturn fine.
- **The threshold was 550 m** in good geometry, by accident of the prior. Honest positions can be a
  second old, which is 250 m. Errors under 620 m are now never called spoofing.

## Thinly heard drag-offs

During jamming, 7% of well-covered drag-offs took over 30 s. We suspected that the dragged traffic
bent the clocks. In fact nearly all had three to five copies a message, and a case that wavered
about its bar for a minute. Seeds 0 to 3:

| | jamming: in 30 s; median | other spoofs with no jump | honest misfits over 1 s, in about 1,500 hours |
| --- | --- | --- | --- |
| before | 92.4%; 3.1 s | 97.1% | 3 |
| lasting errors counted by how often each receiver was heard, not by messages | 95.0%; 2.3 s | 97.5% | 0 |
| and a case kept while it wavers, or a message has too few copies to see it | 97.0%; 1.7 s | 98.5% | 4 |

No honest misfit reached 3 s of the 5 that convict. We left that slack, since it guards against
faults that we have not simulated.

## False incidents at peak

Twenty-four cold runs at peak, 13,000 flight-hours, had three. One aircraft's navigation really was
600 m out. The other two were pairs of aircraft with one address, first heard together. A frame was
paired with the nearest in time, which is always the twin's. A few such pairs pass for one aircraft
in a far zone, and each twin then bears out one parity. A frame now takes the partner nearest in
place. That left twins whose parities did not alternate, so a pair must also be at one height. The
same runs then had only the first.

## Quarantine within 2 s

The calibrator publishes once a second, and misses this target. Twice a second, on `sick` (seeds 0
and 1, 500 s):

| published | restarts out in 2 s | clock jumps | gain steps | false incidents | well-covered clean |
| --- | --- | --- | --- | --- | --- |
| **once a second** | 87% | 91% | 65% | 0 | 99.87% |
| twice a second | 89% | 96% | 80% | 0 | 99.87% |

It would double the models that are stored and sent, still miss, and change no verdict figure, since
the engine drops a mistimed copy by itself from the first message on. We kept once a second.

We then built a cheaper form (d53df2d), which publishes between rounds only what has newly been
quarantined. On seeds 0 to 7 restarts went from 90 to 91%, clock jumps from 91 to 97% and gain steps
from 62 to 76%. It cost `score` 1 to 2% in the quieter of four pairs of runs at peak, and made 89
versions in place of 65. We removed it, for the same reasons. A lower bar for large steps would not
help much either: on paper an 8 dB step is found in 0.4 s, and the rest of the wait is the sample's
way to the calibrator and the model's way back.
