# `status` passed halfway through an interrupted `machines remove`

Seen in an independent test of the runbook.

**How it showed.** The command was killed after the machine's nodes had gone to the others. `status` then exited 0, though the machine still held replicas and a vote.
An administrator who took that for the end, and switched it off, would have left a cluster that could take no failure.

**Cause.** Only the machine's ingest node said that it was being removed, and that node is among the first things to move.

**Fix.** The machine's supervisor says so, until the removal has ended. So `status` also fails throughout a removal that goes well.

**Test.** `test_status_fails_until_the_removal_has_ended_and_blames_no_other_machine` in tests/cluster/test_leaving.py.
