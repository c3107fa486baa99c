# With no counters, a feed that merges radios gives messages a second `seq`

Open, and cured in part. Found by an independent test of detection. 4e097ac has as many.

`simulate sick --seed 3101 --set clocks=missing --set duration_s=150`, where 1% of feeds merge two radios, gave 4,084 of 423,799 messages a second `seq`.
With no merged feed it gave 56, and with real clocks 97.

**Cause.** Equal bytes that come twice on one connection are [counted as two sendings](../counting-repeats.md). Intake spared only a feed that doubled 15% of its positions,
and only within one sweep. The two copies were mostly under 0.1 s apart, but so are true repeats in a burst.

**Fix, in part.** A burst shrinks time, but not the stream. Intake follows how many positions usually lie between an aircraft's messages of one parity, by their tenth percentile.
Equal bytes within a quarter of that and 0.3 s, with no other message of that aircraft between, are an echo. The run above now has 547 second `seq`s, and 415 messages with no verdict where it had 411.

| in a world of 80 s where 6 of 60 feeds are merged | messages with a verdict too many |
| --- | --- |
| before | 1,399 |
| the percentile learned from 1 up | 585 |
| in longer steps at first | 273 |
| from the feed's count of positions down, leaving out second turns | 88 |

`benchmarks.repeats` is as before, but for 3 more merged repeats in 397,000 messages with no clocks, which no receiver had shown.
Measuring the distance by the feed's rate of frames was set aside untried, since a connection that begins with a burst has no rate.

**What is left.** Two radios pass on one message, or one radio hears it twice and is slow with the first. The safe answer is a spare verdict. A feed that hears few aircraft has too few positions to measure by: 57 of those 88 came from one with 20 a second. Radios that are over 0.3 s apart are not helped either.
Untried: setting a feed aside if it alone keeps doubling what other hearers bring once.

Tests: tests/core/intake/test_repeats.py, and tests/core/engine/test_merged_feeds.py, which allows spare verdicts for 0.5% of messages, and only for those that a second radio doubled.

**Still open.** Bytes that were sent once are owed one `seq`, and a cure is untried. An expected failure in test_merged_feeds.py allows no spare.
