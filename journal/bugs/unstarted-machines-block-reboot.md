# Machines that had been added, and had never run, kept a single server from restarting

Cured. Found twice, by independent tests of replicas and of upkeep, the second time as growth-restart-stops-server.

**How it showed.** With two machines added and not yet served, the server gave no verdict for 90 s after a reboot. With three, an orderly restart was enough. `--trust-disk` could not reach the lodgers.

**Cause.** `machines add` made a machine a server at once. The gate then waited for it, and the guest book counted it in its quorum.

**Fix.** The controller gives a machine its server only once it has answered. The gate and the guest book also count only [the voters that the logs name](../membership-by-voters.md), which covers a machine that answers and never joins, and the folders of 0.6.
`start` now finds a lodger's node from its host's folder.

**Tests.** tests/storage/log/test_growing.py, and `test_a_machine_is_no_server_until_it_has_answered` in tests/cluster/test_old_folders.py.
