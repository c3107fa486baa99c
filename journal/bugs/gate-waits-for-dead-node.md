# With one storage node down, another that has lost power or has another disk waits

**Limit.** Found by a review of the gate. It once held for every restart. A crash, an orderly restart and a full disk now [carry a proof](../carrying-the-proof.md), and
five replicas let any disk in with one other down. What is left is a start with no proof, on three replicas or with two others down.

**How it shows.** There is no majority, and so no verdict, until the first returns or somebody gives `--trust-disk`.

**Cause.** After a loss of power, a disk and an old copy of it can be the same, bit for bit, and no memory is left to tell them apart.

**Why it is a limit.** Letting it in could vote saved alerts away, so the wait is the safe answer. [Two kinds of further
evidence](../old-and-damaged-disks.md) were tried and failed. No rule that asks only the two that are there can tell these apart:

| | what happened after C fell silent for A, and A and B committed entry 10 |
| --- | --- |
| harmless | B lost power, and started again. |
| a loss | A was cut off as B came to reach C. B and C committed entry 11. C died, and B's machine came back on a copy that ends at 10. |

In both, A's disk and memory and B's disk are the same. Keeping B's routes from C until B has caught up, which the gate [can now do](gate-votes-away-writes.md) for groups, does not help:
A and B would write another entry 11. A cure needs a witness outside the three disks, which is a fourth machine.
That witness would have to learn of every commit before it is acknowledged, or agree to shut C out first. In three data centres it would itself be lost one time in three, so none was built.

**The way out works with lanes withheld.** Three real servers came back each ahead in one lane, and one died while another still had lanes withheld. That one waited until it was given `--trust-disk`.
Every lane then took writes, and nothing was missing, in three runs of three. In a first try the server died while it held the only whole copy of a lane, and that lane waited for it in spite of the option.

**Two dead machines hold up only what shares a lane with them.** On seven real machines in three data centres, two of one data centre were killed. The third there restarted and became ready with no help,
and both dead ones were then removed, 103 s after their death. That was one run, with no load. A restart that does share a lane with a dead machine is the case above, for that lane.
If the two dead are a lane's majority, no removal ends, since its last writes may be on their disks alone.

**Tests.** `test_the_wait_for_a_dead_peer_saves_writes_that_the_other_two_cannot_know_of` in tests/storage/log/test_admission.py builds both worlds. Their reports are equal, the gate waits and names the peer, and going on loses a write in one.
test_withholding.py has the way out. [The pairs of faults](../pairs-of-faults.md) that come to this are listed, and [a like wait with every node up](interrupted-moves-lock-gate.md) has its own file.
