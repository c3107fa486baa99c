# One lane that could not move stopped every removal and healing

Found by an independent reading of the journal, which had left it as a limit.

**How it showed.** With two of a lane's machines dead, no other machine was ever dropped, though it held nothing of that lane.

**Cause.** Only a lane's leader was asked for its members. With no leader, any machine might have been one. It had a twin: the same move was always tried first, so a lane
that lacked two whole replicas kept all the others on two copies.

**Fix.** A replica that is left gives the members. If none answers, or it names under three, or the lane was moving, every machine still waits. A move that fails is passed over until the rest are made.

**What stays.** The lane's own machines are not dropped, since its last writes may be on their disks alone.

**Tests.** `test_a_lane_with_no_leader_holds_up_only_its_own_machines` and the next, in tests/storage/log/test_moving.py, on real servers.
