# A neighbouring source kept an event open after its own had stopped

Found by `benchmarks/interference.py`. A spell belongs to the event that explained its beginning. If a second source then held that aircraft, it still counted as the first one's victim.
So where two areas overlapped widely, the first event stayed open and was dated late, until those aircraft had left.

**Rejected.** Always leaving out the aircraft in another event's area. Two overlapping sources that are both on could then end each other's events.

**Fix.** They are left out only after a release: four recoveries for every ten victims that are left, which no source that is on would allow. The neighbour must be plainly on, and have had no release of its own.
That cured three of the four such worlds among 150. In the fourth, a small event lay wholly inside a large one, had no release, and stayed open.

**Tests.** `test_an_event_ends_though_another_source_holds_half_of_its_victims` and `test_of_two_sources_that_overlap_the_one_that_stops_ends_only_its_own_event` in tests/live/delivery/test_sources.py.
