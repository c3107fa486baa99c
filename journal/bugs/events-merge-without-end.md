# Neighbouring jammers' events merge into one, thousands of kilometres wide

**Open.** Found by an independent test of limits. 49 jammers, 720 km apart, gave one event of radius 1,799 km, with a source "within 81 km".

**Cause.** Nothing limits the size of a merger, and each makes the next easier.

**Test,** expected to fail: in tests/live/delivery/test_open_events.py.
