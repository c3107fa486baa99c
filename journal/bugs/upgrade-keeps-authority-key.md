# A removed machine's certificate outlived an upgrade

Found by an independent reading of the manual, which stated it.

**How it showed.** A cluster that began on 9566138 or earlier lists no keys, so it admitted any certificate of its authority until somebody rotated. Removed machines have one, and the authority's key too.

**Fix.** The controller asks each machine for its key, and lists them once all have answered. A key that is not listed opens nothing, whoever signed it. Until then `status` has an alarm.
Listing only those that answer was rejected: it would shut out a machine that was only away, with its backlog.

**What stays.** The authority's key is not deleted from the machines, since there may be no other copy, and `machines add` needs it. Whoever has it can still pose as a gateway to operators.
Only a new authority ends that, and they must be given it first. So that alarm stays until a rotation. See [secrets-spread](secrets-spread.md).

**Tests.** `test_an_upgrade_shuts_out_a_removed_machine_with_no_rotation` and the next, in tests/cluster/test_credentials.py.
