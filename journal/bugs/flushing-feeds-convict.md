# Feeds with no counters that are all written every 2 s convict honest aircraft

**Open.** The false incidents are cured. Open for the spoofs that are missed where batches hold over 1,000 frames, or come over 4 s apart. Found by an independent test of detection. The incidents are the fingerprint's, and unconfirmed.

**How it showed.** Twenty sound receivers each flushed at their own phase, from no model. Of 30 honest aircraft, 11 and 5 had an incident in two worlds, the first after 11 s. 2335af33 gives 12 and 6.
At 4 s there were 9 and 4, where 63459941 gives 5 and 2.

**Controls.** There is none at 1.5 s, or if four feeds do not flush, or if 30% have counters, or if the flushing begins after 100 s.

**Cause.** Our own skies show it with 250 aircraft, for 4 of 750, and not with 100, so a feed must be busy. Each gap ends its span of listening, so no receiver's silence counted.
But hearing still did, and that alone favours any place nearer the middle of the hearers. We had wrongly guessed that tallies lost copies.

**Fix,** in `fingerprint/panel.py`. Where most hearers are not known to have listened throughout, only their levels and horizons count. The four worlds now have no false incident, where they had 29.

**Its cost** was heavy where every feed is like this. In three of our skies with such feeds, honest cleans fell from 10 to 3%:

| 90 spoofs that enter | alerted | false incidents, of 750 |
| --- | --- | --- |
| 105 km out | 21, now 2 | 3, now 0 |
| 200 km | 64, now 23 | 6, now 0 |
| 600 km | 90, now 79 | 3, now 0 |

An independent test found a cost in quiet skies too. Where 9 of 14 feeds flush, 44 of 54 spoofs were alerted, and 52 before.

`unbatched` and `no-clocks-untrained` alert as before.

## Spans that bridge the gaps

We had blamed the gap between batches, but frames are spread over it, and it ended no span. Four other things did, or hid it:

| cause | fix |
| --- | --- |
| The mean gap is of the last 200 frames. At the end of a longer batch it is nearly nil, so any lag seemed to fill readsb's buffer. Feeds with counters had this too. | A long batch's own mean gap counts. |
| Frames in mid-flush that give no position are only counted, so a batch of them seemed one long silence. | A span holds within one flush. |
| The first two batches were counted over one gap. The usual flow was then doubled, and frames seemed missing for a minute. | The first is not counted. |
| The oldest copies of a batch made the feed seem behind, as on a narrow line. | In `panel.py`, a feed whose newest copies are steadily prompt is not queued. |

The third fault had been hiding another: without it, a line that stalled every second from its start vouched for 1,015 dropped frames. A first batch of over 1,000 now counts as a full buffer.

Three fresh worlds to a row, each with 20 receivers, 250 honest aircraft and 30 spoofs that enter 200 km out:

| feeds | alerted, of 90 | honest cleans |
| --- | --- | --- |
| written every 1.5 s | 68, now 89 | 27, now 44% |
| 2 s, on the seeds that we worked with | 54, now 89 | 3, now 33% |
| 2 s, spoofs 105 km out | 36, now 88 | 5, now 35% |
| 2 s, five receivers | 1, now 47 | 0, now 4% |
| 2 s, and eight receivers drop out | 25, now 87 | 5, now 34% |
| 2 s, and seven are 3 s behind and drop 60% | 22, now 86 | 1, now 22% |
| 2 s, with 60 or 100% counters | 90, as before | 94%, as before |
| 3 s | 40, now 89 | 5, now 25% |
| 4 s | 36, now 76 | 4, now 11% |
| 6 s | 34, as before | 3%, as before |

None had a false incident or a far claim clean. Nor did 24 worlds of `benchmarks/fingerprint_odds.py` with feeds written every 2 or 3.5 s.

**What is left.** A batch of over 1,000 frames may be all that a full buffer kept, so it vouches for nothing.

Tests: `test_busy_feeds_that_are_all_written_every_2_s_open_no_incident` and the next, in tests/core/engine/fingerprint/test_limits.py. tests/core/intake/test_uptimes.py has the spans, with large batches as an expected failure.
