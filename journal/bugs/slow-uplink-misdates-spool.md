# A spool that drained over a slow uplink was misdated

Found by an independent test of feeders, with 20 spools on lines of 48 kbit/s. `time` was up to 16.3 s out, 27 of 10,840 messages had two
verdicts, and 18 values of `after_seq` were wrong. The feeder stamped each piece's age as it wrote it, up to 256 KiB at once, and the
node counted from when it read it. The wait between was left out.

A piece now also says when it was written, by the feeder's uptime. The question was how to tie that to the node's clock.

| option | why not |
| --- | --- |
| Once, at the greeting | A pause or a step on either side misdates all that follows. |
| The least delay seen, rising slowly | The same, until it has crept back. |
| Afresh whenever the feeder is not behind | That piece may be the first to queue, and its wait is then built in for the whole backlog. |
| **Between two bounds** | One more number in each Ack and two in each piece. |

A piece cannot arrive before it was written, nor be written before an Ack that it knows of. The node keeps the clocks' difference within
those, and needs no rate of drift and no timer. Each side ignores the other's new fields, so releases can be mixed; a feeder of 4e097ac keeps
the old error until it is upgraded.

The same test now has no second verdict among 10,813, no wrong `after_seq` among 2,781, and `time` within 0.3 s.

Tests: `test_a_spool_that_queues_on_a_slow_line_keeps_its_age` and the next, in tests/live/ingest/test_batcher.py.
