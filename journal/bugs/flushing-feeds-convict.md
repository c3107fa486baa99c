# Feeds with no counters that are all written every 2 s convict honest aircraft

Found by an independent test of detection. The incidents are the fingerprint's, and unconfirmed.

**How it showed.** Twenty sound receivers each flushed at their own phase, from no model. Of 30 honest aircraft, 11 and 5 had an incident in two worlds, the first after 11 s. 2335af33 gives 12 and 6.
At 4 s there were 9 and 4, where 63459941 gives 5 and 2.

**Controls.** There is none at 1.5 s, or if four feeds do not flush, or if 30% have counters, or if the flushing begins after 100 s.

**Cause.** Our own skies show it with 250 aircraft, for 4 of 750, and not with 100, so a feed must be busy. Each gap ends its span of listening, so no receiver's silence counted.
But hearing still did, and that alone favours any place nearer the middle of the hearers. We had wrongly guessed that tallies lost copies.

**Fix,** in `fingerprint/panel.py`. Where most hearers are not known to have listened throughout, only their levels and horizons count. The four worlds now have no false incident, where they had 29.

**Cost.** It is heavy where every feed is like this. In three of our skies with such feeds, honest cleans fell from 10 to 3%:

| 90 spoofs that enter | alerted | false incidents, of 750 |
| --- | --- | --- |
| 105 km out | 21, now 2 | 3, now 0 |
| 200 km | 64, now 23 | 6, now 0 |
| 600 km | 90, now 79 | 3, now 0 |

An independent test found a cost in quiet skies too. Where 9 of 14 feeds flush, 44 of 54 spoofs were alerted, and 52 before.

`unbatched` and `no-clocks-untrained` alert as before. Spans that bridge a feed's regular gaps should win that back, and are untried.

Test: `test_busy_feeds_that_are_all_written_every_2_s_open_no_incident` in tests/core/engine/fingerprint/test_limits.py. The next is expected to fail, for the missed spoofs.
