# With one machine down, five seconds of a full disk on another stopped every verdict

Cured. Found by an independent test under pressure. Nothing was lost, but no verdict came until the first machine returned: 46 s in that test, and 85 s in another.

**Cause.** The keeper restarts a server whose write has failed, and the gate took that for any other start, which waited for the dead machine.

**Cure.** The supervisor has watched the folder throughout, so the restart [has a proof](../carrying-the-proof.md), and joins as soon as there is room.

In the finder's test, the longest wait was then 8.3 s, of which the disk was full for 5 s. That is one run.

Test: `test_a_full_disk_lets_one_without_proof_in_and_itself_returns_with_a_server_dead` in tests/storage/log/test_proof.py.
