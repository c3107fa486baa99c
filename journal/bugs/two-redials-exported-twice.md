# Two connections with no counter that redialled in turn were exported twice

Found by an independent test on a cluster of three shards, before any release: 169 and 193 of 7,068 receptions, with redials 0.5 and 2 s apart.

**Cause.** [A new rule](sparse-streams-misexported.md) kept two rows apart around a redial, unless their stamps and what followed them agreed. But ids go by shard, so what followed seemed to differ.

**Fix.** Such rows are one if they came within 0.2 s, or within 2.5 s with stamps that agree. The first row of that entry's table on handing over now drops 18, 6 and 2.

Test: `test_two_connections_that_redial_in_turn_are_not_doubled_when_ids_go_by_shard` in tests/history/archive/test_stamps.py.
