# After an outage with a paused node, `lost` can come after a status that says all is on time

**Open.** It needs two faults at once, and no verdict is lost or wrong. On a real cluster it showed twice, for 3 and 27 aircraft that had been unheard for 17 to 39 s. Their `lost` came 1 to 7 s after such a status.

**Cause.** Silence is counted from the first arrival of an aircraft's last message. A node that thaws reads its copies late, and they are judged before the other node's, which arrived in time but were held up.
So `last_heard` is the thaw. The earlier copies come when the message already has its verdict, and lower nothing.

| cure | why it is not built |
| --- | --- |
| Count from the time of sending, where that is proven. | An aircraft that only a slow feed hears would be `lost` after each message. |
| Lower `last_heard` when an earlier copy of the last message comes. | The likeliest. But `last_heard` is the latest over all messages, so it must be shown that `lost` cannot then come early. |

Test, expected to fail: `test_and_at_once_after_those_copies_though_a_paused_nodes_later_ones_came_first`, in tests/core/engine/test_lost.py.
