# Keeping spoofed aircraft from teaching the clocks

Clocks are learned from claimed positions, and the claims are what is under attack. If every aircraft in an area is
dragged east, the arrival times shift much as if the clocks tilted from west to east. The tests give the calibrator no
help: no aircraft is ever flagged.

## The claim's error is an unknown

Each message's horizontal error is fitted along with its time of sending, under a tight prior (60 m, plus latency along
the track) or a loose one (2 km), whichever is likelier. The guess was that this would be enough: dragged aircraft would
soon flip to the loose prior and stop pulling.

It was not. The tilt absorbed most of the drag, the rest was learned as noise, and the larger noise kept the tight prior
winning. So now the tight fit is used only to blame, and every correction and noise estimate allows the claim a much
larger error. With all 1,500 aircraft of a 400-receiver world dragged at 10 m/s, from 60 to 180 s into the drag:

| error allowed | error between clocks, median / 99th percentile | learned noise over true | the same errors with no attack |
| --- | --- | --- | --- |
| 80 m | 651 / 3,051 m | 7.0 | 8 / 32 m |
| 400 m (in use) | 13 / 59 m | 0.75 | 9 / 40 m |

An earlier sweep also tried 250 m (99th percentile 74 m in the drag's first minute) and 800 m (34 m, but 134 m against
66 m in the first minute of a sparse honest world, where few messages have the four copies that fix a position).

Shifted aircraft also look exactly like a shifted site. So a site is refitted only from positions that three or more
other receivers fix under the loose prior.

## Blame

A receiver is blamed only when the others agree without it, and repeats from one aircraft count once. Two cumulative
sums look for a step of 1 µs either way, and a third counts outliers, faster when different aircraft show the same one.
In the test world all 102 steps of 1 µs were caught within two publications; with three times the noise, 89%.

At first a message with no consensus blamed nobody, since a gross spoof looks like that. Then a test stepped every clock
at once, and all stayed published, and wrong. But two arrival times can never differ by more than the distance between
the receivers, wherever the aircraft is. A message that breaks that bound now counts against all who heard it.

That test showed a second fault. The few clocks that escaped quarantine each seeded a patch on its own time scale, under
one island number. Islands are split where no agreeing message links them, but receivers on a seam kept changing sides
and so linked both. Now a clock with a new line follows a group and links nothing, and the seams heal in 40 s. Refusing
to seed from a clock that is not freshly vouched would prevent them, but would leave a restarted receiver with one
neighbour waiting two minutes. The common case was preferred.

## End to end

There were 36 runs of 400 s on the full simulator: a storm of faults, three and six times the timestamp noise, real
sites, sparse coverage, a quarter of sites misplaced, faults during a common drag, and starts in the middle of jamming.
They opened one false incident, which came from a wrong position decode and not from a clock. With six times the noise
and ten times the wander, 100 to 140 sound clocks a run were briefly quarantined, against 0 or 1 with the usual clocks.

The target of quarantine within 2 s is missed for one fault in ten. The median is 1.5 s, of which half a second is the
wait for the next publication, and most of the rest is the wait for samples. Publishing twice a second should close most
of the gap, at twice the model versions to store. It was not tried, since the alarms stop before the quarantine does.
