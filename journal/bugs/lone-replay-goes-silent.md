# The only aircraft in its sky went silent, and was `lost`, once its own track was replayed to it

Found by an independent test of the record of a cluster, with no fault. Ten prompt counters heard a replay of 105 s before. Of its 89 messages, 16, 29 and 83 had a verdict in three runs. In `score`, a lap of 120 s opened no incident.

**Cause.** One aircraft gives counters no zeros, and the ring of marks had forgotten the first lap. What was left compared the copy with the last numbered message's, for only 10 s, and only if the order of every message since the first lap had been shown.
Each copy was then dropped as a further one. The harsher worlds of mixed faults showed the same with no counters, in a busy sky: 12,121 copies in one world.

**Fix.** Each aircraft keeps the *pace* of twelve hearers, which outlasts their marks and needs no other traffic (`identity/paces.py`). The cluster's run then had 89 verdicts for 89 messages, one incident and no `lost`. See [doubt and silence](../doubt-and-silence.md).

**Test.** `test_a_lone_aircrafts_long_replay_is_numbered_and_alerted_though_no_zero_is_known` in tests/core/engine/test_silence.py.
