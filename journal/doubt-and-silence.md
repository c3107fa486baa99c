# Doubt and silence

**The problem.** [Counting and proof](counting-and-proof.md) drops a copy of old bytes unless something shows another sending. That ended the doubled verdicts, but where nothing could show one, an aircraft that was plainly heard [went silent](bugs/frozen-goes-silent.md), and [could be `lost`](bugs/lone-replay-goes-silent.md).
Our worlds had not shown it, and no check asked about it.

## The check

The worlds of mixed faults now also draw, for each seed: 1 to 50 aircraft, 1.5 to 15 copies a message, replays of 20 to 100 messages, a share of feeds that flush every 0.3 to 1.5 s, and up to two stalls of 1 to 3 s a minute on each feed.
`--even` gives the old worlds. The new check, `silence`, finds each message that came within 2 s and is over 2 s from any verdict on its aircraft. It excuses nothing.

## The design

Three rules, of which two show more repeats and only the last one guesses.

1. **A counter counts on from a sending that it provably heard.** A source's count against all sendings is useless once hearers have taken turns. But if its copy is proved to be of the latest, number 40, then its next copy is of number 41 at least, whatever its feed does meanwhile. That is still a lower bound, so it cannot double a verdict.
2. **Paces.** An aircraft keeps, for twelve hearers, when each one's counter read zero by the numbered messages, and over what span that held. If the span covers the bytes' first sending, a far later reading is another sending. With no counter, the connection's order serves. This replaces the comparison with the last message's copies.
3. **A copy that ends 1.7 s without any verdict on its aircraft gets a late one,** unless its feed may well be slow. A later copy that proves the sending turns that into a `seq`, if it comes within half a second. Any copy that is no backlog puts off `lost`.

## Who gets the benefit of the doubt

A slow feed's copy and a replay to a new hearer are the same input. Seeds 1001 to 1150 have 576,042 messages, of which 114,789 are in worlds with no counters. They shaped the rules.

| late verdicts for | silent messages | spare verdicts, where counters heard the bytes | bytes sent once and judged twice, with no counter |
| --- | --- | --- | --- |
| nobody (0.6) | 996 | 0 | 199 |
| any copy that is no backlog | 9 | 647 | 812 |
| the same, but a counter's copy needs a zero or a pace that says it is live | 8 | 124 | 844 |
| the same, by arrival for feeds that are believed behind, and with no counter only if none heard the aircraft | 0 | 0 | 1,478 |
| **the same, but with no counter it takes a feed known to be prompt, or a sign of a repeat** | 2 | 1 | 351 |

We began with the second row, since a late verdict seemed lawful in both worlds. It is not where counters heard the message, and there it was wrong 20 times for each time that it was right.
The fourth row has no silence, and the interface allows it. But it judged 381 and 732 unrepeated messages twice in two tests of slow feeds that allow none, and broke the ceilings of the hundred seeded worlds up to 14 times over.
The last row keeps all those tests as they were. What it leaves is [an open bug](bugs/unproven-feeds-silent.md).

**On fresh seeds it is not yet exact.** Seeds 2001 to 2300 have 1,224,543 messages. They were run with the mending of stale stamps switched off, which had faults of its own then.
They had no second `seq` and no order against both sending and arrival. But 40 messages in five worlds were silent, 37 of them with no counters. There were also 2 spare verdicts, 1 `seq` against a counter, 1 wrong `after_seq` and 138 false `sent` times in one world.
On those ten worlds 0.6 has 43 silent messages and the same other faults, less one spare verdict and one silence that are new. Its run of all 300 did not end in time.

Nine skies of an independent simulator had 8 verdicts too few, one wrong order and two wrong `after_seq`s, which were not traced.

## What failed, and wrong guesses

- We took the frozen aircraft's silence for a wrong zero. The zero was right, and one stall had made its feed `queued`.
- **Believing any lone zero that is not in a backlog.** A counter that stepped on by 28 s, in a queue of 28 s, then gave two spare verdicts.
- **A turn and a pace, without the span.** A slow counter with no zero had taken over a frozen aircraft, and gave five.
- **Paces from any numbered message, with no counter.** A slow feed's lone message takes a `seq` once the others have lost the aircraft, and then vouches for that feed. It now takes two witnesses.
- **A connection's order, without its arrivals.** A healed log delivers old copies after new ones of the same connection.
- **Comparing a pace with the bound that zeros use.** That bound moves up to the present on any aircraft whose feeds are slow, so no lap was ever after it.
- Not built: marks in the table of memos for every counter with no zero. A cold start, or a hung calibrator, would have filled it with gigabytes.

## The cost

An aircraft's row grows by 256 bytes. Four staged tests of slow feeds with no counters, which the model takes for prompt, now allow a late verdict for each 2 s of silence: they are the same input as a replay, or as a feeder that guesses.

Detection was run on seeds 7100 and 7101 of `mixed`, for 300 s, with this release's other changes too. Each pair is 0.6; now. Of 202 spoofs, 94%; 95% were alerted in 5 s. Honest messages were 90.83%; 90.82% `clean`, and 993; 796 of 1.7 million had no verdict. Neither had a false incident, and the waits were equal.
The cost in processor time at full size was not measured apart from those other changes.
