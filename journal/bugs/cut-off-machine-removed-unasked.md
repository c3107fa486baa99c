# `machines remove` and `replace` gave up, unasked, all that a cut-off machine held

Found by an independent test of losses, in three runs of three.

**How it showed.** One of four machines, in three data centres, was cut off for 30 s, kept its feeders, and was killed. `machines remove` exited 0, saying that its logs named no backlog.
6,084 of 8,094 receptions were lost, though its disk had them. `replace` did not look at all.

**Cause.** The command believed the log's last entry, which a node that is cut off cannot write. [Two](remove-drops-backlog.md) [earlier](remove-drops-unnamed-backlog.md) fixes had each
patched one way in which the log could be wrong.

**Fix.** The log is no longer read. Only the node's own word counts, so both commands need `--lose-backlog` for every silent machine that takes feeders.
They refuse before they change anything, since a removal cannot be cancelled. `remove` goes on watching, and fails if the machine falls silent before it has drained; it used to hang.

**Cost.** Removing or replacing a dead machine that took feeders always needs the flag, even if it held nothing. A crash and a cut look the same from outside.

**Test.** `test_a_silent_machine_that_took_feeders_is_given_up_only_if_asked` in tests/cluster/test_machine_commands.py, and tests/cluster/test_controller_simulation.py.
It replaces a test that required a dead machine to be removed with no question.
