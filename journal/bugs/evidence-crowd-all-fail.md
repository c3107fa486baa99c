# Many evidence queries at once all failed, with the wrong cause

An independent test left it as a lead, and we confirmed it with `up`, 300 receivers and 800 aircraft on three cores.

**Cause.** A query decodes two minutes of its shard's ticks, which took 0.35 s. All shared the gateway's one thread, so from about 35 at once none ended within its 12 s.
Every such timeout was answered "this gateway cannot reach storage".

**Fix.** Evidence queries take turns as replays do, one for each operator and four in all. A gateway that times out while it is linked to storage says that it is busy, or that storage is slow.
We set no limit on how many may wait, since a program that asks for twenty at once works today.

| at once | answered before | after |
| --- | --- | --- |
| 10 | 10, from 3.3 s | 10, from 0.4 s |
| 50 | 0 | 32 |
| 200 | 0 | 30 |

The second run was of a restarted cluster with no live traffic. A verdict stream paused for at most 0.34 s in either.

The rest failed because their wait for a turn counted towards the 12 s. It no longer does: a query may wait two minutes, as a replay may, and one whose client leaves is dropped.
In a test with slowed reads, all of 50 are answered. The run above was not repeated.

**Cost.** A query that waits for an archive file holds up its operator's others on that gateway, for up to 12 s.

**Tests.** The last three in tests/live/gateway/test_evidence.py.
