# Feeds with no counters that are all written every 2 s convict honest aircraft

Open, and no cure has been tried. Found by an independent test of detection. The incidents are the fingerprint's, and unconfirmed.

**How it showed.** Twenty sound receivers each flushed at their own phase, from no model. Of 30 honest aircraft, 11 and 5 had an incident in two worlds, the first after 11 s. 2335af33 gives 12 and 6.
At 4 s there were 9 and 4, where 63459941 gives 5 and 2.

**Controls.** There is none at 1.5 s, or if four feeds do not flush, or if 30% have counters, or if the flushing begins after 100 s.

**Cause.** Untraced. Our own skies show it with 250 aircraft, for 4 of 750, and not with 100, so a feed must be busy. We suspect that intake takes each large batch for a backlog, and that tallies then count only its first copies.

Test: `test_busy_feeds_that_are_all_written_every_2_s_open_no_incident` in tests/core/engine/fingerprint/test_limits.py, which is expected to fail.
