# A move that is interrupted twice can leave the gate shut with every node up

**Limit,** and otherwise cured. Found by a model of the gate. Nothing is lost, and `--trust-disk` ends the wait. It takes restarts with no [proof](../carrying-the-proof.md), so a loss of power amid a move, and then a second one or an old disk.

**Cause.** If a move of a replica is interrupted twice, or once with an old disk, the furthest log can name four members while others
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

**With five replicas** no run waited, of 8,000 on lanes that move. On lanes that grow and shrink between three and six members, 3 of 6,000 rough runs did. None lost a write.

**The added replica now decides.** Both rules for passing it over guessed from the others' voters, and so failed if one of those disks was empty. But its own log says exactly which entry added it.
If too few others can have that entry for it to have been committed, the gate sets that replica aside. That replaced both rules. A replica that is in, and in the way, [starts again only to vote](../membership-by-voters.md).

| option | verdict |
| --- | --- |
| Keep each move's intent on disk | The disk in doubt is the one that would have kept it. |
| Count an empty disk as a log that does not name the added one | Unsafe. That member may have been dropped, and added again. |
| Put the entry's position in every report | It needs a new format, and a running server does not know it. |

**The limit.** One other member has the addition, and the added replica has more after it. Either that member is the old disk, and nothing was committed, or a third is, which led, stored a removal, and committed with the added one alone.
The reports are the same, and JetStream will not let the added one stand, so the lane waits. The first model, whose histories are all of this kind, did that in 4 of 15,000 runs.

The group of all servers has the same limit, if the leader that adds a fifth is removed in that instant and the power then fails. The second model waited so once in 60,000 runs, and lanes went on.
We tried setting that addition aside, since nothing follows it and the server would be added again. The next 60,000 runs found the other world, where it had been committed, so we took that out. test_growing.py has both worlds.

**Tests.** In tests/storage/log/test_admission_moving.py, `test_every_server_gets_in_unless_an_addition_may_have_been_committed` allows no other wait, and `test_such_an_addition_must_be_waited_for` has the two worlds.
test_withholding.py has voting alone, and `test_all_get_in_though_only_the_added_replica_knows_of_a_move` in test_moving.py the real servers.
