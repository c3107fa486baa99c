# A dispatcher that caught up on one shard first split an attack

Found by reading the code, and then shown with real dispatchers on the fake store. Each shard was read at its own pace. After an outage, one shard's incidents
could open and close before another's had opened, so one attack made two area events, or none.

A shard that is over 5 s behind, and has more to read, now waits after each excerpt for those that are further back and have more too. An excerpt is about 25 s, and an
incident stays open for 30. The wait is at most 3 s, so a shard that cannot be read only slows the others' catching up. Live alerts never wait.

**Limit.** While one shard's scorers are stalled, the others' alerts go out, so its incidents can still miss their event.

Test: tests/live/delivery/test_tenure.py.
