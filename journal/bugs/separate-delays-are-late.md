# With each copy delayed separately, too many messages are late

**Open.** Found by simulation. With up to 1.2 s added to each copy, 0.19% are late with clocks and 0.45% with none, against a promise of 0.1%.

The hold after a gap was blamed, but doubling it changed 65 late verdicts to 63, and 150 to 155, and raised the median wait with no clocks from
1.3 to 2.1 s. In a sample, both messages were mostly waiting together, and nothing proved their order: the track was young, the address shared, or
each had one copy. The one that came first was numbered, and the other was then behind the track.

Two thirds of those with clocks come in a new cluster's first 10 s, before any feed's delay is known: 1.6% then, and 0.09% after. That is also when the fault rig's
"most get a seq" has broken. Numbering a message that is behind the track, unless history has room for it, only traded late verdicts for wrong order.

Keeping [two transmitters](two-transmitters-out-of-order.md) in order has since added to these. In worlds of 60 s from a cold start, 0.43% are late with clocks and 0.65% with none.

In most of a later sample, one receiver had brought both messages, in the wrong order, which TCP cannot do. With a counter, that reads like a step back of a second.

Untried: learning which feeds reorder their frames, and believing their counters.

Test: `test_a_new_well_heard_crowd_whose_copies_are_delayed_separately_numbers_all_but_1_in_1000` in tests/core/engine/test_late.py, an expected failure.

## Weaker proofs

Late verdicts in four worlds of 40 s from a cold start, of about 4,300 messages each, with counters:

| also a proof of order | late | verdict |
| --- | --- | --- |
| nothing more | 42, 87, 24, 46 | |
| a place that two counters' times bear out within 0.25 s | 9, 31, 14, 35 | Kept. It takes two signs. |
| one counter against its own stream | 13, 34, 9, 37 | A step back reads the same. |
| calibrated clocks, though the copy is lone and slow | 8, 35, 13, 37 | The same. |
| the zeros of two lone copies | 1, 13, 5, 28 | The same. |

All four together passed the first test, but misordered two messages of mixed seed 1027 and a staged step. A late verdict is the safer error.
With no counters the same worlds have 63, 130, 24 and 49. The last also has 83 against both orders, and more verdicts than messages. In a like world those were second verdicts on one message.

## Places ahead of a young track

Two messages that are both ahead of their track are now ordered by place, as they already were on a steady one. That is the sign which would have made one of them late.
The staged sky with no counters fell from 12 late verdicts to 6, of 2,400, and its test passes. All six are in a track's first 3 s. The cold start with counters is still expected to fail.
