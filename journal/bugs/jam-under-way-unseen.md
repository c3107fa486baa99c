# A jam that was under way when listening began opened no event

Found by an independent test of `score`. Forty aircraft had no fix for 165 s, among 400.

**Cause.** An aircraft that was never placed was known only by its hearers, so every aircraft with a fix within 300 km more was counted against it.

**Fix.** It is placed by its track if it has one. Otherwise the spared aircraft are placed by their hearers too, so that like is compared with like. With clocks and without, four such worlds each gave one event in 6 to 7 s.

**Test.** `test_a_jam_that_is_under_way_when_listening_begins_is_an_event` in tests/live/delivery/test_sources.py. [A few victims are not enough](small-source-under-way.md).
