# Steps, and proofs of order

**The problem.** `python -m benchmarks.mixed_faults 1001 1200` had 24 messages against both orders, 24 wrong `after_seq`, 6,099 misdated and two false alerts.
We read samples from every such world. The rule of order was mostly sound, but its proofs were false: 13 of the 24 rested on a counter that had stepped. The other 11 seemed to be second verdicts on one message.

| change | why |
| --- | --- |
| On a feed with no stragglers, a frame whose counter goes back is a new run, and keeps the lag of the frame before it. | It passed for a lag, and then the queue was lost. |
| The calibrator adds a measured step to the counter's bound. | A slow group has no other way to a level. |
| Enough such counters void a level that would give them their old zeros. | One unseen step carried the old level to all (seed 1056). [Without the carried bounds](bugs/stepped-counters-misdate-everyone.md) this had failed. |
| A counter's move is measured from its own arrivals. | A steady delay of 0.7 s seems to have passed for a step, which ties then spread. |
| The model gives a queued feed's floor. | The engine sees a step before the calibrator does, as in a log that was held up. |
| A queued feed's zero outranks a bare arrival. | An old message from an unlearned feed was dated as new. |
| A time that leaps back yields to its place. | Stale floors and delays made prompt messages late. |
| `after_seq` is null before any numbered message whose time is only a bound, outvoted ones too. | They were old messages from slow feeds. |

Each cell is 63459941; after. The second includes the [counting of hearers](remembering-hearers.md), which landed meanwhile, except in the first row.

| seeds | against both orders | wrong `after_seq` | over 1 s out | false alerts | late | clean | alerted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1001 to 1200, an early form of these changes alone | 24; 12 | 24; 7 | 6,099; 1,596 | 2; 0 | 162,939; 157,739 | 779,646; 780,956 | 1,301; 1,304 |
| the same, in the end | 24; 14 | 24; 3 | 6,099; 1,356 | 2; 0 | 162,939; 161,987 | 779,646; 781,334 | 1,301; 1,310 |
| 2001 to 2200, fresh, before wrong stamps were mended | 61; 16 | 60; 11 | 10,129; 5,021 | 0; 0 | 159,606; 155,834 | 814,384; 814,865 | 1,338; 1,341 |

The changes were not measured one by one, nor was their cost in speed.

## Invariants

No `seq` goes against one connection's counter, and no time is after its first arrival, beyond the millisecond that keeps times in order. Both are queries in tests/core/engine/test_promises.py.
They are not assertions in the engine, since input is replayed, and one breach would stop its shard for good. The second row breaks them 1 and 2 times, and the third 0 and 6.

## The old estimators stay

Each was switched off in turn, on the 52 worst of those worlds.

| without | twice | spare repeats | against both orders | wrong `after_seq` | over 1 s out | outvoted |
| --- | --- | --- | --- | --- | --- | --- |
| nothing | 39 | 82 | 11 | 7 | 1,337 | 201 |
| floors told between nodes | 46 | 225 | 11 | 10 | 1,681 | 197 |
| doubting leaps | 24 | 81 | 16 | 5 | 1,451 | 271 |
| noting that slow feeds lead an aircraft | 45 | 82 | 14 | 7 | 1,403 | 215 |
| two lags that agree | 40 | 82 | 11 | 7 | 1,336 | 202 |

Only the last does nothing here, where nearly every counter has a zero. It is kept for those that have none.

## What failed

- **Any rise of the floor, with a counter that went back, as a step.** Jitter lifts a floor by 0.4 s, and ties spread that to the whole crowd in 3 worlds of 10. It now takes 0.9 s.
- **Moving any guessed time to its place.** One message that was dated late then led all the rest: seed 1153 went from 294 misdated to 532. The move is now within the guess's error.
- **A null `after_seq` for every lone copy on a new connection.** It cured no case, and told 97.4% where a test asks for 99%.
