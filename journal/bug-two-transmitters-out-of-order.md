# Two transmitters in formation on one address are numbered out of order

Open. Found by an independent test of verdicts. Both fall on one track, and places along a track are taken as proof of order.

Place no longer counts on a track that gets more messages than one transponder sends, nor alone against two counters' times. Of about 16,000 messages,
on three seeds:

| | with clocks | with none |
| --- | --- | --- |
| before | 11 to 23 | 260 on the first seed |
| the track's recent pace | 7 to 12 | 98 to 213 |
| and not against counters | 2 to 8 | 98 to 213 |
| and its pace since it began | 2 to 3 | 25 to 95 |

What is left is a track's first seconds, and pairs that are heard so thinly that their pace is one aircraft's. Never letting place overrule arrival
would cure it, but place is all that orders slow feeds with no counters. That was not measured.

Test: `test_two_transmitters_in_formation_keep_their_order_with_no_counters` in tests/core/engine/test_order.py, an expected failure.
