# A second passing error still cost `skywatch feed` a file of its spool

Found by an independent test of [the first fix](passing-error-drops-spool.md), with read errors of about a second.

| how it showed | cause | fix |
| --- | --- | --- |
| Errors at two starts in a row: 1,203 of 2,288 frames were never sent. | An unread file is sealed under a number beyond its pieces. Later pieces go on from there, and the second start did not know that. | An empty file's name records the leap, before any such piece is written. |
| An error at a start, and one over 30 s later: 602 of 2,367. | The time between two failures counted as failing, though nothing had been tried. | At most 2 s of it counts. An ingest node's held files had the same mistake. |

The same test saw that `skywatch feed` no longer logged its recoveries, since the command had set up logging first. That is mended too.

**Cost.** A file that is really bad is tried at least 16 times.

**Tests.** `test_reads_that_fail_at_every_start_lose_nothing` and the next in tests/feed/test_spool.py, and the last of tests/live/ingest/test_damage.py.
