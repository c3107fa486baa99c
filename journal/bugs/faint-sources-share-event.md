# Two faint sources that come on together can share an event

**Open.** Found by `benchmarks/interference.py`. If two sources come on within 5 s of each other, and each spares most of the aircraft in its reach, a few spared ones between them are no evidence of a gap.
They are then one event, whose area covers both.

Evidence of the gap does build up as more aircraft cross it. But an event never splits, since programs rely on its members staying. A split that is told as the end of one event and the opening of two would cure this.

**Test.** `test_two_faint_sources_that_come_on_together_are_two_events` in tests/live/delivery/test_sources.py is expected to fail.
