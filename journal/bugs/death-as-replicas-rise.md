# While three replicas became five, one dead machine stopped every stream

Cured. Found by an independent test of replicas.

**How it showed.** No operator got a verdict for 26 to 30 s, and `/v1/incidents` gave no answer for up to 58 s, though every lane had its majority.

**Cause.** Readers of the registry and the marks counted a majority by the layout's number of replicas, which rises before any lane grows. A lane of three then needed all three.

**Fix.** That number stays as the quick way, which needs no leader. If fewer replicas answer, the reader asks the lane's leader for its members, and is content with a majority of those that the leader has heard from in the last 2.5 s.
`status` counts by the same `Group.quorum`.

| option | verdict |
| --- | --- |
| Count a server that has no such lane as heard | Unsafe. One that has just started says the same of a lane that it holds. |
| Ask each replica for its own voters | It needs no leader, but takes a new system connection each time. Those would push the [proofs that were left](../carrying-the-proof.md) out of the servers' books, just when a majority is missing. |
| Grow the two ledgers first | It only shortens the window. |

**Cost.** In that window, the death of the ledger's leader delays readers by an election.

**Test.** `test_a_lane_that_has_yet_to_grow_is_read_by_a_majority_of_its_own` in tests/storage/log/test_moving.py.
