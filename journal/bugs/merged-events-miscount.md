# After two area events merged, the counts of both were wrong

Found by an independent test of the API and the console. Events of five and three aircraft merged, after one of the three had been cleared. The one that went on
listed 8 incidents and counted 7. The merged one counted 3 incidents of 8 aircraft.

Only open incidents move by an alert, and only those were counted, while the history gives the heir all of them. And a merged event's aircraft were counted from its
heir's members. The heir now gains the closed ones with the notice that ends the merged event, as the history does.

We first moved the whole count with the first alert. The dispatcher's state then no longer followed from its log, in five random histories: a step's
alerts may be taken before its notices, so an incident that left an ended event looked like a merge.

An event that was saved by an earlier release does not know how many of its incidents had closed by then.

Test: `test_of_two_announced_events_that_meet_the_younger_merges_and_its_heir_gains_its_counts` in tests/live/delivery/test_area_events.py.
