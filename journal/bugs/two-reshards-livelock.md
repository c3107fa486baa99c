# Two reshards close together stopped all verdicts for good

Found by an independent test of the operator's tools: `reshard 1`, then `reshard 2` three seconds later. Every scorer stayed at "loading its shard" for over 240 s, through a restart of all machines.

**Cause.** The generation in between had never ticked, so each new shard had to build its state before sealing it. Each took the log over first, and a rival took it back during that work.

**Fix.** The state is built and saved before the log is taken over, and only once. Each rival may now save a copy, which costs one spare checkpoint.

**Test.** `test_a_generation_that_never_ticked_is_sealed_however_slowly_it_loads` in tests/live/scoring/test_failover.py.
