# One jammer over thin traffic was told as two events

Found by the first run of tests/cluster/test_story.py. Ten aircraft lost their fix within 2 s, and five went to each of two events.

**Cause.** An event took in only what lay within 100 km of its circle, however alike the times.

**Fix.** It also takes in aircraft within 400 km of its middle that lost their fix within 5 s of its beginning. Events that began together merge across 200 km.

**Test.** `test_clean_traffic_between_makes_two_events_unless_it_may_be_under_the_horizon` in tests/live/delivery/test_jamming.py.

[Events were rebuilt on spells](../spells-and-events.md). Spells that began together are now one event unless clean traffic parts them.
