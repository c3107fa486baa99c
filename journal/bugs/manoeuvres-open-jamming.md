# Trainers that mask their own antennas open events of jamming

**Open.** Found by an independent test of a tower's work. Ten aircraft in a practice area opened one to three events in each of six worlds.

**Cause.** First spells that are minutes apart count as a crowd. That each recovers in seconds, among sound neighbours, does not count against it.

**Test,** expected to fail: in tests/live/delivery/test_open_events.py.
