# A neighbouring source kept an event open after its own had stopped

Found by `benchmarks/interference.py`. A spell belongs to the event that explained its beginning. If a second source then held that aircraft, it still counted as the first one's victim.
So where two areas overlapped widely, the first event stayed open and was dated late, until those aircraft had left.

**Rejected.** Always leaving out the aircraft in another event's area. Two overlapping sources that are both on could then end each other's events.

**Fix.** They are left out only after a release: within a minute, six recoveries or more, and four for every ten victims that are left. The neighbour must be plainly on, and have two victims within 200 km of each.
That cured three of the four such worlds among 150. In the fourth, a small event lay wholly inside a large one, had no release, and stayed open.

**The first fix ended two events early,** in 200 further worlds. It counted three recoveries over any time as a release, which a small event gets as its victims fly out. And it left out all within the neighbour's fringe, which can be 700 km.
The 200 km lies between what a staged pair needs, over 150, and what one of those worlds allows, under 250. So it is narrowly chosen.

**Tests.** `test_an_event_ends_though_another_source_holds_half_of_its_victims` and `test_of_two_sources_that_overlap_the_one_that_stops_ends_only_its_own_event` in tests/live/delivery/test_sources.py.
