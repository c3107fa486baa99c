# At `growth`, two slow feeds gave a message a second `seq`

A regression, whose cause is in the last section. Found by `bench growth`, the first time that it ran on [counting and proof](../counting-and-proof.md): 71, 145 and 152 timed messages in three runs, where d751e578 had none. The worlds of mixed faults never showed it.

**Likely cause.** Two prompt counters that agree on a later time show another sending, which is how a replay by new hearers gets judged. But at a start, slow feeds that are coupled only to each other get a level with their delay in it, so their copies seem prompt. We staged that, and did not read the zeros of a failing run. In a run at 15% of the size, all three cases were in the first four seconds, and about 1.2 s after the first verdict.

**A first fix.** Bytes that are not likely to be sent again must be later than any feed is slow, before times alone show a sending. A sooner repeat still gets its verdict as soon as one receiver hears both. That run then had none.

**What that left.** That rule alone left a true repeat on the very next beat unjudged if only new receivers heard it, which three tests forbid. So the next beat is excepted, and a hidden delay of 0.25 to 0.7 s still gives a second `seq`. A whole `growth` with it, seed 9502, had 11 of 266,184 timed messages judged twice, where it had 145. All were in the first six seconds of the cold start, so `bench growth` still exited 1.

**A second fix.** We took it that the root was that a small group's first level passed for proof. The model now marks a zero as young until it has held in a wide group, and a young zero shows no repeat and no order.
The special case is gone. Seed 20485 of the mixed faults has the same fault, and there we did read the zeros: they moved by 0.85 s between two copies of one message. See [one-sided proofs](../one-sided-proofs.md).

**Test.** `test_two_slow_feeds_whose_young_zeros_hide_one_delay_add_no_verdict` in tests/core/engine/test_order.py.

## It was still there

Runs at 15% of the size had none after the second fix, so we called it cured. The whole `growth` then ran in turn on both commits, for 90 s, on an otherwise idle host of 32 cores. Each cell is d751e578; 6da1de88.

| seed | judged twice, of 266,000 | cores | GiB | alerted in 5 s, of 52 | honest clean, % |
| --- | --- | --- | --- | --- | --- |
| 9811 | 0; **144** | 13.0; 14.2 | 18.3; 20.0 | 43; 49 | 89.8; 98.9 |
| 9812 | 0; **3** | 13.1; 14.0 | 18.0; 20.6 | 42; 50 | 89.6; 98.9 |
| 9813 | 0; 0 | 12.7; 12.3 | 17.3; 20.4 | 48; 51 | 97.1; 99.0 |

The two runs that failed had waited longer for the host's processors, but d751e578 had none with the longest wait of all. The runs' records were not kept.

## The trace: seams

Eight more whole runs, idle or starved, judged nothing twice. But a run of `world` had 83, and kept enough to place them.

- They were of six aircraft, far apart, 18 to 62 s after the cold start. So no zero was young, and no whole region was wrong.
- We simulated that seed again, and listed each message's hearers. For each aircraft, the doubled messages were those that a few ordinary, prompt receivers had heard. One was among the hearers of 18 that were doubled, and of none of the 11 others.
- So we measured how far zeros disagree, in the models of an idle `growth` that had passed. In 747 of 38,768 messages, two hearers' times were over 0.15 s from two others', and up to 0.22 s. At 0.25 s that is a second sending.

**Cause.** Where a coupling agreed with two zeros to 0.05 s, the groups were joined by those zeros, and not by what it had measured. At a cold start thousands of small groups join so, each with the level of its own arrivals.
The errors add up along a chain, and where two long chains meet there is a seam. It is too narrow to upset a counter, and a correction by neighbours took a minute to smooth it. A small network has no long chains, and uneven delays make more levels.

**Cure.** Offsets come from measured differences alone, and the correction is gone. We fed that run's copies to the zeros with no cluster, with 5% sampled and the feeds up to 0.4 s late at first. Each row has about 37,500 messages.

| offsets | hearers over 0.05 s apart | over 0.15 s | the most, s | zeros published anew in a round |
| --- | --- | --- | --- | --- |
| by the zeros where they agree, then corrected | 1,344 | 59 | 0.19 | 824 |
| measured while either zero is young | 0 | 0 | 0.01 | 215 |
| measured, then corrected | 0 | 0 | 0.01 | 185 |
| **measured** | 0 | 0 | 0.01 | 186 |

Two other samplings gave the same. In a fourth, 17 messages stayed 0.12 s apart under each of the last three, where 124 had been over 0.1 s.

A whole `world` at 070f97ff then judged none of 477,000 timed messages twice at its start. Its only doubles were [ten minutes late](long-cut-judges-twice.md). That is one run, and the fault had shown in only some.

**Wrong guess.** We first blamed the regions, since their zeros differed by 0.15 s at one border. But all six aircraft were heard inside one region, and the regions' levels agreed to 0.03 s. Regions do find their levels apart, so a border could still have a seam.

**Test.** `test_small_groups_whose_levels_nearly_agree_leave_no_seam_once_they_are_one` in tests/core/learning/radios/test_zeros.py had a seam of 0.38 s. `python -m benchmarks.judged_twice` traces a kept run.
