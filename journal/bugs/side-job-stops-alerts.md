# An error beside the alerts ended the dispatcher, or dropped a spell in silence

A review of the code found it, and showed it with planted errors. An error in reading a tick dropped that tick's spells under `delayed: false`. A successor read the same ticks with no guard, and three died in a row. One coverage map that could not be read ended the dispatcher, as any error in the map's counts or in webhooks would have.

**Cause.** Ten jobs shared the alerts' task group and their position in the shards' logs. So a job could only stop everything, or skip its input.

**Fix.** [The watcher](../the-watcher.md) has its own position, and reads again whatever it failed on. Every other job is started again after an error (`side_jobs.py`). Each job's progress goes with the heartbeat, so its own answers say `delayed`.

**Test.** tests/live/delivery/test_side_jobs.py.
