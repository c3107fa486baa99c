# With two connections at peak, one fault could leave the cluster behind for good

**Open.** Found by the fault rig. Each known cause is treated, [a cut's backlog](../asking-for-receipts.md) and the pace among them, and in the whole `world` backlogs now end in 86 s. The cures have not been shown at peak on full cores. A late second copy opened a message and searched history, which
nearly doubled a shard's work.

It is now dropped as it is taken in. My wrong guess was that this would be enough: unpacking a page for each copy still cost 1,064 ns, against
about 900 before. A late stream's next copy lies a few records after its last, so each aircraft now keeps a bookmark in its history.

| a second copy, among 1,800 aircraft | ns |
| --- | --- |
| prompt | 182 |
| 20 s late, a second's worth at once | 280 |
| 20 s late, a tick's worth at once | 425 |

A first copy took 1,094 ns in that run. These are the least of five runs on a busy machine. The pacer's budget is unchanged.

Test: `test_a_further_copy_of_a_closed_message_opens_nothing` in tests/core/engine/test_repeats.py.

Overloaded clusters also gave some hundreds of second `seq`s in [two independent checks](../fault-checks.md#an-independent-check-of-713cac0). Those very runs were not traced, but two causes have since been found and cured. In both it is the
feeders that fall behind, as the load does when it shares the overloaded cores.

- Intake took a delay that stood still for a pause of the counter, and one that grew for a wrong rate. Old copies then looked new, and were judged again. Since e0b340cb a lag that keeps
  changing is a queue, for up to two minutes. The price is that a radio which keeps dropping samples is misdated for that long. Tests: tests/core/engine/test_overload.py.
- [A feeder moved while it was behind](late-feeder-moves.md), to a node that did not know its clock.

`python -m tests.faults local overload-shards` gives three shards and 300 receivers half of the processor time that they were using, for a minute.

| seeds | false incidents | messages with no verdict | with two | longest wait, s | `delayed` after the repair, s |
| --- | --- | --- | --- | --- | --- |
| 7100 to 7104, with the first cure | 0 | 0 | 28, 0, 0, 0, 0 | 51, 55, 16, 18, 20 | 33, 39, 0.3, 0.3, 0.5 |
| 7200 to 7204, with both | 0 | 0 | 0 | 22, 20, 17, 8, 7 | 3.9, 3.3, 4.0, 0.5, 0.5 |

The first two runs were overloaded again after the repair, feeders and all, by compilers on their cores. The second five had 1,045,000 messages, and kept every promise that they tried.

**At peak, on full cores, it still happens.** In `datacenters --seed 9150`, other work took cores from the cluster and its feeders for three minutes. What the late feeders sent counted as a backlog in all three logs.
With every shard about 1.1 s behind, backlogs get the least pace, so 11 million receptions waited, and 10% of verdicts were late, by up to 164 s. It did catch up, 245 s after the repair.
It also broke [promises about the record](../losing-a-data-centre.md#with-too-few-cores), which are untraced. With 16 cores, all eighteen losses of a data centre had caught up within 52 s.
The pace now leaves out distance and the slowest shards, and a late shard no longer slows other machines: see [making lateness cheap](../cheap-lateness.md#why-world-did-not-get-over-its-repair).

Since those runs, ingest [drops second copies](../second-copies.md) before the log, a backlog's too, at a rate that does not depend on the shards. They have not been repeated.
At [`world`](../world-runs.md#the-second-visit), a returned data centre's backlogs were then recorded in 440 s. An ingest node on a starved host had not caught up after ten minutes.
A later run of the whole showed why a returned node could be so slow: [its receipts never came](../spares.md#after-a-cut). That is cured, and what is left here is the pace for feeders that all run late.

## Three other paces

We added queues and a link to the closed loop of tests/live/ingest/test_headroom.py. With every feeder late for three minutes, and input taking 1.4 s to reach the shard, 9.2 million receptions waited while the shard had time to spare.
That is much like the run above. Each cell has the shard's longest lag, and before it the most receptions that waited, where the rules differ in that.

| scene | as it is | the most pace, if every log has a backlog | distance may rise during a backlog | never less in an entry than is usual |
| --- | --- | --- | --- | --- |
| all feeders late; 1.4 s on the way | 9.2 million; 1.5 s | none; 1.6 s | 0.1 million; 1.6 s | none; 1.5 s |
| the same, with 2.5 s | 9.2 million; 2.6 s | none; 2.7 s | 9.2 million; 2.6 s | none; 2.6 s |
| all feeders late; the engine manages two thirds | 3.7 million; 3.3 s | none; 61 s | 3.7 million; 3.3 s | none; 61 s |
| four logs each hold 3 million | 1.0 s | 46 s | 1.0 s | 1.0 s |
| the same, on a narrow link | 2.1 s | 97 s | 4.1 s | 2.1 s |
| one holds that, and its feeders have moved; a narrow link | 3.2 s | 3.2 s | 3.5 s | 11 s |

Each cures the first scene, and delays live traffic in another. The last seemed best, so we built it into the recorder, for only as long as late receptions keep coming.
It ran on `medium`, with `OLD_RECEPTIONS` cut from 7,000 to 300 to stand for peak. For a minute, the feeders ran one second in nine. Each pair of clusters ran once, side by side on five cores.

| scorers meanwhile | longest wait, s | `delayed` after the repair, s | late verdicts |
| --- | --- | --- | --- |
| stopped for 1.3 s at a time (seed 4401) | 44, and with it 35 | 31, and 26 | 57,344, and 57,064 |
| on a third of their processor time (4402) | 61, and 50 | 49, and 37 | 55,771, and 56,886 |

Nothing went unrecorded. We had expected the backlog to vanish, but in the first pair a node's longest only fell from 193,000 to 160,000. These feeders deliver in bursts, and the rule lapses between them.
**It was not kept.** The promised 20 s is still missed, an overloaded shard would fall behind for prompt feeders too, and it was not run at peak.

## A pace that is earned

Each of those rules guessed whether a lag was the backlog's doing. It can be tried instead. If the lag stays the same for 4 s while backlogs get the least pace, up to 1.5 s of it is *usual*.
Beside the old rule, a second pace then grows by 0.1 a tick while the lag stays as usual, and shrinks by a fifth when it does not. The higher of the two applies. The second may reach 14, where the first ends at 6.

Old receptions judged a second in the closed loop, and the longest lag beyond the time on the way:

| scene | before | after |
| --- | --- | --- |
| input takes 2.2 s on the way | 9,500; 0.0 s | 302,000; 0.1 s |
| an engine of 2 million a second | 209,000; 0.0 s | 391,000; 0.1 s |
| one of 150,000, 0.9 s away | 77,000; 2.3 s | the same |
| a link with 15,000 a second to spare | 15,500; 3.0 s | 16,300; 3.3 s |
| with 20,000 | 20,600; 2.9 s | 20,600; 2.9 s |

My first version went straight to half of the most pace once a lag was usual. A queue that drains slowly looks steady too, and the last scene's lag rose to 6.8 s. The second raised the old rule's ceiling, and the third scene overshot to 2.7 s.

One late shard used to hold every backlog to the least pace in a cluster of under eight. Now up to a third are not waited for once they are 5 s behind, since the least pace has not helped them. Such a shard then has more to catch up on.

**Tests.** tests/live/ingest/test_headroom.py, where `test_feeders_that_all_run_late_are_recorded_as_fast_as_before` now passes with a late shard.
The promise is an expected failure in tests/faults/gating.py, but the small worlds of CI do not show the bug.
