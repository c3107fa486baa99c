# Wrong answers after an outage

## The problem

The fault checks had seen one false `clean` and one false incident, each seconds after a total outage, and neither came again
on the same seed. A cluster gives about one outage a minute. So we put outages into the offline pipeline, where a core gives about
one a second: drop 6 to 30 s of frames, bring feeders back over 8 s, and in half of them start a new calibrator. A third of the
aircraft are grossly spoofed. That is now `benchmarks/detection.py outages`.

| seeds 1000 to 1149, 6,525 honest flight-hours | messages 100 km out and clean | false incidents | honest messages clean |
| --- | --- | --- | --- |
| before | 30 | 14 | 80.6% |
| with the first three cures below | 0 | 13 | 81.3% |
| with all | 0 | 0 | 82.7% |

We traced the second row's 13, so these seeds are no longer fresh. [Detection](detection-rules.md#under-faults) reports on others.
There were four causes, and we had guessed none of them.

## A straight line through a gross misfit

We had suspected a weak fit, and planned to lower the 30 km bound or to hold an open incident unclean for longer. But the fit
was not weak. Two clocks see only the part of an error that lies along their baseline. With an aircraft 110 km out and heard by
pairs, the linear fit explained the misfit by an offset of a few kilometres, and reported that as its resolution. Leaving out
the worst receiver also kept it from convicting. This needs no outage, only few clocks, and no open incident.

A track that arrival times dispute can now be clean only to 3 km or better, where the line is exact. One bad clock still cannot
convict an honest aircraft, and the share called clean did not move. In 51,000 scripted flights heard by pairs, the old rule
failed once, and that flight is the test.

## Forgetting at a gap

A track unheard for 10 s started again with nothing. An outage does that to every aircraft at once, so the fingerprint's first
tally, which convicts about 4 honest tracks in a million, got a draw from each. All three that we traced had been clean to under
500 m less than 40 s before, and cannot have moved 100 km since.

The fingerprint's sums now carry over, and so does a dispute, whose 30 s do not run during the gap. A `clean` does not: it takes
a new tally. A track that clocks verify also has its case set to the floor, since one with a single tally behind it had too
little credit. Raising the bar for a first tally would have done less, and slowed every clock-free alert.

## A seam where islands join

Two islands joined at one bridge, and were 1.4 km apart where they met elsewhere. The solver closed that in 12 s, and an honest
aircraft on the seam was convicted in 4. In 328 joins, 8% left a seam over 300 m and 1% over 500 m, against published errors of
about 100 m. The clocks that move now carry 600 m more, which fades in 15 s. We did not build the other option, waiting for a
second bridge: this seam was not at the bridge.

## Lines that outlast a silence

This was the large one. It gave 12 of the 13 above. The same morning it gave 77 and 96 false incidents at peak on real machines,
and 23 when a standby calibrator that had been cut off took over.

After a power cut, scorers finish the last seconds before it, and the new calibrator fits lines to those. Then comes the
silence. The lines' rates are 30 m/s out, so most go vague, and the best few each seed a patch of what is still numbered as one
island. Patches differ by 2 km. Each vouches for itself, and two groups of clocks cannot tell a step between them from an aircraft
that is 1 km out, so it heals only over minutes. A plain cold start has none of this, which is why no benchmark saw it.

At peak, on six worlds with one cold start and three power cuts each:

| after the silence | clocks usable at 12 s | false quarantines, mean | honest tracks with 3 s of misfit, of the 5 that convict |
| --- | --- | --- | --- |
| keep every line (eight starts a world) | 38% | 105 | 92 |
| drop each line once it is too vague to confirm | 83% | 202 | 363 |
| **start afresh** | 86% | 17 | 0 |

Jamming had taken 15% of the receivers in most of these. The second row looked like the cure on 300 receivers, where usable
clocks went from 44% to 91%. At 4,000 it published more of a torn island, and was four times as bad. It was never committed.

