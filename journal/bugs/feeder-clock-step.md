# A step of the feeder's clock turned its spool into a flood

Found by an independent test of feeders. The wall clock stepped an hour either way during an outage, as a Raspberry Pi's does
when NTP first answers. About 1,000 of 2,530 messages got no verdict, and 115 were dated over a minute out. Now none is either.

There were two mistakes. The feeder aged pieces by its wall clock. And the node charged a frame to its own time even if the
feed had already sent later ones, so the allowance seemed spent far into the future.

Each piece now holds a boot id, the uptime and the wall time, and is aged by uptime. The limits never go back in time, which also
covers feeders of 4e097ac, and pieces that are sent again.

Across a reboot only the wall clock is left. We first meant to send "age unknown", but then a long spool arrives as one burst,
and is a flood again. Instead the pieces keep their spacing, the wall clock gives only the gap, and the node drops their
`clocked` flag. They are judged, but their times are not evidence, even when the clock was right. The same goes for a spool
that an earlier release wrote.

Tests: `test_a_step_of_the_wall_clock_changes_no_age` and the next in tests/feed/test_spool.py; in tests/live/ingest/test_batcher.py,
`test_a_spool_that_is_dated_before_what_its_feed_last_sent_is_no_flood` and the one before it.
