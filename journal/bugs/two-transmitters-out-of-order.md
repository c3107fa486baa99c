# Two transmitters in formation on one address were numbered out of order

Found by an independent test of verdicts. Both fall on one track, and places along a track are taken as proof of order.

Place no longer counts on a track that gets more messages than one transponder sends, nor alone against two counters' times. Of about 16,000 messages,
on three seeds:

| | with clocks | with none |
| --- | --- | --- |
| before | 11 to 23 | 260 on the first seed |
| the track's recent pace | 7 to 12 | 98 to 213 |
| and not against counters | 2 to 8 | 98 to 213 |
| and its pace since it began | 2 to 3 | 25 to 95 |

What was left was a track's first seconds, and pairs heard so thinly that their pace is one aircraft's. Of 51,000 messages on those three seeds:

| | with clocks | with none |
| --- | --- | --- |
| as above | 7 | 187 |
| place must agree with the times within the feeds' spreads, counter or not; and with delays unknown, it does not count after a late verdict | 3 | 7 |
| with delays unknown, it needs two witnesses each | 0 | 0 |

Taking "unknown" from the sum of the two spreads doubled the late verdicts of unsteady feeds, so it is taken from each.

Of two fresh seeds, one still had 1 in 15,887, in its fourth second. It was not traced, but place still counted with delays unknown if both messages had two witnesses.
That exception is now gone, which a scripted pair confirms. The seed was not run again.

**Cost.** In ordinary worlds with no clocks, 13 late of 141,000 against 12, and on a coast 118 of 135,000 against 115. With clocks there was no change.
With no counters and unsteady feeds, 459 of 141,000 keep their order of arrival against that of sending, where 424 did.
Dropping the exception changed nothing in three ordinary worlds. With up to 1.2 s added to each copy, 288 of 67,400 were late against 281, and with no clocks 445 of 68,900 against 390.

**Milliseconds apart.** Nine machines had six pairs out of order, sent 1 to 14 ms apart, each while a data centre was cut off. Times are out by more than that, and a stalled log held the earlier first copy.
Calibrated clocks now tell such a pair, and without them the second is late (`precedence.is_passed_by_twin`). An outvoted message also yields to other contested ones, which it had not looked at.
With half of all flights on borrowed addresses and a node cut off, the pairs of seeds 23 and 27 are gone. Seeds 31 to 33 went from 26 pairs to 23, and from 2,875 late verdicts to 3,709, of 101,000 messages.
With 2% on borrowed addresses and no fault, 63 of 102,000 are late, against 40.

**A feed of unknown delay.** All of those 23 are of one seed. In the four that we traced, one twin's only other hearer was cut off, and the one left was a second slow, with its delay never learned. Its place says nothing, since the latest track is the other twin's.
Its place is now measured along its own track, and it is late if that puts it before the last message. Seeds 31 to 33 now have none out of order, and 2,841 late of 100,832.

Tests: `test_two_transmitters_in_formation_keep_their_order_with_no_counters` and the next, in tests/core/engine/test_order.py, whose last two are of these cases.
