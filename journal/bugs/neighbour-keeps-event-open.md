# A neighbouring source can keep an event open after its own has stopped

**Open.** Found by `benchmarks/interference.py`. A spell belongs to the event that explained its beginning. If a second source then holds that aircraft, it still counts as the first one's victim.
So where two areas overlap widely, the first event stays open and is dated late, until those aircraft have left.

Aircraft that are in another event's area could be left out of the count, but then two overlapping sources that are both on could end each other's events.

**Test.** `test_an_event_ends_though_another_source_holds_half_of_its_victims` in tests/live/delivery/test_sources.py is expected to fail.
