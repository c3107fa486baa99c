# On one server, `machines safe` blamed an earlier release

**Cured.** Found by an independent test of upkeep. `--wait` then never returned.

**Cause.** "Not safe, and no problem" was taken to mean an old supervisor. It is also the lasting state of a machine that holds most replicas.

**Cure.** The command says that, and fails at once even with `--wait`. It still waits while the cluster has a problem, which may be that added machines have yet to take over.

**Test.** `test_one_server_serves_over_tls_and_grows_to_three_machines_under_load` in tests/cluster/test_one_server.py.
