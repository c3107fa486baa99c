# A long spool that was dated before its feed's last frame was taken for a flood

Found by an independent test of the fixes to the feeder. Of a 50-minute spool's 48,000 messages, 960 got no verdict when NTP set the clock just after a
reboot, and 16,000 when the spool took over the feed of the receiver's other connection.

[The cure for a stepped clock](feeder-clock-step.md) had stopped a feed's time from going back, and we had tried it only on 25 s. It also stops that time
from going on until the spool catches up, so a long one had nothing but its savings.

After a step back of over 60 s the feed's time now runs on from where it was. Doing so after every step would let a feeder earn time by going to and fro. A long
step needs an old piece, and those are [held to the node's clock](redial-evades-flood-limits.md) as well. Both triggers now leave 0 of 48,000 unjudged.

Test: `test_a_long_spool_that_is_dated_before_what_its_feed_last_sent_is_charged_to_its_own_time` in tests/live/ingest/test_batcher.py.
