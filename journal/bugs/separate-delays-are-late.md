# With each copy delayed separately, too many messages are late

Open. Found by simulation. With up to 1.2 s added to each copy, 0.19% are late with clocks and 0.45% with none, against a promise of 0.1%.

The hold after a gap was blamed, but doubling it changed 65 late verdicts to 63, and 150 to 155, and raised the median wait with no clocks from
1.3 to 2.1 s. In a sample, both messages were mostly waiting together, and nothing proved their order: the track was young, the address shared, or
each had one copy. The one that came first was numbered, and the other was then behind the track.

Two thirds of those with clocks come in a new cluster's first 10 s, before any feed's delay is known: 1.6% then, and 0.09% after. That is also when the fault rig's
"most get a seq" has broken. Numbering a message that is behind the track, unless history has room for it, only traded late verdicts for wrong order.

Keeping [two transmitters](two-transmitters-out-of-order.md) in order has since added to these. In worlds of 60 s from a cold start, 0.43% are late with clocks and 0.65% with none.

In most of a later sample, one receiver had brought both messages, in the wrong order, which TCP cannot do. With a counter, that reads like a step back of a second.

Untried: learning which feeds reorder their frames, and believing their counters. Or ordering such a pair by the same signs that later make one of them late.

Test: `test_few_messages_are_late_when_each_copy_is_delayed_separately` in tests/core/engine/test_late.py, an expected failure.
