# A cut-off node dropped the first copies of feeds whose other path had stalled

Cured. Found by an independent check of the promises. In two loaded runs with uneven feeders, 392 and 816 receptions were exported with a `server_time` up to 18.7 s after their first.

**Cause.** A [receipt](../second-copies.md) had no time. So a returning node dropped its backlog for copies that the other node had read far later.

**Fix.** A receipt has its run's mean server time, and a run that came over 1 s sooner is kept. An older node is sent receipts with no time, on their old subject, so a rolling upgrade doubles no logs.

| other option | why not |
| --- | --- |
| No receipt for a late run | Every run is late in an overload, which would then double the logs. And a path that is steadily slow shows no lag. |
| Keep any run that came sooner | Half of all live runs do, by a fraction of a tick. |

The first of those runs now has none, by a check that allows 1.5 s. A `server_time` can still be about a second after the first. **Cost.** A receipt takes 32 bytes, and took 24.

**Every first time.** A receipt now names the receptions of one read, so its time is exact, and the other node keeps each copy that it read a tick or more sooner. Nodes read at the same ticks, so a smaller difference means nothing.
Keeping a whole run would have doubled half of them. Keeping single copies doubles only the share that straddles a read, which is the paths' difference over the time between reads.

Three simulated nodes, 600 receptions a second for 30 s, with entries of 0.2 s. Each cell is before; after.

| the nodes' paths, in ms | receptions that lost their first time | copies recorded | bytes a reception in the logs |
| --- | --- | --- | --- |
| 0, 0, 0 | 0; 0 | 1.000; 1.000 | 14.8; 14.8 |
| 0, 10, 20 | 3.3%; 0 | 1.000; 1.034 | 14.9; 15.6 |
| 0, 20, 60 | 9.7%; 0 | 1.000; 1.097 | 14.7; 16.2 |
| 0, 50, 100 | 16%; 0 | 1.000; 1.161 | 14.5; 16.7 |
| 0, 300, 100 | 7.8%; 0 | 1.000; 1.078 | 13.3; 14.3 |
| 0, 700, 0 | 0; 0 | 1.000; 1.000 | 13.1; 13.1 |

With entries of 0.4 s it saves: a run of one read is matched sooner than a run of two. The same rows went from 1.405, 1.511, 1.562 and 1.580 copies to 1.275, 1.383, 1.469 and 1.386, and the others stayed at 1.
A node that returns from a cut must now record that share of its backlog too, if its path is the faster.

| not chosen | why |
| --- | --- |
| Stop waiting for receipts once a copy was the sooner | A sparse feed's runs are single copies, so chance ended the wait, and 5 to 6% more were recorded twice for nothing. |
| Let the sooner node lead | Not built. It would bring the cost near 0, but both nodes must agree on it, and jitter would make them swap. |
| Send receipts for the copies that are kept | The other node can use none, and would hold them for 12 minutes. |

Tests: `test_every_reception_keeps_the_time_of_its_first_read`, and the two before it, in tests/live/ingest/test_second_copies.py.
