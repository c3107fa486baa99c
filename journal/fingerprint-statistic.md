# Testing a claim with no clock

The fingerprint has two jobs that pull apart. It must call nine in ten well-covered honest messages clean, meaning
that being 100 km out is ruled out. And it must raise well under one false incident in 1,000 flight-hours. One
message's levels expose a 100 km error a few times in a hundred, and their errors last for minutes.

The figures here come from a rig that fed simulated receptions straight to the fingerprint, with 400 receivers and
1,500 aircraft. Every flight was also judged with its claims moved by 50 to 400 km, which gives thousands of spoofs a
run. Besides the project's simulator it used worlds with other physics. The two hardest have six reliable receivers
whose range is a random fraction of the horizon on each bearing: **B6** (10 dB a decade, 4 dB of fading) and **hard**
(7 dB a decade, 7.5 dB of fading).

The bars here were later [moved](fingerprint-thresholds.md).

## Likelihood ratios against named rivals

A goodness-of-fit test of the claim was rejected on paper. It can say that a claim is odd, but not what a good fit
rules out, so it cannot give a resolution. It also blames the aircraft for everything that the model lacks. So each
tally is fitted at the claim and at rivals around it, and only the ratio counts.

**Tallies, not messages.** A link's fading lasts minutes, so ten messages are counted into one observation: how many
each receiver heard, and their mean level. A tally then counts for the time since the last one, over 60 s. With 35 s
in place of 60, alerts at 100 km rose from 53% to 77% in the hard world, but so did false incidents, from 0 to 2 in
about 200 hours. Since close tallies add so little, a clean track rests for 20 s between them. That, and fitting all
rivals in one pass over the receivers, took the cost from 8.7 to 1.9 µs a message, rig included. Alerts at
100 km fell from 81% to 76% in B6.

**Transponder power** moves every receiver's range at once. Without a term for it, the strongest case against an honest
flight rose from 6-10 to 11-12. It is chosen once, at the claim, and not again at every rival, and the false
clean rate at 100 km hardly moved (1.1% to 1.2% in B6).

That shortcut hid a worse fault, which only a second, independent simulator showed. Where true ranges were 100 to
200 km, the fit explained the 300 km prior by calling every aircraft faint. Ranges were learned at that power, so the
error locked in, and a spoof could then be "heard" at twice the real range: one 200 km jump was clean for 174 messages.
Ranges are now learned at the true distance, which pins the scale. Rivals may also take the usual power when the claim
needs an odd one, and a jump is not acquitted for half a minute. Those worlds then had no such clean message.

**Rival spacing matters more than expected.** Horizons are sharp, so an aircraft between two rivals beats both. Going
from 8 to 12 rivals on the 100 km ring cut false cleans from 0.13% to 0.01% with reliable receivers, and from 1.05% to
0.73% in B6. Raising the margin from 8 to 13 instead gave only 0.10%.

## What may convict

The first rule was a ratio of 14, without the most damning receiver, from one tally or from the running sum. The
strongest honest case in a run of 330 hours was then typically 10, and 6 with the sum alone. The sum alone left 3 false incidents in
10,700 hours, and each had a cause:

| case | cause | change |
| --- | --- | --- |
| 15.7 | Just after take-off, four receivers heard it from cells learned as blocked. It was in front of their hills. | Cells count for less below 4 km. |
| 15.6 | A slow aircraft stayed in the same two wrong cells for minutes, and a 50 km rival won. | Only rivals at about 100 km or more convict. |
| 17.1 | A very weak transponder left nine receivers silent. | Silence adds at most 3 a tally, so it cannot convict alone. |

On the same 10,700 hours the strongest honest case was then under 10. The price was alerts on 200 km offsets with no
jump: 97% to 94% in B6, 93% to 87% in the hard world, and still 100% in the simulator. The bar was then set at 10 plus
the weight of the tallies: 11 for a first tally, and about 14 for a long track, in which errors add up.

That cap proved too tight in dense crowds, where 200 km spoofs with ratios over 30 went unalerted for minutes. Silence
may now add 3 plus what the hearers show. That gave 97% in B6 and 92% in the hard world. Twice what the hearers show
gave no more there, and brought an honest flight to 13.8.

A fourth cause appeared only with a hub. The panel holds 72 silent receivers, and isolated ones took every seat. Hearers
in a cluster of 300 on the horizon were then counted without their silent neighbours, which pulled the fit 150 km
towards the cluster. Such hearers now give their level only.

## What may be called clean

A fixed margin cannot serve both a good network and a poor one. Odds of 3 to 1 over the 100 km ring passed about 3% of
spoofs at that distance in the hard world, where only 91% of honest messages were clean. In the simulator the same bar
passed 0.3% while 99.9% were clean, and that slack was wasted. So the learner now sets the margin to what 96% of
well-heard honest flying can spare. It settles at 3 to 4 in the poor worlds and at its cap of 8 in the simulator, where
false cleans at 100 km fell to under 0.005%.

We wanted clean, like suspect, to survive the loss of any one receiver. Requiring the rest to favour the claim cost 3 to
4 points in the poor worlds (91.8% to 88.6%, and 89.2% to 85.1%), where one receiver often holds most of what is known.
The rule that stayed is weaker: three hearers, and the rest must find the claim at least half as likely as the ring.

## Jumps

After an impossible jump one of two places is certainly false, so little evidence is needed. Lowering the bar for jumps
over 80 km, from 3 to "a ratio of 2, and ahead without the worst receiver", took 200 km jumps alerted within 10 s from
85-93% to 95-97%, in a network that was 10 s old.

The test on the first three messages began with hearers only and a bar of 8, and seldom fired. With levels added and a
bar of 2 it passes 58% (hard) to 91% (simulator) of 200 km jumps. With the roles reversed, as when two aircraft share
an address, it passes at most 0.05%.

## Server order

It is modelled just as levels are, each feed weighted by its own learned jitter. That jitter is 15 to 150 ms against
at most 1 ms of geometry, and it changed no rate of alerts in the measurements in docs/fingerprint.md.

## What each kind of evidence added

`python benchmarks/fingerprint.py`: one simulated world of 400 receivers and 1,500 aircraft, with no usable clock and
20 minutes of training. About 190 well-covered spoofs at each offset last two minutes and have no jump to see. Every row
uses the least margin, 1.5. It was measured on engine 2, whose bars for clean were lower.

| evidence | well-covered honest messages clean | spoofed messages clean | alerted, 100 km out | alerted, 200 km out | median error of the true position |
| --- | --- | --- | --- | --- | --- |
| server order alone | 0% | 0% | 0% | 0% | |
| strength alone | 64.1% | 0.11% | 15% | 36% | 44 km |
| heard set alone | 98.6% | 0.47% | 78% | 97% | 23 km |
| heard set and strength | 99.4% | 0.45% | 91% | 99% | 19 km |
| all three | 99.4% | 0.45% | 91% | 99% | 19 km |
| all three, with physics in place of learned cells | 83.8% | 0.31% | 20% | 89% | 33 km |
