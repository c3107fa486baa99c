# Proofs that a wrong zero cannot fake

**The problem.** [Counting and proof](counting-and-proof.md) let a proven time show a repeat or an order, and called a time proven if two counters agreed. Counters can be wrong together.
At a cold start, `growth` gave up to 152 messages [a second `seq`](bugs/young-zeros-judge-twice.md), and 600 worlds of mixed faults [broke every promise now and then](bugs/mixed-faults-remain.md).

## The design

A zero is wrong in one of two directions, and each has its own causes. So each bound now rests only on what its own error cannot touch.

| a zero is | because | so |
| --- | --- | --- |
| early | A counter stepped back, alone or with others. That passes for a queue. | A sending that waited is bounded by its arrival. A time before another sending's earns only a late verdict, unless its copy was prompt. |
| late | A young group's level hides its feeds' delay, or a lone counter stepped on in a queue. | A message's `earliest` is set only by a zero that is not young, with a prompt copy or a second counter. Order and repeats use nothing else. |

A sending that no such zero dates may have come by a feed that is faster than any zero, so its bound gets 2.3 s more. That replaces the exception for the next beat.
A register had kept two lines of time and a count of unproven sendings. It now keeps one line and three times.

With no counter, the interface asks for a verdict every 2 s. That rule had used each feed's guessed delay, which a loop makes wrong by a whole lap. A feed that is behind now counts by its arrival.
Its late verdict is not counted as a sending, so it takes no `seq` from a later lap. One counted lap opens the rule for all the aircraft's bytes.

## What it gave

Each row is 600 worlds of mixed faults, with about 5.6 million messages. The first row's seeds shaped the rules. Each later row's were fresh, and most of what it found was then cured. [The last row's were not](bugs/mixed-faults-remain.md): 21 of its orders are in one world.

| engine | seeds | short | second `seq` | spare | order | against a counter | wrong `after_seq` | no verdict for 2 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 691f682a | 20001 to 20600 | 10 | 16 | 23 | 28 | 19 | 12 | 3,440 |
| 8941f2b3, and one more cure | 40001 to 40600 | 0 | 0 | 0 | 3 | 0 | 6 | 3 |
| edc28cef | 50001 to 50600 | 0 | 2 | 2 | 1 | 1 | 1 | 0 |
| 120802e1 | 60001 to 60600 | 0 | 0 | 1 | 23 | 0 | 3 | 0 |

The checker changed after the first row. It counts apart the copies from before any source had counted a repeat, of which the second row had 545.
It also counts apart the orders that only a stalled log belies, where no counter had come. The third row had 49.

With no fault, `detection.py` on seeds 5100 to 5102 has 951 spoofs and 5.2 million messages in each case. Each cell is d751e578; edc28cef, so all changes between them count.

| case | alerted in 5 s | ever | with a `seq` | late | heard, with no verdict |
| --- | --- | --- | --- | --- | --- |
| `mixed` | 94%; 94% | 98%; 98% | 99.989%; 99.953% | 472; 513 | 100; 1,923 |
| `no-clocks-untrained` | 42%; 43% | 61%; 60% | 99.910%; 99.842% | 1,152; 3,004 | 3,492; 5,157 |

The last column is the known cost of counting: a first repeat that no one counter shows. The extra late verdicts with no clocks were a mistake, at the cold start: the rule on unsure paths also took well-heard messages. It now takes only lone ones, which leaves 1,504 late and 99.866% with a `seq`.
That share is under 99.9% because the grade counts those unshown repeats as messages.

In the worlds of mixed faults, 600 now have 2,000 to 5,400 bytes that were sent once and got a spare late verdict, where they had 400. All have a copy with no counter. That is the price of the rule of 2 s.
Dating and identity have 3,565 lines, which misses the aim of 3,447. The engine took 1.0 to 1.3 µs a reception on `mixed`, against 1.1 to 1.8 at 691f682a, in three runs each on a busy machine.

## The other kinds

Each was traced from its copies and their zeros. Where that was not enough, one aircraft was replayed uncompiled, with the models of the whole run.

| breach | cause | cure |
| --- | --- | --- |
| short | Intake took a burst's repeat for an echo. | It compares raw counters. |
| spare | A stalled copy made its source's count, but was of the sending that had a verdict. The other was then proved by its time as well. | A stalled copy bounds its sending by the present. |
| second `seq` | A lone prompt counter stepped back by 0.3 s, which its feed's delay hid. | A lone counter's bound allows for such a step. |
| against a counter | A counter had put a message before a numbered one, and a place later put it back in line. | It is late for good. |
| against a counter | A queued copy of an earlier sending joined the later one. | A zero that is too early starts a register too. |
| order, `after_seq` | One copy with no counter made a queued message pass for live, so that a stalled log was overlooked. | Live means that it came within 2.3 s of its time. |
| order | A slower path's copy had no counter and no place. | [It is late if its delay is unsure](bugs/slower-path-misorders.md). |
| `after_seq` | A backlog's older message took a `seq` after one had been told. | For 25 s, a message must be ahead in time, and not behind in place. |
| `after_seq` | A time alone gave it, against its place. Or a place was compared with a neighbour that had none. | The two must not disagree. |
| no verdict for 2 s | A second connection left no mark, so its count was one short. | It leaves one. |

## What failed

- **Only later times, with no exception.** That needs no line of time at all, and lost nothing in calm skies: 390 unjudged repeats against 389. But a frozen aircraft that only a stalled node heard for 5 s lost those verdicts, which three tests forbid. Such a gap is now filled with late verdicts.
- **Believing a backlog's zero about a forgotten lap.** See [stalled laps](bugs/stalled-laps-unjudged.md).
- **Taking any repeat after 4.6 s for a lap.** A slow fix on a feed that is behind then opened the rule of 2 s, and honest bytes were judged twice.
- **Letting a place outrank arrivals only on a steady track.** It cured nothing, and raised late verdicts from 12 to 18 in a sky of separately delayed copies.
- **Letting only a prompt or doubly counted time give an `after_seq`.** After a long gap no place bears a lone backlog out, and 97% were told where 99% had been.

## Wrong guesses

We expected the copies with no verdict for 2 s to be one kind. Some were the checker's own: it took a stall inside the simulator for a new sending. It now asks the world's truth when the bytes were last sent.
We also expected to need the identity of each group of counters. Knowing that a zero is young was enough in every world that we ran. Two wide groups that first meet with different hidden delays would still disagree, for a round or two.
