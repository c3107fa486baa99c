# The engine is told when a log is held

**The problem.** No `seq` may follow a message that was both sent later and first arrived later. The order of arrival always keeps that promise, unless an earlier copy waits in a log that the shard has passed over.
The engine was not told of such logs, so it assumed that there always was one. That would have made too many verdicts late, so it overlooked the risk for steady feeds, for crowds and for counters with no zero.
Each exception was [a wrong order](bugs/mixed-faults-remain.md) in some world, and the checker excused those that only a stalled log belied. A cure by more caution had doubled the late verdicts, and was not kept.

## The design

Each tick has a `held_from`: all that arrived before it has been given. A scorer takes it from its logs' watermarks, holds it back while any has a backlog, and saves it with the tick, so a replay has it too.
A message may then have arrived as soon as `held_from` or its proven time, whichever is later. With no log held that is simply its arrival, and no estimate enters. One comparison replaced the four exceptions.

While a log is held, a message with no proof is late. So we added the cheapest proof that there is: a connection brings its messages in order. That keeps an aircraft with no counters in line through a cut.
A backlog's message needs a proof at any time, since its arrival says nothing. So does any message for 25 s after an `after_seq` has been told.

## The other kinds

| breach | seeds | cause | rule |
| --- | --- | --- | --- |
| false `sent`, early | 60260 | Every counter stepped back, and one stale voter gave the others zeros 0.2 s *earlier* than before. Only an equal zero had belied a vote. | A counter that went back must get a later zero. |
| false `sent`, late | 60413, 50266 | A few slow feeds found a level by themselves. | A small group's new zeros are doubted for three rounds, or until the group is wide. |
| false `sent`, a second `seq` | 1188 | A counter whose step ingest had seen was the second sign for one whose step it had not. | Such a counter is no second sign. |
| false alert | 60036, 32365 | Clocks heard of a step only with the counter's next zero, and a crowd in a queue gets none. | The model tells of the step at once. |
| spare | 60314 | A slow feed's first frame on a new connection fell under the rule of 2 s. | That rule is not for a receiver that has a zero. |
| against a counter | 50313 | A later lap's copy vouched for a queued message's order. | A queued message whose time is before the last is late. |

## What it gave

Seeds 60001 to 60200, with 1.85 million messages, whose breaches shaped the rules. Other changes between the two commits count too.

| | order | excused orders | wrong `after_seq` | false alerts | spare | late | `after_seq` told | `sent` | aircraft alerted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5beaca6d | 2 | 5 | 1 | 2 | 0 | 259,827 | 64,792 | 1,306,712 | 1,408 |
| fc72f0ed | 0 | 0 | 0 | 0 | 1 | 258,067 | 72,943 | 1,303,497 | 1,399 |

The engine's best of nine runs on `mixed` took 884 ns a reception before fc72f0ed and 825 with it, and 1,066 and 1,006 with no counters. Runs differed by far more, so that is level.
At 5bbdf59f, `detection.py` on seeds 5100 to 5102 alerted 95% of `mixed` in 5 s and 43% of `no-clocks-untrained`, where d751e578 had 94% and 42%.

Each sweep below was fresh, and what it found was then cured, but for [two worlds](bugs/mixed-faults-remain.md#since-held-logs). The checker excuses no order now. Before, 9 of 600 worlds had a breach.

| engine | seeds | worlds with a breach | cause, and then the rule |
| --- | --- | --- | --- |
| fc72f0ed | 70001 to 70300 | 6 of 300 | Four early times passed for a hover. A place too far ahead to have been flown proved an order. One late message was placed before an earlier one. |
| d878b991 | 70301 to 71000 | 4 of 700 | A counted sending took the first one's time, which is now no proof. A delay had just ended, so the rule of 2 s allows for its spread. Counters that stepped alike outvoted their streams, which they now do only by 1.5 s. A queue of 2 s gave a first level, and now 1 s is too long. |
| 5bbdf59f | 80001 to 80600 | 6 of 600 | After a step back, the next beat twice passed for an echo. Three slow flights passed for hovers. One is open. |
| 12d88aa6 | 90001 to 90600 | 3 of 600 | Two are errors in the worlds' truth. One is open. |

So the aim of 600 worlds with no breach is missed. So is that of 3,447 lines for [dating and identity](what-each-estimator-earns.md#the-count), which have 3,634.
The rules that went were mostly in `precedence.py`, which that count leaves out. With order no longer resting on them, `paths` and the trials of `delays` are the next to try without. They may now save only late verdicts.

## More `after_seq`s

A test had been loosened to leave out lone copies of aircraft that repeat themselves. As first written, it asks that 80% of a frozen node's late verdicts be told. We had 75.5%.

| change | told |
| --- | --- |
| A lone counter whose place agrees is enough. | 74.6%, with the stricter order above |
| The backlog's tail takes a `seq` with no proven time, which had spoiled the whole minute before it. The engine now keeps the last stretch that is clear of doubt. | 76.6% |
| A slow fix may be at the place of the message before it, if that one's time is proven. | 81.0% |

Without that last condition, seeds 32053 and 20089 had a wrong `after_seq`. A step forward of under a second in a queue could still give one.

## What failed

- **Letting only the told message's time bar later ones.** A lone counter that had stepped on by 26 s passed that, in seed 20512.
- **Letting a lone counter in a queue bound its message's arrival.** It had stepped on, in seed 60134.
- **Keeping the exception for a crowd.** Three slow feeds passed for one, in seed 60415.
- **A stream's order only where no counter disagrees.** Three worlds then went against a counter.
- **Forgetting the program that replays under an earlier release.** It ran that engine without `held_from`, and one verdict from a rolling upgrade differed.
- **A late verdict for old bytes whenever the track is coming round to their place.** See [wobbling repeats](bugs/wobbling-repeats-unjudged.md).
