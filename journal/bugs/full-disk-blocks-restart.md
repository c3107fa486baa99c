# While one disk was full, another machine's restart stopped every verdict

Cured. Found by an independent test under pressure. Nothing was lost, but no verdict came until somebody made room.

**Cause.** A server whose JetStream has stopped itself gives no report, so the restarted one waited for it as for a dead one.

**Cure.** An orderly restart [has a proof](../carrying-the-proof.md), and waits for nobody. For a restart with none, the full server now answers:
its keeper restarts it at once, and it reports its logs from the gate, where it lets the other go first.

In the finder's test, the longest wait was then 9.9 s, while the machine restarted. That is one run.

Test: `test_a_full_disk_lets_one_without_proof_in_and_itself_returns_with_a_server_dead` in tests/storage/log/test_proof.py.
