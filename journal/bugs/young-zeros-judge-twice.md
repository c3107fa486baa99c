# At `growth`, two slow feeds gave a message a second `seq`

Found by `bench growth`, the first time that it ran on [counting and proof](../counting-and-proof.md): 71, 145 and 152 timed messages in three runs, where d751e578 had none. The worlds of mixed faults never showed it.

**Likely cause.** Two prompt counters that agree on a later time show another sending, which is how a replay by new hearers gets judged. But at a start, slow feeds that are coupled only to each other get a level with their delay in it, so their copies seem prompt. We staged that, and did not read the zeros of a failing run. In a run at 15% of the size, all three cases were in the first four seconds, and about 1.2 s after the first verdict.

**A first fix.** Bytes that are not likely to be sent again must be later than any feed is slow, before times alone show a sending. A sooner repeat still gets its verdict as soon as one receiver hears both. That run then had none.

**What that left.** That rule alone left a true repeat on the very next beat unjudged if only new receivers heard it, which three tests forbid. So the next beat is excepted, and a hidden delay of 0.25 to 0.7 s still gives a second `seq`. A whole `growth` with it, seed 9502, had 11 of 266,184 timed messages judged twice, where it had 145. All were in the first six seconds of the cold start, so `bench growth` still exited 1.

**Cure.** The root was that a small group's first level passed for proof. The model now marks a zero as young until it has held in a wide group, and a young zero shows no repeat and no order.
The special case is gone. Seed 20485 of the mixed faults has the same fault, and there we did read the zeros: they moved by 0.85 s between two copies of one message. See [one-sided proofs](../one-sided-proofs.md).

**Test.** `test_two_slow_feeds_whose_young_zeros_hide_one_delay_add_no_verdict` in tests/core/engine/test_order.py.
