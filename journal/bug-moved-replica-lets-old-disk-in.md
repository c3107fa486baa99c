# A replica that has moved away can let an old disk past the gate

**Open.** Found by an independent review, on a model of the gate's rule. No run has shown it.

**How it showed.** A machine dies during `machines balance`, and still has the files of a replica that has since moved away. Before it has
started again, another machine comes back on an old disk while a third lags. The gate sees four replicas, and so allows two that are behind.
Those are a majority of the real three, and could vote saved data away.

**Cause.** The disks do not say whether a fourth replica is a member. A lane on the move really has four, and needs three of them to elect a leader.

**Tried.** Counting three, as the gate [once did](bug-gate-votes-away-writes.md), is safe here. But a total crash during a move then leaves that lane waiting for good,
which takes one fault where this takes three. Counting only a fourth that is current in the servers' own group has the same wait, by our reasoning.
A cure may be to read each lane's members from the furthest Raft log. That is untried.

**Test.** `test_a_replica_that_has_moved_away_lets_no_old_disk_in` in tests/storage/log/test_admission.py. It is expected to fail.
