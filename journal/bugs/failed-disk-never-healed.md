# A machine with a failed disk was never healed

Found by an independent reading of the journal, which had left it as a limit.

**How it showed.** While its `serve` answered, a machine counted as alive. So its logs stayed at two replicas until an administrator came.

**Cause.** The controller looked only for silence.

**Fix.** Each `serve` writes and syncs a few bytes in its storage's folder every 10 s. An error, or a write that hangs for a minute, is the problem `its disk has failed`. A full disk is not.
The controller counts such a machine as dead, gives it no work, and takes it back once the folder works.

Counting a silent storage server as dead was not built. One that waits at the gate has a sound disk, and nothing would say when to take it back.

**Cost.** One small sync on each machine, and one survey by the controller, every 10 s.

**Test.** `test_a_machine_with_a_failed_disk_is_replaced_and_returns_only_once_it_works` in tests/cluster/test_healing.py, and tests/cluster/test_disk.py.

**On a real cluster.** An independent test made a machine's folder immutable. It was healed in 70 to 85 s in three runs, with all 49,470 receptions. Its `serve` then [exited](failed-disk-crashes-serve.md).
