# Statuses said `delayed` as a data centre failed, where only `partial` seemed due

Traced: those statuses are right, and the failover is what is slow. An independent test at peak killed or froze one data centre, and 3.4% of its statuses were `delayed`.

**What we ran.** `datacenters --machines 3 --world medium --lost 30 --seed 4101 dc1-loses-power dc2-freezes dc3-loses-power`, once, on four busy cores.

| fault | `delayed`, in seconds after it began | the largest `lag_s` | the longest wait for a verdict |
| --- | --- | --- | --- |
| the first loses power | 1.5 to 2 | 2.0 | 3.5 s |
| the second freezes | 1.5 to 3.5 | 3.4 | 5.3 s |
| the third loses power | 1 to 1.5 | 2.0 | 3.8 s |

No other status was `delayed`, in the faults or after them. In each of these the shard's own watermark was over 1.75 s old. None came from counting two data centres as behind.

A second run, with uneven feeders on overloaded cores, was also `delayed` for 6 s with no lag, 12 s after a return. The rig's feeder had stalled for 4 s, so every node's frames were that late, and the status was right.

**Why the limit stays.** A message may be 2 s on its way, and then waits up to 1.25 s for its copies. So with an older watermark, a verdict may be missing 5 s after its message, which is what `delayed` promises to show. In the freeze, five deliveries were that late.

| option | why not |
| --- | --- |
| Raise the limit to 3 s | A message on a slow feed would be overdue under an on-time status. |
| Have each tick say when its oldest unjudged message was sent | Not built. That time is not known for a message that no counter heard, so one such message in a shard brings the same limit back. |

So only a quicker failover shortens it: see [one failure breaks 5 s](one-failure-breaks-5-s.md).
