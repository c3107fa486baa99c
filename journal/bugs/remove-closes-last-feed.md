# A removal and one dead machine left no address that took feeders

Found by an independent test of healing, in three runs of three.

**How it showed.** Of four machines, one with an ingest node was down, and the other with one was removed. No address took any of 5,000 receptions, and the stream said `delayed: false`.

**Cause.** A leaver closes its ports as soon as it is named. Others opened theirs only when it was relieved, which needs three live heirs.

**Fix.** The commit that names a leaver also opens doors, so that two live machines that stay have them. The command refuses a machine while no other is seen to take feeders, since feeders know no new address yet.
If every door that stays dies during a removal, the controller opens others at once.

Reopening the leaver's ports was not built. The controller could then act on a `drained` that had stopped being true.

**Cost.** Most removals of a machine that takes feeders add one reception log. If the other address dies in mid-removal, feeders must be given the new one from `status`.

**Test.** `test_the_last_machine_that_takes_feeders_is_not_removed` and the next in tests/cluster/test_machine_commands.py, and tests/cluster/test_controller_simulation.py.
