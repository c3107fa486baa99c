# At `growth`, two slow feeds gave a message a second `seq`

**Open**, and a regression: see the last section. Found by `bench growth`, the first time that it ran on [counting and proof](../counting-and-proof.md): 71, 145 and 152 timed messages in three runs, where d751e578 had none. The worlds of mixed faults never showed it.

**Likely cause.** Two prompt counters that agree on a later time show another sending, which is how a replay by new hearers gets judged. But at a start, slow feeds that are coupled only to each other get a level with their delay in it, so their copies seem prompt. We staged that, and did not read the zeros of a failing run. In a run at 15% of the size, all three cases were in the first four seconds, and about 1.2 s after the first verdict.

**A first fix.** Bytes that are not likely to be sent again must be later than any feed is slow, before times alone show a sending. A sooner repeat still gets its verdict as soon as one receiver hears both. That run then had none.

**What that left.** That rule alone left a true repeat on the very next beat unjudged if only new receivers heard it, which three tests forbid. So the next beat is excepted, and a hidden delay of 0.25 to 0.7 s still gives a second `seq`. A whole `growth` with it, seed 9502, had 11 of 266,184 timed messages judged twice, where it had 145. All were in the first six seconds of the cold start, so `bench growth` still exited 1.

**A second fix.** We took it that the root was that a small group's first level passed for proof. The model now marks a zero as young until it has held in a wide group, and a young zero shows no repeat and no order.
The special case is gone. Seed 20485 of the mixed faults has the same fault, and there we did read the zeros: they moved by 0.85 s between two copies of one message. See [one-sided proofs](../one-sided-proofs.md).

**Test.** `test_two_slow_feeds_whose_young_zeros_hide_one_delay_add_no_verdict` in tests/core/engine/test_order.py.

## It is still there

Runs at 15% of the size had none after the second fix, so we called it cured. The whole `growth` then ran in turn on both commits, for 90 s, on an otherwise idle host of 32 cores. Each cell is d751e578; 6da1de88.

| seed | judged twice, of 266,000 | cores | GiB | alerted in 5 s, of 52 | honest clean, % |
| --- | --- | --- | --- | --- | --- |
| 9811 | 0; **144** | 13.0; 14.2 | 18.3; 20.0 | 43; 49 | 89.8; 98.9 |
| 9812 | 0; **3** | 13.1; 14.0 | 18.0; 20.6 | 42; 50 | 89.6; 98.9 |
| 9813 | 0; 0 | 12.7; 12.3 | 17.3; 20.4 | 48; 51 | 97.1; 99.0 |

The two runs that failed had waited longer for the host's processors, but d751e578 had none with the longest wait of all. The runs' records were not kept, so the cause may be another. No small test shows it yet: the check that fails is `bench growth` itself, which exits 1.
