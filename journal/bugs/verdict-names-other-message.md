# A frozen aircraft's verdict named copies of other sendings

Found by an independent check of a cluster's record against every promise. 39 verdicts mixed sendings up to 11 s apart. All of an
undated backlog has one time, so a copy joined the first open message that lacked its receiver.

[Registers](../registers.md) cured that once bytes are known to repeat. It left 1 to 11 in 100,000: a *first* repeat joined the sending before, and so did
an undated copy. The copy was named as it joined, which is when least is known. These also caused the breaches of order, since a check takes a verdict
to be of the message that most of its receptions are of.

**Fix.** `identity/attribution.py` decides what is named when the verdict is made. By then a register has mostly begun, or the message between the two
has claimed the same place. It replaces the rule that took copies back when a new sending showed.

| option | result |
| --- | --- |
| Leave out every copy that is half a second off | Not built. A slow feed's delay is learned from the copies that join, so it would stay out for good. |
| Keep a doubtful copy from joining | Not built. A repeating aircraft in an undated backlog would have one witness, and could not be convicted. |
| **Keep it as a witness, and do not name it** | Kept. |

The load check's sky was run through intake and the engine with no cluster, with ingest nodes paused and killed, 10% of aircraft frozen and 10% on slow fixes:

| | messages | mixed before | after | against the order before | after |
| --- | --- | --- | --- | --- | --- |
| 30% with no counter | 466,000 | 27 | 0 | 3 | 0 |
| none with a counter | 465,000 | 54 | 0 | 6 | 0 |
| the same, two connections | 465,000 | 55 | 0 | 6 | 0 |

Eight fresh seeds, 932,000 messages with no counters, had none of either. On a cluster, one run before had 3 mixed in 116,612, and one after had 0 in 116,307.
That run broke one other promise: a `lost` came 9.6 s after a last repeat that no receiver showed, and so had no verdict. That is open.

**Wrong guess.** The copy that stands for the message was first the nearest *dated* one. An undated copy can bound the time, and a dated one of the next
sending was then named alone: 4 breaches of order in 932,000.

**Cost.** 0.4% fewer receptions are named, or 0.9% with no counters. 0.06% and 0.36% of verdicts are decided but name one reception, against almost none.
The counts of `clean` and `suspect` moved by 0.2% at most, and those of incidents not at all.

Tests: tests/core/engine/test_repeats.py.

**Again, with lagging feeders:** 2 and 1 of 44,677 on a cluster. In the one that was traced, a counterless feed that had been behind brought a repeat promptly, and it passed for a slow copy.
A copy of a feed that is behind now counts as undated here. The test is in tests/core/engine/test_redating.py.

**Still open.** 1 in 44,677 remains on a cluster. It is untraced. An expected failure in tests/core/engine/test_repeats.py shows one way to the same wrong answer:
a prompt feed with no counter brings one copy of frozen bytes 2 s late, and it is named with the sending of that moment. That may not be the cluster's case.
A prompt copy would look the same, so only naming neither is safe.

Such a copy is now left unnamed if two counters date the repeat. Where none does it is still named, or every verdict on a frozen aircraft would name one reception. That is the expected failure.

**Cure.** A repeat now names no copy that lacks a counter, but for the one that gave it its time. So a verdict on a frozen aircraft that no counter hears names one reception, and the expected failure passes.
