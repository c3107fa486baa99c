# One jammer over thin traffic was told as two events

Found by the first run of tests/cluster/test_story.py. Ten aircraft lost their fix within 2 s, and five went to each of two events.

**Cause.** An event took in only what lay within 100 km of its circle, however alike the times.

**Fix.** It also takes in aircraft within 400 km of its middle that lost their fix within 5 s of its beginning. Events that began together merge across 200 km.

**Test.** `test_aircraft_that_lose_their_fix_at_once_on_both_sides_of_a_jammer_are_one_event` in tests/live/delivery/test_jamming.py.
