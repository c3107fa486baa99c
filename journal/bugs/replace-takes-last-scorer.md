# `machines replace` of a healed machine took running nodes to one that had not started

Found by an independent test of the administrator's commands.

**How it showed.** One machine was healed, and then another died. Replacing the first stopped verdicts until its new folder was served.

**Cause.** The command took the machine back at once, with none of the controller's checks. So a shard's only running scorer was stopped.

**Fix.** It now changes only the lost machine's address and key. The controller takes it back as it would the old one: once it runs, and no pair would lose its last node.

**Test.** `test_the_replacement_of_a_lost_machine_takes_no_node_until_it_runs` in tests/cluster/test_healing.py.
