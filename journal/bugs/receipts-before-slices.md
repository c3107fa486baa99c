# A dying ingest node's last entry reaches scorers 6 s late

Cured in simulation. Found by a review of [second copies](../second-copies.md), and shown in simulation. It needs a cluster whose scorers get slices.

**Cause.** A scorer waits 5 s for a slice and 1 s for a probe before it reads the log itself. The other connection does not help, as its node may have had receipts for that entry.

**Tried.** A patience of 2.5 s passes the tests of slices. We did not keep it: [reading whole entries too soon](../lateness-and-traffic.md) has made large clusters collapse, and we could not run one.
Sending slices before receipts helps only the scorers that are asking at that moment.
We then asked the log whether it had stopped growing, since only a dead writer's has. But that question brings each lane's last entry with it, which is the traffic to be avoided.

**Cure.** A writer publishes an empty pulse four times a second. A scorer listens to it only once an answer is 1.1 s overdue. A slow writer's pulses come late, but keep coming. After a second with none, the scorer reads up to five whole entries.
The last entry now comes within 3 s of the death.

**Cost.** A writer that stalls for 2 s is read whole for those few entries. So is a slow one of an earlier release, which has no pulse. We did not run a large cluster.

**Tests.** The last two of tests/live/ingest/test_slices.py.
