# With one storage node down, another that has lost power or has another disk waits

**Limit.** Found by a review of the gate. It once held for every restart. A crash, an orderly restart and a full disk now [carry a proof](../carrying-the-proof.md), and
five replicas let any disk in with one other down. What is left is a start with no proof, on three replicas or with two others down.

**How it shows.** There is no majority, and so no verdict, until the first returns or somebody gives `--trust-disk`.

**Cause.** After a loss of power, a disk and an old copy of it can be the same, bit for bit, and no memory is left to tell them apart.

**Why it is a limit.** Letting it in could vote saved alerts away, so the wait is the safe answer. [Two kinds of further
evidence](../old-and-damaged-disks.md) were tried and failed. No rule that asks only the two that are there can tell these apart:

| | what happened after C fell silent for A, and A and B committed entry 10 |
| --- | --- |
| harmless | B lost power, and started again. |
| a loss | A was cut off as B came to reach C. B and C committed entry 11. C died, and B's machine came back on a copy that ends at 10. |

In both, A's disk and memory and B's disk are the same. Keeping B's routes from C until B has caught up, which the gate [can now do](gate-votes-away-writes.md) for groups, does not help:
A and B would write another entry 11. A cure needs a witness outside the three disks, which is a fourth machine.
That witness would have to learn of every commit before it is acknowledged, or agree to shut C out first. In three data centres it would itself be lost one time in three, so none was built.

**The same wait with every node up.** If a move of a replica is interrupted twice, or once with an old disk, the furthest log can name four members while others
name three. It then needs two more to join, and those two would be a majority by their own logs. That happened in 18 of 8,000 [modelled runs](moved-replica-lets-old-disk-in.md) with
any number of interrupted writes and an old disk. It has since been made on four real servers.

| cure | outcome |
| --- | --- |
| Take an entry that two of four lack for never acknowledged | Unsafe, by the server's source. A leader counts by its newest members, so once it has stored a removal, two disks commit an entry from the time of four. One of them may be the old copy. |
| Those that are behind join only to vote and follow | Kept, for when no order is safe. Their routes carry no request for votes, so only the furthest can be elected. |
| Pass over a replica that three other logs all fail to name | Kept. Its addition was never committed, so neither was anything after it. We had thought the cure above enough, but JetStream lets no such replica stand. |

| modelled runs that wait for good | before | after |
| --- | --- | --- |
| of those 8,000 | 18 | 0 |
| of 24,000, where such a replica does not stand | 76 | 17 |
| the same, with no old disk | 29 | 2 |

None lost a write.

**The furthest member's word is enough, within a term.** In 9 of those 17, one of the three other logs still named the members of an earlier move, so the added replica was not passed over.
But take a log that names three members, and is the furthest of theirs. If it ends in the same term as the added replica's, that term's leader could commit nothing after it without two of the three.
One of those two is no old copy, and would then be further. So the added replica is now passed over in that case too.

| modelled runs that wait for good | before | after |
| --- | --- | --- |
| those 24,000 | 17 | 8 |
| 60,000 on fresh seeds | 41 | 26 |
| 40,000 on fresh seeds, with up to two servers late | 14 | 11 |
| 20,000 on fresh seeds, where any replica may stand | 9 | 9 |

None lost a write. In 2.5 million states of longer histories, with any one disk old, the furthest log was passed over 2,072 times, and the log taken in its place always had all that was acknowledged.
This case was not made on real servers.

In six of the eight that are left, the lane's leader is the old disk, and only the added replica has its last term. We did not pass over that one. By the reports, that leader may have dropped another member and then committed with the added replica alone.
In the other two, and eight of the last row's nine, the lane takes writes. Only the old disk waits, behind a replica that moved away, which the model keeps for as long as the lane has four members.

**The way out works with lanes withheld.** Three real servers came back each ahead in one lane, and one died while another still had lanes withheld. That one waited until it was given `--trust-disk`.
Every lane then took writes, and nothing was missing, in three runs of three. In a first try the server died while it held the only whole copy of a lane, and that lane waited for it in spite of the option.

**Two dead machines hold up only what shares a lane with them.** On seven real machines in three data centres, two of one data centre were killed. The third there restarted and became ready with no help,
and both dead ones were then removed, 103 s after their death. That was one run, with no load. A restart that does share a lane with a dead machine is the case above, for that lane.
If the two dead are a lane's majority, no removal ends, since its last writes may be on their disks alone.

**Tests.** `test_the_wait_for_a_dead_peer_saves_writes_that_the_other_two_cannot_know_of` builds both worlds. Their reports are equal, the gate waits and names the peer, and going on loses a write in one.
`test_every_server_gets_in_though_the_furthest_replica_may_not_stand` in tests/storage/log/test_admission_moving.py is expected to fail.
`test_an_addition_that_the_furthest_member_lacks_is_not_waited_for` has the rule within a term, and its bound.
test_withholding.py has the way out, and voting alone. `test_all_get_in_though_only_the_added_replica_knows_of_a_move` in test_moving.py has the real servers.
