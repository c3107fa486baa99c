# Slow feeds that were tied only to each other passed for prompt

Found in a world of mixed faults. Seed 365 had 120 messages judged twice and 108 out of order.

**Cause.** A new calibrator has no earlier copies, so for 9 s five feeds that were 9 s behind could be tied only to each other. Some of their counters stepped and lost their bounds.
Their own arrivals then gave the level, and all five were dated 8.7 s late, as surely as any tied feed.

**Fix**, in `radios/zeros.py`. A group of half its members' former size, or less, cannot raise their zeros by over a second. Feeds that are known to be slow get no first zeros from each other.
Protecting only the members that had not stepped changed nothing: the others did the harm.

Tests: tests/core/learning/radios/test_zeros.py, and that seed in tests/core/engine/test_mixed_faults.py.
