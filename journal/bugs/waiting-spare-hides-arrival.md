# With no counter, a copy that waits for a receipt can hide its message's first arrival

**Open.** Found by reading, and then staged with no cluster. One run of a real cluster that aimed at it found nothing.

A [spare's](../spares.md) copies wait 0.4 or 0.8 s, while its log's watermark goes on. So `held_from` says that all arrivals are known when they are not, and a message with no proof of order can take a `seq` after one that was sent and arrived later.

We staged the worst case in seeds 330001 to 330040. All or a third of the receivers have no counter, each has two connections, and the faster one's copies always wait 0.8 s.

| | wrong orders, of 370,048 messages | late |
| --- | --- | --- |
| nothing waits | 0 | 85,966 |
| copies wait | 1 | 89,428 |
| copies wait, and `held_from` is 0.8 s earlier | 0 | 90,203 |

The one was in feeds that were 4 s behind, and its arrival was 0.13 s before the other's. The last two rows had two and three more, just after a cut had drained. We leave those out, since there the staging delayed the backlog past the end of its hold.

**Not built:** the last row. It makes another 0.2% of those worlds' messages late, and we have not measured it against the 99.9% that must get a `seq` with no fault.
The exact cure is for an entry to say when its oldest waiting copy was read, leaving out those that are no sooner than the other node's.

Test, expected to fail: `test_a_first_copy_that_waits_for_a_receipt_gives_no_wrong_order` in tests/core/engine/test_open_bugs.py.
