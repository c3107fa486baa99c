# When every feeder falls far behind, messages and alerts are dated late

Open, with one cause cured. Two [starved clusters](../rerunning-old-bugs.md) showed it. Only the rows that broke promises were kept, so each cause is one that gives like rows offline. No cluster has run the cure.

**The scenes.** The fault rig's spoofs, with 100 receivers and 150 aircraft, from a cold start and with no second looks: 50,000 to 62,000 messages. Delays are applied as in `benchmarks/late_feeds.py`,
to two groups, each with up to 0.6 s of its own each second. The first two curves were read from the clusters' rows.

| scene | second of the sky: delay |
| --- | --- |
| half pace (8311) | 0: 0, 37: 19, 46: 29, 73: 47, 84: 68, 96: 74, 119: 105, 139: 135, 158: 153, 170: 157, 180: 178 |
| never prompt again (8312) | 12: 0, 13: 28, 45: 6, 50: 7, 70: 2, 100: 3, 127: 7, 137: 15, 149: 20, 159: 30, 169: 39, 193: 41, 208: 45, 216: 59 |
| queued, swinging, wandering | the benchmark's own |

## Cured: one copy with no lag overruled all that zeros dated

Intake gives a queue up after two minutes. If it is then over 30 s long, the counter seems to have leapt and is doubted, so some copies come with no lag. Two counters that agree should overrule those.
But they had to agree within 0.2 s, spread included, and a zero's spread is at least 0.3 s, so they never did. A fifth of the lag is now close enough.

Seeds 11 to 15, which were fresh: 307,700 messages and 164 spoofs a row. Each cell is before; after.

| | dated over 5 s out | late verdicts | incidents first dated after their spoof | spoofs alerted | bytes with a spare verdict |
| --- | --- | --- | --- | --- | --- |
| never prompt again | 3,108; 683 | 25,856; 17,630 | 0; 0 | 153; 156 | 24; 23 |
| queued | 4,918; 1,326 | 18,754; 14,849 | 7; 1 | 148; 152 | 109; 117 |
| swinging | 12,999; 12,402 | 69,985; 69,672 | 0; 0 | 125; 125 | 187; 163 |
| wandering | 552; 552 | 44,247; 44,645 | 0; 0 | 144; 145 | 13; 10 |

None alerted an honest aircraft. The worst run was swinging on seed 2, which alerted 11 of 31 spoofs, against 14.

## Open: `after_seq` too low

All 1,576 of the clusters' wrong ones were too low. Offline, an old message that seemed prompt had taken a `seq`. Those sent after it then fell, by their times alone, in the long gap before it.

**Tried, and undone.** In `hindsight.after_seq`, a gap of over 5 s gave one only to a position on its path.
Six runs of the second scene, three with a third of the feeders redialling every 30 s, went from 835 wrong to 108. They lost 105 of 477 right ones. Three worlds with a node cut off for a minute lost 14 of 3,321.
But it told too few for test_guesses.py (97.4%, of 99% asked) and for one case of test_promises.py (79.1%, of 80%). Untried: the same rule, only where a lone message ends the gap.

## Also open

| cause | the clusters' rows | best untried cure |
| --- | --- | --- |
| A feed that runs at half pace from its first frame looks like a counter at 6 MHz, so intake takes it for no clock. Its messages are dated by their arrival. | 8311's 70 alerts, up to 147 s late. Offline, 16 of 23 and 14 of 24. | An aircraft's messages are still 0.4 to 0.6 s apart by such a counter, and closer by a slow one. `rate.py` uses that only for fast counters. |
| A message that only one or two feeds with no lag heard takes a `seq` at its time of arrival. That makes the queue behind it late. | Probably the 217 pairs out of order. In one run offline, 365 of the 377 messages that were still misdated named one or two copies. | A zero for every receiver at all times. Or no `seq` for a lone message whose time leaps ahead of its place. |
| A feeder redials between two sendings of the same bytes, and its new connection begins seconds behind. The second passes for a further copy. | Perhaps the 5 missing verdicts, all of bytes sent twice. It can be staged, but no simulated world gave one. | Remember a counter for each message of every aircraft, and not only of those that repeat or are behind. |

Of the 676 rows with a spare verdict, 592 were of repeated bytes, as in [a known limit](choked-feed-adds-a-repeat.md). The other 84 were [judged twice](slow-feed-second-seq.md).

## Probably the check's fault: four misrouted suspects

A suspect with no true position goes to the middle of its hearers. The check expects it among the receivers that the verdict names, but a verdict leaves out copies whose times are in doubt.
Offline, 14 of 471 such verdicts went outside the check's box, and all 14 lay among their hearers. All 6,828 with a true position went there. The check is unchanged.

## Not traced

- In 8312, statuses said for 4 s that all was on time, while 5,732 verdicts were overdue. All were of messages from 12 s of the [stalled start](stall-drops-new-feeders.md).
- Nine healthy machines had six pairs out of order, each while a data centre was cut off. They were sent 1 to 14 ms apart, so by two transmitters on one address.
  Three worlds with `twins=0.5` gave none, with or without a cut. Nor did they give a `lost` too early, of which those machines had four.

Tests: tests/core/engine/test_starved_feeders.py, where each open cause is an expected failure.
