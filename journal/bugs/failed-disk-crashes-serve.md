# A machine that was healed for its failed disk ended its own `serve`

Found by an independent test of healing.

**How it showed.** A machine's data folder was made immutable. It was healed, and then its `serve` exited 1, twice of twice. So it did not return when the folder was mended.

**Cause.** A machine that is dropped deletes its replicas, and nothing caught that error. Asking a failed disk for its free space could end `serve` likewise.

**Fix.** Until the replicas are deleted the machine has the problem `its disk has failed`, so it is not taken back with them. It tries again every 10 s. Free space may be unknown.

**Test.** `test_a_disk_that_will_not_delete_moved_replicas_only_keeps_its_machine_out` in tests/cluster/test_layouts.py.
