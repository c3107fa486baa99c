# A disk with a damaged lane kept its proof, and saved alerts were lost

Cured before any release. Found by an independent test of [restarts with a proof](../carrying-the-proof.md).

**How it showed.** B and C saved alerts while A was cut off. Both stopped, and B's block of alerts was removed. B joined at once, led, and A copied its hole.
When C came back and had to catch up by a snapshot, it dropped its own records as if they had been trimmed. No disk had them any more.

**Cause.** The proof covered only Raft's logs, as the gate's comparison does. We had reasoned that C would still have the records, and that the keepers would mend the others from it.
But a follower takes its leader's first sequence for a trim.

**Cure.** A lane is withheld, in spite of a proof, in each of these cases.

- Its files have changed since the server died.
- The gate finds it damaged, or the keeper has noted that.
- It ends before what its Raft snapshot covers, or begins after what has been trimmed.

**What failed.** We first held a lane's end to the same rule as a Raft log's, that it only grows. After a start, nats-server cuts a lane back and fills it again from its log, so a second restart soon after was refused.
The snapshot says exactly how far a lane must reach, and needs no watching.

In the finder's scene, the two lanes were then withheld until C returned, none of 18 alerts was lost, and the cluster mended itself. That is one run.

**What was left.** Once the third server answered, the gate let a damaged replica in on its Raft log, and [the same loss followed](damaged-leader-spreads-hole.md).

Test: `test_a_replica_that_has_lost_records_does_not_join_on_its_raft_log` in tests/storage/log/test_proof.py.
