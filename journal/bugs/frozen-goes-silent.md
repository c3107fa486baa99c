# A frozen aircraft had no verdict for 10 to 34 s, while a counter showed each repeat

A regression of 0.6. Found by an independent test on another simulator's thin coasts, with no fault. One receiver alone heard a frozen aircraft, and its feed stalled once for 2 s. Six copies then came in 10.3 s, and none was judged.

**Cause.** A repeat was shown either by a count or by a proven time. The count was of one source's copies against all sendings so far, and after minutes of hearers taking turns no source was within dozens of that. So everything rested on times.
A lone counter proves a time only if it is prompt, and after one stall the model calls its feed `queued` for some seconds. A feed that flushes slowly failed in the same way. The rule of 2 s left out every copy that had a zero.

**Fix.** A counter that provably heard the latest sending now takes that sending's number, and counts on from there (`registers.rank`). If it has missed some since, the first live copy that ends a silence gets a late verdict. See [doubt and silence](../doubt-and-silence.md).

**Test.** `test_a_lone_counter_shows_each_repeat_though_others_heard_more_and_its_feed_has_stalled` in tests/core/engine/test_silence.py, and the check `silence` in the worlds of mixed faults.
