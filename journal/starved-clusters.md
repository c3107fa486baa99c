# Starving a cluster together with its feeders

[Earlier runs](rerunning-old-bugs.md#overload-that-takes-in-the-feeders) lost receptions, misrouted suspects and seemed to hide a delay. They had kept only their broken rows, so little could be traced.
A broken run now keeps a recording too. `score` on that of 9404 misdated 803 numbered verdicts and gave 43 sets of bytes a spare, against the cluster's 830 and 41.

`overload-with-feeders` had stopped being twofold: `crowded` needed 1.24 cores, and the least that it gave was one. It now also stops the processes for the part of a core that is too much.

## The runs

All but the last are of `crowded`, with 330,000 to 420,000 messages. *One core* pinned everything beside three busy loops for 75 s. Where we looked, feeders fell 50 to 70 s behind.
Runs shared cores, and feeders took very different times to catch up, so rows do not compare closely.

| seed | fault; connections | intake | spare verdicts | against both orders | wrong `after_seq` |
| --- | --- | --- | --- | --- | --- |
| 9401 | 1.24-fold; one | before | 1 | 1 | 0 |
| 9404 | one core; one | before | 41 | 1 | 219 |
| 9405 | twofold; two, uneven | before | 48 | 1 | 39 |
| 9408 | one core; one | a trial of the first two cures | 1 | 0 | 0 |
| 9417 | one core; one | acabbde4 | 0 | 0 | 1 |
| 9418 | twofold; two, uneven | acabbde4 | 2 | 5 | 17 |
| 9423 | twofold; two, uneven | 3fa9baa5 | 0 | 2 | 228 |
| 9422, 0.4 of `peak`, 1.9 million messages | twofold; two | acabbde4 | 0 | 0 | 0 |

None lost a reception, left a message unjudged, alerted an honest aircraft or hid a delay. The earlier losses are [traced and cured](bugs/stall-drops-new-feeders.md), and so are the [routes](bugs/backlog-misroutes-suspects.md).
In all but the first, `delayed` outlasted the repair by 25 to 69 s. It lasts while feeders catch up, and [up to 15 s more](bugs/delay-not-shown.md).

We grouped the numbered verdicts that were dated over 5 s out by the receivers that they name:

| cause | verdicts | now |
| --- | --- | --- |
| A Radarcape whose feed crawled was taken for a 12 MHz counter, and its floor forgotten. | 114 in 9404 | cured |
| A queue was given up after two minutes, though it was shrinking. | 716 in 9404 | cured |
| Feeds of under three positions a second, whose queue we infer was taken for a pause. Some had been silent for 140 s. | 55 in 9418 | cured in part |
| One counter leapt while its feed was behind, so its lag was lost. Every misdated verdict names it. | 317 in 9423 | [open](bugs/starved-feeders-misdate.md) |

## The 4 s in which all seemed on time

Seed 8312 had 5,732 overdue verdicts under statuses that were not `delayed`, after its ingest nodes had stalled as the feeders dialled. We froze both nodes likewise, until 12 and 28 s into the sky (seed 9403), and got 9,308 such rows.
Every one was under `partial`, and was heard only by the node that was still frozen. That is what is promised. The check excuses it only in a fault that it was told of, and those stalls were no fault of the rig's making.
8312's statuses are gone, so for that run this is inferred. The check is as strict as before, and its rows now say whether the status was `partial`.

That stalled start also numbered 39 messages out of order, and two against both orders. Both times, the first copies lay in the waking node's backlog, and a feeder whose delay was not yet learned brought another 1.2 s later.

## Twofold for a minute, with prompt feeders

`overload-shards` on `medium` with one connection, five clusters at once on six cores. All ten alerted no honest aircraft, lost nothing, and gave each recorded message one verdict.

| commit | seeds | messages | promises broken | longest wait |
| --- | --- | --- | --- | --- |
| a641d677 | 9431 to 9435 | 1,034,708 | one pair against both orders, on an address that two transmitters shared | 14.9 s |
| 62415176, which orders such pairs by their counters | 9441 to 9445 | 1,093,947 | none | 24.0 s |

On `crowded` with uneven feeders, it gave 8 spare verdicts, 2 pairs against both orders and 2 wrong `after_seq` before delays were kept by path (9416), and none after (9421).
No run with starved feeders has had 2618e3dd, which doubts a time that leaps ahead.
