# A look left out the true backlog of a spoof that one prompt receiver had heard in part

Found by the check that [a disturbed sky gives the same episodes](../correcting-incidents.md), in 2 of its first 123 skies. The spoofs ended 17 and 23 s early, just where the prompt receiver lost them.

**Cause.** A look leaves out a backlog that would fit the aircraft's path at a later time, since [its counters may have paused](misdated-backlog-convicts.md). That allows 300 m, so a backlog can seem to follow on from a prompt claim that was sent a few seconds into it.

**Fix.** One that follows on from another claim at its own time is kept.

**Test:** seed 5104 of tests/core/engine/test_same_episodes.py.
