# A late second connection's copies got verdicts of their own, and opened incidents

Cured offline. Where all feeds are late, see [slow-feed-second-seq](slow-feed-second-seq.md).

On [24 machines](../world-runs.md), 11,513 timed messages had a late verdict besides their own. All were sent in the first 260 s, in bursts,
while the simulated feeders of one or two starved machines ran 35 to 69 s late. Each of those receivers had a prompt connection to another machine. No honest aircraft was alerted.

At 0.4 of `world` on one full machine, 5,375 were judged twice, and two honest aircraft were alerted. There the feeders were on time, but dropped 3% of their frames. It may be another cause.

**Staging.** Intake cannot see a delay that was there from the first frame, so it dates every copy too late. We guessed that a growing delay would show the bug, but steady, growing, shrinking and bursty ones gave at most 15 spare
verdicts in 26,666. One that swings both ways gave 263, and nine false alerts. Most staged spares took a `seq`, while the cluster's were late verdicts. So these causes are likely for that run, and not proven.

**First cause.** Old bytes are refused if a rival claims another place at that time, or if the receiver's own counter puts them up to 10 s before the aircraft's last message. Further back, the counter was ignored.
Now a copy is refused whenever its counter, or calibrated clocks, put it within a second of the known sending (`_was_heard_at` in `identity/returning.py`). Alone, that took the 263 to 0, and the alerts to eight.

**Second cause.** Those eight came from second looks. A look begins with no history, so it took old copies for new messages, and saw the aircraft leap back.
It now leaves out copies that are dated over 2.5 s after the live engine's last verdict on their bytes (`_are_stale` in `second_look/misdating.py`). Alone, that took the nine alerts to one.
A replayed track in a backlog gets late verdicts of its own, and was still alerted in six staged cases of six. One that the live engine takes for a slow feed is now missed by the look too.

**What failed.** Dropping, in the look, a copy that another connection dates earlier changed nothing. The prompt twins were from before the look's span.

| fresh seeds 72 to 74 | messages | spare verdicts: before; after | false alerts: before; after |
| --- | --- | --- | --- |
| second connections from 15, 40 or 60 s late, swinging; nine runs | 226,239 | 3,293; 33 | 14; 0 |
| all feeds 2 to 9 s late in four groups, and second connections up to 7 s more; three runs | 75,413 | 2,567; 2,423 | 0; 0 |

The cures cost nothing that we could measure: `benchmarks.repeats` on seed 811 (sick, looping, wobbling) gave the same totals, and `second_look.py` on seeds 2006 and 2007 alerted 239 of 354 flickering spoofs either way.
None of these runs lost a verdict. The 33 were not traced. The 15 that a steady 3 s gave went once such copies were [dated by their counters](../dating-slow-feeds.md).
After that, the test's scene on seeds 72 to 74, swinging from 15, 40 or 60 s late, had no spare verdict, missing verdict or alert in nine runs.

On [24 machines again](../world-runs.md#the-second-visit), with feeders that kept up, two of 1,230,000 timed messages got a late verdict besides their own within ten minutes, and at c794dec1, 8 of 461,000. They are not traced, and stay open under [slow-feed-second-seq](slow-feed-second-seq.md).

Tests: tests/core/engine/test_late_starts.py. `skywatch bench world` counts it as `messages_judged_twice`.
