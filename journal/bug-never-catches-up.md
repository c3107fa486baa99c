# With two connections at peak, one fault could leave the cluster behind for good

Found by the fault rig. The cause is treated, but the cure has not been shown at peak. A late second copy opened a message and searched history, which
nearly doubled a shard's work.

It is now dropped as it is taken in. My wrong guess was that this would be enough: unpacking a page for each copy still cost 1,064 ns, against
about 900 before. A late stream's next copy lies a few records after its last, so each aircraft now keeps a bookmark in its history.

| a second copy, among 1,800 aircraft | ns |
| --- | --- |
| prompt | 182 |
| 20 s late, a second's worth at once | 280 |
| 20 s late, a tick's worth at once | 425 |

A first copy took 1,094 ns in that run. These are the least of five runs on a busy machine. The pacer's budget is unchanged.

Test: `test_a_further_copy_of_a_closed_message_opens_nothing` in tests/core/engine/test_repeats.py.

Overloaded clusters also gave some hundreds of second `seq`s in [two independent checks](fault-checks.md#an-independent-check-of-713cac0). Those were not traced.

Its promise is an expected failure in tests/faults/gating.py, but the small worlds of CI do not show the bug.
