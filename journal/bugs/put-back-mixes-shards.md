# A backup's rescued verdicts were read as another shard's

Suspected by an independent reading of the code, and shown in simulation.

**Cause.** When the retention has thinned a segment that a backup held as log entries, `backup` adds those to it. It put all shards' ticks in one part, and readers pick a part's verdicts by tick number alone.

**Fix.** Each shard gets a part. Parts that an earlier release mixed stay so.

**Test.** `test_a_refresh_keeps_what_the_retention_has_since_deleted`, with two shards, in tests/history/archive/test_backing_up.py.
