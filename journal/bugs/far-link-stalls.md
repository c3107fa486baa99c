# Between distant data centres, `delayed` still shows for a few seconds now and then

**Open**, though four causes are traced and cured:

- [BBR slowed one connection to a crawl](../bursts-on-long-links.md) after a lone retransmission.
- A standby [kept the patience of an earlier tenure](../losing-a-data-centre.md#all-eighteen-at-peak).
- Lanes [leapt while in use](../failing-over-far-apart.md#where-lanes-are-led-meanwhile), and could end up led from far away.
- A writer [waited 1.5 s for a standby](../failing-over-far-apart.md#the-answer) that had called its takeover off.

**What is left.** With no fault, a gateway is up to 1.2 s behind at peak, and `delayed` begins at 1.75 s. In [36 losses, a healing and an upgrade](../data-centre-runs.md#losing-a-data-centre) on nine machines, these remained:

| when | why, as far as is known | not tried |
| --- | --- | --- |
| One cut of the middle data centre left streams 5.1 s behind, with a p99 of 5.2 s. | Its standby took over 3.9 s after the cut began. That cut took up to 3.1 s to reach every machine, so the writer may have been heard for some of that time. Five other clusters took 1.3 to 2.7 s in the same cut. Streams stayed `delayed` for 4 s more, which is not traced. | Cutting machines off one after another, in simulation. |
| Two changes of engine in three, for half a second. | The takeover groups the last 5 s of receptions. | Grouping them before the fence. |
| Twice with no fault, for under 0.2 s. | Not traced. | |

[An independent test of two failures](../checking-two-failures.md#what-did-not-hold) found it far more often: in 8 to 21% of statuses, while no verdict took over 3.1 s. Its hosts were starved, and the cause is not traced.
Since [the status goes by place](../status-by-place.md), lagging nodes no longer delay an operator that lacks nothing. That run was not repeated, and the other suspect remains: `delayed` begins when a watermark is 1.75 s old, because the engine may hold a message until 3.25 s after it was sent.
With two of six machines dead and 500 aircraft, none of 423 and of 426 statuses said `delayed` from 10 s after the loss (`python -m benchmarks.failover lose-two`, before and after this release's work on failover). So the loss alone does not cause it.
In the whole `world`, streams were typically 2.0 s behind over a run with a cut, and 78% of statuses said `delayed`.
In a later run, most of that was [one starved survivor's backlog](../a-starved-survivor.md), and shards that waited for its log. A tick that said how old its oldest unjudged message is would [gain nothing](../a-starved-survivor.md#not-built).

Tests, expected to fail: the three timed promises on data centres in tests/faults/test_partitions.py.
