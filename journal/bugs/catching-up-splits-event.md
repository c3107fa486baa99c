# A dispatcher that caught up on one shard first split an attack

Found by reading the code, and then shown with real dispatchers on the fake store. Each shard was read at its own pace. After an outage, one shard's incidents
could open and close before another's had opened, so one attack made two area events, or none.

A shard that is over 5 s behind, and has more to read, now waits after each excerpt for those that are further back and have more too. An excerpt is about 25 s, and an
incident stays open for 30. The wait is at most 3 s, so a shard that cannot be read only slows the others' catching up. Live alerts never wait.

While one shard's scorers are stalled, the others' alerts go out, and its incidents missed their event if those had closed. An event now waits for every shard to reach its last suspect message,
and a late incident is compared with the members that were open at its own time. Incidents that closed in no event stay in none, since nothing may follow `closed`.

Tests: tests/live/delivery/test_tenure.py, and `test_the_incidents_of_a_shard_that_stalled_through_an_attack_join_its_event` in test_area_events.py.
