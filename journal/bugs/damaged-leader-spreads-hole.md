# A damaged leader made the only whole replica drop saved entries

Cured. It was first known by reading, and then staged on real servers. d751e578 has it too.

**How it showed.** B and C save 36 entries while A is down. Both are killed, and one block of B's lane is removed. All three come to the gate, but C then stays away.
B leads, A copies from it, and they save enough for a Raft snapshot. When C returns, **no disk has the nine entries of that block.** That held for the oldest block and for one in the middle.
A replica that lacks only its newest blocks was safe, since JetStream will not let it lead.

**Cause.** A replica that is behind its leader's snapshot takes the leader's first sequence for a trim, and its gaps for deletions. We had read that a gap in the middle makes nobody drop anything, and that was wrong.
The gate judged a replica by its Raft log alone, and the keeper could only hand a lane to a fit follower, of which there was none.

**Cure.** A replica that is noted as damaged does not stand for election, and steps down if it leads (`server/candidacy.py`).

- The gate notes any hole that Raft's log cannot fill, in the two blocks at each end of a lane, and on both sides of a missing block.
- While any server is away, and for two minutes after its return, each keeper also asks its server every 2 s what it takes its lanes to hold. That is just what a copy would be told, so it finds a hole that arose or was copied while the server ran.

| option | verdict |
| --- | --- |
| It neither votes nor leads | Two damaged replicas could then never be mended from the third. Its Raft log is sound, and [ignoring one has lost writes](../old-and-damaged-disks.md#the-loss-that-we-caused). |
| It never leads | After a crash it may alone have the last entry. The gate then lets only one other in, and the lane waits for ever. |
| **It leads only if no whole replica has come as far, and one can follow from its log, or none has anything to lose** | Kept. |
| Fill the hole in its files from another replica | Not built. A replica serves no reads until it has heard from a leader, and by then it has been sent the snapshot. |

**What failed.** Barring a running server makes its routes afresh, which cuts it off for a second. We first did that at every note. `status` then passed by mistake in 3 tests of 106, since the keeper's answer was lost and silence counts as well.
A keeper is now asked through its own server, and while all are up a damaged replica is only relieved of the lead, as before.

The first cure also failed 2 runs of 35. A keeper that looked within 0.2 s of the start, before the server had opened the lane's group, found no damaged group and lifted the bar.
The damaged replica then led for three seconds, which lost nothing but left the lane waiting. A bar is now lifted only by a decision about that group.

**What is left.**

- If the only whole replica is too far behind to follow from the log, and all that have the newest records are damaged, the lane waits. Either leader would lose something. `--trust-disk` on a damaged one gives up the hole.
- A hole that arises in a running leader takes some seconds to be noted. A loss needs the second replica to have copied it, and the third to leave, miss a snapshot and return, all before then.
  The keepers once stopped looking as soon as the second was back, so a hole that the copy itself revealed could lie unnoted until the third had left. JetStream gives no way to check a lane before it copies it.

Tests: tests/storage/log/test_damaged_leader.py, and the rule in test_candidacy.py.
