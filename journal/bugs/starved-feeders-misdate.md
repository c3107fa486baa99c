# When every feeder falls far behind, messages and alerts are dated late

Cured: a time that nothing proves is [now published as a bound](#cured-a-guess-is-no-longer-published-as-a-fact). Two [starved clusters](../rerunning-old-bugs.md) showed it. Only the rows that broke promises were kept, so each cause is one that gives like rows offline.

**The scenes.** The fault rig's spoofs, with 100 receivers and 150 aircraft, from a cold start and with no second looks: 50,000 to 62,000 messages. Delays are applied as in `benchmarks/late_feeds.py`,
to two groups, each with up to 0.6 s of its own each second. The first two curves were read from the clusters' rows.

| scene | second of the sky: delay |
| --- | --- |
| half pace (8311) | 0: 0, 37: 19, 46: 29, 73: 47, 84: 68, 96: 74, 119: 105, 139: 135, 158: 153, 170: 157, 180: 178 |
| never prompt again (8312) | 12: 0, 13: 28, 45: 6, 50: 7, 70: 2, 100: 3, 127: 7, 137: 15, 149: 20, 159: 30, 169: 39, 193: 41, 208: 45, 216: 59 |
| queued, swinging, wandering | the benchmark's own |

## Cured: one copy with no lag overruled all that zeros dated

When intake gives up a queue that is over 30 s long, the counter seems to have leapt and is doubted, so some copies come with no lag. Two counters that agree should overrule those.
But they had to agree within 0.2 s, spread included, and a zero's spread is at least 0.3 s, so they never did. A fifth of the lag is now close enough.

Seeds 11 to 15, which were fresh: 307,700 messages and 164 spoofs a row. Each cell is before; after.

| | dated over 5 s out | late verdicts | incidents first dated after their spoof | spoofs alerted | bytes with a spare verdict |
| --- | --- | --- | --- | --- | --- |
| never prompt again | 3,108; 683 | 25,856; 17,630 | 0; 0 | 153; 156 | 24; 23 |
| queued | 4,918; 1,326 | 18,754; 14,849 | 7; 1 | 148; 152 | 109; 117 |
| swinging | 12,999; 12,402 | 69,985; 69,672 | 0; 0 | 125; 125 | 187; 163 |
| wandering | 552; 552 | 44,247; 44,645 | 0; 0 | 144; 145 | 13; 10 |

None alerted an honest aircraft. The worst run was swinging on seed 2, which alerted 11 of 31 spoofs, against 14.

## Cured: half pace looked like a slow counter, and every queue was given up

A feed that runs at half pace from its first frame has the offsets of a counter at 6 MHz. Intake took it for no clock, and dated its messages by their arrival: hence 8311's 70 alerts, up to 147 s late.
It also gave every queue up two minutes after the last prompt frame, since a radio that drops samples falls behind for good.

**Cadence** (`intake/cadence.py`). No queue changes the counter's step between two messages of one aircraft, but a wrong rate scales it. In the Helsinki capture all 4,799 steps under 0.7 s were from 0.39 to 0.61 s,
with a mean of 0.501. In LocaRDS all but 31 of 54,618 were, with a mean of 0.500. So a slide is a queue's if the mean is too near 0.5 s to explain it. A dozen steps settle half pace, and a thousand a slide of 4%.

**A queue lasts while it moves** (`queues.py`): while it shrinks, which no counter does, or grows with a true cadence.

Delays as in `benchmarks/late_feeds.py`, in a smaller sky with spoofs: 40 receivers and 70 aircraft. Seeds 21 to 23 were fresh, with 74,902 messages and 63 spoofed aircraft a row.
Each cell is before; with cadence; and with lasting queues too.

| | dated over 5 s out | aircraft alerted | late verdicts | bytes with a spare verdict | pairs out of order | wrong `after_seq` |
| --- | --- | --- | --- | --- | --- | --- |
| half pace | 72,054; 54; 54 | 37; 55; 55 | 23; 10,171; 10,171 | 0; 1; 1 | 0; 0; 0 | 0; 0; 0 |
| slipping by 10 to 30% | 57,956; 152; 152 | 32; 56; 56 | 8,081; 15,098; 15,098 | 29; 1; 1 | 1; 4; 4 | 3; 20; 20 |
| starved, 35 to 55 s behind | 8,367; 8,435; 1 | 56; 56; 57 | 15,226; 13,395; 9,782 | 13; 5; 0 | 0; 0; 0 | 0; 0; 0 |
| queued | 215; 215; 0 | 57; 57; 57 | 3,558; 3,558; 2,410 | 13; 13; 0 | 0; 0; 0 | 0; 0; 0 |

None alerted an honest aircraft. The first two scenes pay in late verdicts, and the second in order. All feeds used to be misdated alike, and we take the cause to be the few that still have no lag.

`python -m benchmarks.queued_feeds 7000` shows the other side. Good counters that were set aside for 5 s fell from 46 to 30% on swelling lines, and from 16.5 to 6.5% on lines with uploads.
Counters that are 3% out are still all rejected on steady lines. On lines that queue they date 9 to 36% of the last minute's frames, against 9 to 35%.
Intake got dearer. The best of eight passes took 116, 136, 118 and 141 ns a frame, against 103, 119, 115 and 119, in turn on a busy machine.

Two smaller causes came from a starved cluster's recording. A Radarcape whose line crawled for a second was read as a 12 MHz counter, and lost its floor; that cure is in the table's third figures.
And a quiet feed needed 72 frames to show a queue, where a second jerk of lag now does. That took 8 misdated feeds in 120 to none.

**The timer stays**, for a lag that stands still for two minutes. A radio that paused twice gives that too, and would otherwise be misdated until it restarted.
At first any change of 0.15 s counted as moving. Jitter of 0.2 s then kept such a radio misdated for up to 100 s longer, so it takes 0.6 s.
Not built: keeping for good that part of a lag which grew with a true cadence. On a quiet feed, a pause can pass for such growth.

## Mostly cured: `after_seq` too low

All 1,576 of the clusters' wrong ones were too low. Offline, an old message that seemed prompt had taken a `seq`. Those sent after it then fell, by their times alone, in the long gap before it.

**Tried, and undone.** In `hindsight.after_seq`, a gap of over 5 s gave one only to a position on its path.
Six runs of the second scene, three with a third of the feeders redialling every 30 s, went from 835 wrong to 108. They lost 105 of 477 right ones. Three worlds with a node cut off for a minute lost 14 of 3,321.
But it told too few for test_guesses.py (97.4%, of 99% asked) and for one case of test_promises.py (79.1%, of 80%).

**Fix.** Such a message's [time is now doubted](../doubting-leaps.md). Wrong ones went from 188 to 0 where all feeds stall, and from 1,667 to 80 where they also redial.

## What was still open then

| cause | the clusters' rows | best untried cure |
| --- | --- | --- |
| A quiet feed takes long to show a dozen steps of cadence. One whose first jerk of lag stands for 5 s passes for a paused clock. | In a later run, all 55 messages that were still dated over 5 s out. | Count the steps that span a missed message too. Or give such feeds zeros. |
| A message that only feeds with no lag heard still takes a `seq` at its time of arrival, if two of them seem sound, or if no counter, place or queue [shows its age](../doubting-leaps.md). | Probably the 217 pairs out of order. Offline, a third of such messages are left. | [A zero for every receiver](../one-owner-of-dates.md) is built, and leaves feeds with no counter or no tie. |
| A feeder redials between two sendings of the same bytes, and its new connection begins seconds behind. The second passes for a further copy. That is cured if it heard the aircraft's last message and that was surely dated, since its counter then shows the repeat. | Perhaps the 5 missing verdicts, all of bytes sent twice. Offline, 4 in 127,000 are short, untraced. | Remember a counter for each message of every aircraft. |

Of the 676 rows with a spare verdict, 592 were of repeated bytes, as in [a known limit](choked-feed-adds-a-repeat.md). The other 84 were [judged twice](slow-feed-second-seq.md).

## On clusters

[Later runs](../starved-clusters.md) traced the misrouted suspects and a delay that seemed hidden. They still misdated messages, through quiet feeds and a counter that leapt while its feed was behind.

## Not traced

- Nine healthy machines had six pairs out of order, each while a data centre was cut off. They were sent 1 to 14 ms apart, by [two transmitters on one address](two-transmitters-out-of-order.md), which is since traced.
  Three worlds with `twins=0.5` gave none, with or without a cut. Nor did they give a `lost` too early, of which those machines had four.

## In worlds of mixed faults

[Most causes are cured](../order-by-proof.md). These were left, on seeds 2001 to 2200:

| seed | what happens | untried cure |
| --- | --- | --- |
| 2166 | Every feed is stalled, and one counter steps by 13.8 s. `ties._share_step` takes the others' queues for the same move, and upsets them all. The level rises by 17.7 s, and 1,818 are misdated. | See below. |
| 2076 | All step back near a failover, and redials recall old floors: 855. | Tell a floor as soon as it moves. |
| 2128 | Feeds with no counter swing faster than their delays are learned: 710. | Date them by place. |
| 2190 | Calibrated lines that a step has voided still prove an order, for a second. | Ask no line of a copy whose floor has moved. |
| 2139 | Arrivals and proofs among waiting messages form a cycle. `fix_time` then backdates the winner, which proves the wrong order. | Number none while one that came sooner waits without a proof. |

Two more are untraced. In both, all counters step and feeders redial: 4317 has 70 against both orders and 122 judged twice, and 4225 has 1,591 misdated.

**A queue is no share in a step.** If a feed's queue was already longer than the step, its move can be measured from that queue. This was measured, and is not in the product. Each cell is without; with.

| worlds | misdated | wrong `after_seq` | against one counter | clean | alerted |
| --- | --- | --- | --- | --- | --- |
| 2166 | 1,819; 31 | 0; 0 | 0; 0 | 2,421; 2,373 | 16; 13 |
| 39 with steps and repeats, from seed 4001 | 2,645; 2,373 | 11; 0 | 1; 1 | 139,202; 138,917 | 541; 541 |
| 70 fresh ones with steps and lags, from 5001 | 3,678; 1,283 | 6; 5 | 15; 2 | 290,816; 290,783 | 616; 616 |

Sharing no step through an aircraft that repeats its bytes cured 4016 too, but left 1,767 in 2166.

## Cured: a guess is no longer published as a fact

Every cause above ends in a feed whose delay nothing has measured. Its bytes are those of a prompt feed in a later sky, so no estimator can cure it.
A verdict now says `arrived` for such a message, and gives its first arrival. In four worlds at half pace from the start, 1,729 of 8,156 messages were `arrived`. None of the rest was more than 1.03 s late, of which 0.18 s was a delay that every feed had.

The late levels of seeds 2166 and 2076 came from the zeros, which [no longer rise](../voting-on-steps.md), and from floors that [are no longer told](../what-each-estimator-earns.md).
What is left is [a step that nobody has seen yet](unseen-step-passes-for-proof.md).

Tests: tests/core/intake/test_long_queues.py, tests/core/learning/radios/test_zeros.py, and tests/core/engine/test_starved_feeders.py.

A test of half-pace feeders was kept as an expected failure, since 262 times were over 10 s late. An independent review showed that all were lawful `arrived` ones. It now asks that no `sent` time is that late, and passes.
