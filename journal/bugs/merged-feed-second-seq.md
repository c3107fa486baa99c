# With no counters, a feed that merges radios gives messages a second `seq`

Found by an independent test of detection. 4e097ac has as many.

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

**Second fix.** The rest came from a quiet feed, and from every feed's first two seconds, which have too few positions to measure by. All that we traced had both copies in one batch.
A batch holds what was heard since the one before. If that is under 0.4 s, and no burst, it is too short for two sendings. So equal bytes in it, at two levels and with no other message of that aircraft between, are an echo.
That needs no learning. In a world of 28,450 messages, 80 spare verdicts became 1.

A draining queue can put a true repeat in such a batch, and it then gets no verdict of its own.

**Open.** In the one that is left, both radios gave the same level. Not asking for two levels cured it, but then backlogs that no burst gave away lost copies as echoes. So did waiving that only for feeds that had just doubled others.
Radios that are over 0.3 s apart are not helped either.

Tests: tests/core/intake/test_repeats.py, and tests/core/engine/test_merged_feeds.py, where an expected failure allows no spare.

**Cure.** With [counting and proof](../counting-and-proof.md), a repeat that one connection with no counter brings at the very time of a known sending gets a late verdict. That is safe whether it is a repeat or a second radio's copy.
