# Ordering a backlog

## The problem

A fault run swapped 187 messages after a machine was frozen, and a first repair left 45. Each try took five minutes on
a real cluster, never repeated its timing, and showed four examples. We were guessing, and the guess that we wrote down
(the slack that lets a well-dated message follow a rough one) was wrong.

So we built a rehearsal: the real socket sweep, cutter, pacer, engine and teachers in one process, on a fake clock, graded
by the fault rig's own queries. A case takes 20 s and is exact. It showed the bug at once, and several worse ones that the
rig could never have met, since its world has clocks and its stalls last 15 s.

## What was wrong

| seen | cause | cure |
| --- | --- | --- |
| Old messages with two witnesses took a `seq` after newer ones. | Two witnesses exempted a message from the test by place, as it might be a jump back. But two stalled feeds are as old as one. | A message of unknown age is judged by place alone. |
| A backlog's order was scrambled. | Place was trusted only within 2 s of the times, 4 s ahead, and for 12 messages. | 150 s either way, by distance flown so that turns rank too, for 64 messages. |
| One undated message made all the dated ones look late. | It took the time at which it came. | It is dated by its place. |
| Thousands of second `seq`s after a stall of 90 s. | Each aircraft remembered its last 128 messages *opened*. Old copies pushed out the very messages that the next old copies needed. | Remember the last 128 *judged*. We had been about to make the ring larger, which would only have moved the cliff. |
| The same, from receivers with random clocks. | "This receiver's counter went up" admitted half of them, and each admitted the next. | The step must be plausible. |
| Positions 20 s old called live, by four receivers in a hundred. | A backlog draining at 45 to 130 times real time looks like a Radarcape's stamps, so intake changed format and lost its floor. | No test of the format while a backlog drains. |
| The first second of a busy feed's backlog was not flagged. | One read of 32 KiB held less than the second that defines a burst. | 700 frames is a burst too. |
| Swaps in a cold start's first seconds. | A slow feed's delay is not learned yet, and a track of two messages has no heading. | Ask the clocks of receivers that heard both. |

## Results

Messages with no verdict / with two / out of order. 300 receivers and 800 aircraft, about 105,000 messages (217,000 for
the 90 s cases), on seed 1001, which was not used in tuning. "Before" is commit 561fe3c.

| mishap | clocks, before | after | useless clocks, before | after |
| --- | --- | --- | --- | --- |
| none | 4 / 4 / 5 | 1 / 0 / 4 | 4 / 21 / 8 | 2 / 11 / 6 |
| one node frozen 15 s | 4 / 4 / 5 | 1 / 0 / 4 | 8 / 17 / 253 | 2 / 7 / 7 |
| and feeders move to it | 12 / 13 / 148 | 2 / 0 / 6 | 11 / 21 / 594 | 3 / 8 / 11 |
| all nodes frozen | 4 / 6 / 6 | 1 / 1 / 4 | 11 / 60 / 2,075 | 1 / 59 / 15 |
| one node frozen 90 s | 4 / 2,623 / 380 | 3 / 0 / 4 | 33 / 58,124 / 15,265 | 10 / 18 / 28 |
| a quarter of feeders stalled 90 s | 4 / 21 / 7 | 4 / 0 / 4 | 6 / 47,276 / 11,445 | 4 / 13 / 8 |

The failing cluster run went from 45 swaps to 4, of which 3 came before any fault.

The price is that more old messages take no `seq`, as the interface allows: 5,665 in place of 2,702 after the long freeze
with useless clocks. They used to take one out of order.

Seed 1001 was kind. Of the two tuning seeds, the worse still has 182 second `seq`s and 70 swaps after the 90 s stall with
useless clocks. Most are aircraft that share an address, or that only stalled feeds heard while their track was young.

## What the cure broke

The rehearsal's feeds keep their own order, as TCP does. Eight worlds of the second simulator showed no harm either. A
ninth, with no clocks and *each copy* delayed at random by up to 2 s, did:

| version | out of order | no verdict | over 5 s late |
| --- | --- | --- | --- |
| before (561fe3c) | 504 | 8 | 0 |
| the cure (1c3e703) | 786 | 37 | 117 |
| order of arrival counts only within a backlog, and place counts for slow aircraft too | 64 | 40 | 37 |
| and a heading must be sure, and nothing overtakes by more than 2 s | 73 | 28 | 0 |

That is of 62,000 messages. The late ones were the worst of it. We had let a track of three messages give a heading. If two
of those were swapped, the heading was backwards, each new message went to the front, and its wait held up all the others:
21 s in one case. The old rule, six messages, had only made that rare. Now the filter's own variance decides, and a bound on
overtaking ends any such chain.

A receiver that replays what it heard also gained from the cure: its copy lies behind the waiting messages, so it went
first. It was meant to be refused as behind the track, but only within 2 s of the last verdict, and a wait after a gap is
that long. With 5 s, four seeds of `sick` (3% liars, about 2.5 million messages each) swap 3,687 messages in place of 5,165.

At peak, 1 to 3 messages in 2.3 million had no verdict with no fault at all. All were from two aircraft that share an
address. One's message waited for a second witness, and kept the other's earlier message from going first; or it was
placed on the wrong aircraft's track. Neither happens now while both tracks are live.

## Tried and dropped

- **Not splitting equal bytes once the aircraft has moved on.** It saved 2 messages in 100,000, for 14 lines. Doubling the
  spread assumed for an unlearned feed saved as many, in one.
- **Breaking ties by order of arrival.** It helped feeds with no clock, and threw away the dates that a new feed's counter
  gives its own burst. Taking the earliest of the latest possible times serves both.
- **Dating an unclocked backlog by counting frames** since the silence began. Not built: the pace is known to about 7%,
  which is 6 s in 90, and place already does better for anything that moves.

A node that is cut off poses [another problem](stalled-ingest.md#a-node-that-is-cut-off): its backlog is small, but was read
before it was overtaken.
