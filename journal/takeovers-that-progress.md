# Every takeover makes progress

**The problem.** An independent test of limits sent one burst that took the engine minutes. The idle standby took the busy writer for a slow one and fenced it in mid-tick. It then met the same recorded input, and was fenced in its turn.
Their patience doubled only up to 16 times, so the shard had 27 takeovers at one entry in 400 s, and no commit. A dispatcher that blocks its loop does the same, since its heartbeats stop.
Bounding each kind of work cures the inputs that we know. This is for the others.

| option | outcome |
| --- | --- |
| The writer says "busy" in its heartbeat, and is left alone | Not built. A thread that is deadlocked says the same, and must still be replaced in two seconds. A blocked loop can say nothing. |
| Busy means that its processor time rises | Not built. An endless loop is busy too, and a starved machine barely is. It would also make simulated runs depend on the host. |
| Take the ceiling off the old penalty | Not built. It counts all short tenures, so a flapping link would slow every later failover. |
| Give the successor twice the time that one had oneself | Wrong on paper for three nodes. While one waits for 2t, the other two use t each, and they rotate for ever. |
| **Twice that, or twice the last grace, whichever is longer, until the log grows** | Kept, in storage/log/grace.py. |

Busy cannot be told from dead by looking at the other node. It can by one's own experience, so the rule is local and changes no format. The first writer is replaced as fast as before.
A node that was deposed at work then leaves its successor alone for the grace. That covers silence only if the work had silenced this node too, so a scorer that dies in a long tick is still replaced in about a second.

Two guesses were wrong:

- We meant to measure a silence, and double it. But a freeze of 30 s looks the same, and its node would then wait a minute for a successor that had died. So a silence earns 2 s at first, and only repeats double it.
- We meant to end the grace by the successor's heartbeats. A node that was frozen may have missed them all, so it follows the log itself.

**Taking less.** Each fence raises the log's epoch, and each entry has its writer's. So any new writer can count the tenures that committed nothing, even after crashes, as when an input exhausts memory.
Its `share` halves for each, and doubles with each piece of work that it finishes. A scorer scales its stride and its backlog by that, down to one entry of each log. An entry is never split.

**Measured.** In simulated time, work of 3, 25 and 120 s is committed by two or three nodes, whether it blocks them or not (tests/storage/log/test_duty.py).
Real scorers with a planted tick of 8 or 45 s pause for under four times that (tests/live/scoring/test_progress.py).
We then sent that burst to a real cluster whose engine had no bound yet, on four cores that other tests shared. One run each:

| feeds that burst | takeovers at that entry | no verdict for |
| --- | --- | --- |
| 8 | 1 | 13 s |
| 12 | 3 | 83 s |
| 16 | 5, after gaps of 12, 25, 53 and 108 s | all of the 220 s that we watched |

So this rule ends the duel, but only a bound on the work keeps verdicts on time. With both, the burst of 16 caused no takeover, and no gap of over 0.7 s.

**The cost.** The work is begun several times, and a deposed writer's thread runs on to its end, since it cannot be cancelled. So the wait is a few times the work, and longer on a machine with no spare cores.
A successor that hangs at the very entry at which its predecessor was deposed waits out the grace.
A job that commits at the start of each tenure, without getting any further, would end each grace too soon. So a commit must carry the job's position.
