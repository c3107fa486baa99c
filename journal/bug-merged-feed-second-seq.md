# With no counters, a feed that merges radios gives messages a second `seq`

Open. Found by an independent test of detection. 4e097ac has as many.

`simulate sick --seed 3101 --set clocks=missing --set duration_s=150`, where 1% of feeds merge two radios, gave 4,084 of 423,799 messages a second `seq`.
With no merged feed it gave 56, and with real clocks 97.

**Likely cause,** from reading the code. Equal bytes that come twice on one connection are [counted as two sendings](counting-repeats.md), and with no counter
nothing shows that the feed has two radios.

Untried: setting a feed aside as merged if it alone keeps doubling the messages of moving aircraft, which other hearers bring once.

Test: tests/core/engine/test_merged_feeds.py, whose merged case is expected to fail.
