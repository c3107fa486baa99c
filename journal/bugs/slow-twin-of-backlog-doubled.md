# A slower path's copies of a paused node's backlog were exported twice

Found by an independent test on a cluster. Four receivers with no counter had a second path that was 5 s slower, and the first one's data centre paused for 8 s. 560 receptions were exported twice.

**Cause.** A dated row that came over 2.5 s after an undated one was never its twin, whatever their stamps showed. But with no counter, a row's time includes its path's delay.

**Fix.** [Whole streams are lined up](../lining-up-streams.md), and that bound holds only for a pair that nothing else speaks for. The cost is in that entry.

Test: "the faster one is paused", in tests/history/archive/test_lining_up.py.