The calibrator now starts afresh after a silence of over half the time for which it has been learning, but at least 3 s and at most
12 s. The limit was 30 s at first. With it, a silence of 20 s left as few as 54% of clocks usable for the next 20 s. A large
island's rates wander by up to 12 m/s, and a lapsed clock waited for its next review. Starting afresh has 95% back within 12 s.
We do not know why the rates wander so at that size.

## Clocks used at the wrong time

Outages had been the only fault that we put into the offline pipeline. Six more shapes found three more wrong answers in twenty
minutes, none of which any cluster had shown, since its faults last 75 s at most. Two had one cause: the engine believed a clock's
stated error at any distance from when it was fitted.

| fault | false incidents | cure | after |
| --- | --- | --- | --- |
| 40 s of 640 aircraft's messages come late, and they are not heard again | none when 30 s late, 157 at 120 s, 416 at 400 s | A clock times nothing from over 10 s before it was vouched for. | 0 at 120 and 400 s |
| both calibrators are dead for 250 s, in 24 worlds | 76, and once after only 100 s | Nor from over 40 s after. | 0 |
| most feeds stall and then trickle back, with useless clocks | 2 in 7 worlds | The fingerprint's quick test of a jump leaves out backlogs. | 0 in 24, with both of those |

The first is what `skywatch feed` does after a regional outage, for aircraft that landed meanwhile. In the second, the calibrator
withdraws a lapsed clock itself, so we had never asked the engine to. In the third, frames 70 to 130 s old paired with newer ones,
and decoded one zone away.

We did not grow the stated error backwards in place of a limit. That would keep fine verdicts on messages 10 to 60 s old, which now
get the fingerprint's coarse ones: 15,067 of 44,718 were clean to 5 km where 37,997 had been, at ages up to 41 s. But a clock may also have
jumped since, and no stated error covers that. After a total outage nothing is lost, as the clocks are as old as the backlog.

Lost lessons, withheld models, feeders that drop out by region, and stalls with usable clocks gave no wrong answer, in 8 worlds each.

## Changing verdicts without losing replay

A new engine version would have stopped every stored verdict from replaying. So a tick now names the rules that made it, and the
three changes to the engine are each under `rules >= 2`. The price is a branch that stays for as long as such ticks are kept.
The rules rise when every machine knows them, and are then copied from tick to tick. The deadline for a stalled log had been switched
on by asking the machines at each start, so it was off whenever a scorer restarted while a machine was down.

Detection with no outage did not change by more than a point in any row of `targets`.

## What is left

Without clocks, `clean` is still a matter of odds. In about 500 such runs, three aircraft 110 km out were clean by the
fingerprint for a few messages. Carrying evidence over the gap cured those, on the same input. After an outage of over 40 s no track
continues, and each has its first tally again. `stalls` with useless clocks had one such aircraft in 24 worlds. Its spoof began
in a stall, and seven receivers gave it a margin of 1.7 after four tallies.

Fresh seeds gave one false incident of another kind (2198), on [a shared address](shared-addresses.md).

## Two more, from more runs

**A leap that was counted twice.** After a restart, an honest aircraft got an incident from three messages on two clocks. It had been
spoofed 200 km out 70 s before, and cleared. A gap of over 10 s starts a track afresh, and the new one was compared with the address's
other track, which was still the false one. So it had "leapt" again, and after a leap no vouching is asked of the clocks. That track is now
dropped at such a gap. I first blamed the rule that lets a neighbour's incident excuse a seam. Replaying the stored verdict under that change gave the same
answer, and under this one it gave none.

**Fifteen false incidents in one world of 120.** `outages` had been run on 24 seeds. On 120, seed 1073 has fifteen, all of about 1 km, and fourteen in the 6 s
after the clocks came back. The engine from before repeats were counted has them too. A third of its aircraft are spoofed, so no survey
was conclusive, and after 15 s all clocks were fitted at once without one. They claimed 44 m, and put the south-west about 1 km out.

| tried, on that seed | false incidents |
| --- | --- |
| as it is | 15 |
| 600 m more error, fading, for a district that no survey has cleared | 9 |
| the same, for as long as none has | 7 |

Neither was kept, since the error is larger than a seam, and I do not know what bends the fit. The next step is to compare those lines with the true clocks.
