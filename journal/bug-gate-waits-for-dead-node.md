# With one storage node down, another that restarts waits for an administrator

Found by a review of the gate.

**How it showed.** There is no majority, and so no verdict, until the first returns or somebody gives
`--trust-disk`.

**Cause.** A crashed disk and an old copy of one can be the same, bit for bit.

**Open.** Letting it in could vote saved alerts away, so the wait is the safe answer. [Two kinds of further
evidence](old-and-damaged-disks.md) were tried and failed. No rule that asks only the two that are there can tell these apart:

| | what happened after C fell silent for A, and A and B committed entry 10 |
| --- | --- |
| harmless | B crashed, and started again. |
| a loss | A was cut off as B came to reach C. B and C committed entry 11. C died, and B's machine came back on a copy that ends at 10. |

In both, A's disk and memory and B's disk are the same. Keeping B's routes from C until B has caught up, which the gate [can now do](bug-gate-votes-away-writes.md) for groups, does not help:
A and B would write another entry 11. A cure needs a witness outside the three disks, which is a fourth machine.

**Test.** `test_a_server_that_restarts_while_another_is_down_needs_no_administrator` in
tests/storage/log/test_admission.py. It is expected to fail.
