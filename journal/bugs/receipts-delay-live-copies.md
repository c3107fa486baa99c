# A healthy node dropped live copies for a log that had a backlog

Cured as staged. Open for about 20 other late verdicts a run, which are not traced and have no test.

**How it showed.** On nine machines at peak with uneven feeders, 60 verdicts came after 5.1 to 6.4 s, just after a data centre returned. Statuses were not `delayed`, though a healthy node had been sent each message.

**Cause,** which we staged. That it is what the cluster met is inferred. Where the returning node had a receiver's faster path, its receipts came before the other node's copies, which were then dropped.
Shards put off a log that is giving a backlog, so those messages waited for it. With like paths the healthy node records first, which hid this.

| option | outcome |
| --- | --- |
| Send no receipt for fresh copies during a backlog | A node with a short backlog of its own then left a cut-off one without receipts. In three of four simulated cuts, that one's backlog had not gone after 45 s. |
| **A node that is well keeps its live copy, if the receipt is from one that is not** | Kept. In 6 s of the staged return, 240 copies were only in the backlogged log before, and none after. |

Those copies are recorded twice for as long as the other node is unwell. No cluster at peak has run the cure.

About 20 other verdicts in each such run came late under no `delayed`, some by the whole cut. Most coincide with a reception that was exported twice, so we take them for a held twin that was judged as a further sending.

Test: tests/live/ingest/test_second_copies.py.
