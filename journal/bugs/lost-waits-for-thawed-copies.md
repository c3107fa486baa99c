# After an outage with a paused node, `lost` could come after a status that says all is on time

It needed two faults at once, and no verdict was lost or wrong. On a real cluster it showed twice, for 3 and 27 aircraft that had been unheard for 17 to 39 s. Their `lost` came 1 to 7 s after such a status.

**Cause.** Silence is counted from the first arrival of an aircraft's last message. A node that thaws reads its copies late, and they are judged before the other node's, which arrived in time but were held up.
So `last_heard` is the thaw. The earlier copies come when the message already has its verdict, and lower nothing.

**Cure.** A copy that is dated no sooner than the last numbered message, and arrived over a second before `last_heard`, lowers that to its own arrival. Only a held log gives such a copy.
It needs no match of bytes, so it also serves for repeats, and where the held log has later messages than the thawed node. Silence still counts from no sooner than the sending of any message that got a late verdict.

We did not count from the time of sending, since an aircraft that only a slow feed hears would be `lost` after each message.

If the thawed copies have no counter and get late verdicts, nothing dates them but their arrival, and `lost` still comes 10 s after the thaw. The cluster run has not been repeated.

Tests: tests/core/engine/test_lost.py.
