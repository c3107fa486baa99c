# A cut-off node dropped the first copies of feeds whose other path had stalled

Open for under a second. Found by an independent check of the promises. In two loaded runs with uneven feeders, 392 and 816 receptions were exported with a `server_time` up to 18.7 s after their first.

**Cause.** A [receipt](../second-copies.md) had no time. So a returning node dropped its backlog for copies that the other node had read far later.

**Fix.** A receipt has its run's mean server time, and a run that came over 1 s sooner is kept. An older node is sent receipts with no time, on their old subject, so a rolling upgrade doubles no logs.

| other option | why not |
| --- | --- |
| No receipt for a late run | Every run is late in an overload, which would then double the logs. And a path that is steadily slow shows no lag. |
| Keep any run that came sooner | Half of all live runs do, by a fraction of a tick. |

The first of those runs now has none, by a check that allows 1.5 s. A `server_time` can still be about a second after the first. **Cost.** A receipt takes 32 bytes, and took 24.

Tests: the last three of tests/live/ingest/test_second_copies.py, where a lead of half a second is expected to fail.
