# When a counter's time may be called `sent`

**The problem.** `time_basis` says `sent` only if `time` is within 1 s of the sending. A copy that waited in a queue looks just like one whose counter has paused or stepped back, and we had believed such a counter unless something spoke against it.
An early run of 600 worlds of mixed faults had 1,566 false `sent`. Later changes to the zeros had left 33 in the 453 of those that we ran again, and 416 in two known seeds.

## Which signs hold

A throwaway build wrote each verdict's signs beside it. No verdict with a prompt copy was false, among 460,000. Every false one had waited, and its counter had stepped in a gap of a quiet stream.
We then replayed rules over those records, without the engine. *Mixed* is about 210 worlds, with the known seeds. *Stressed* is 75 more, all with queues and with counters that go back alike.

| a copy that waited is `sent` if | mixed: `sent` | false | stressed: `sent` | false |
| --- | --- | --- | --- | --- |
| ingest measured its lag, or its place agrees (the old rule) | 92.9% | 445 | 85.7% | 26 |
| never | 77.4% | 0 | 54.4% | 0 |
| two counters agree, and ingest measured one's lag | 81.2% | 159 | 61.7% | 3 |
| its place agrees to 0.25 s, reckoned from a `sent` message | 87.7% | 0\* | 73.6% | 0\* |
| the same, to 0.7 s | 88.1% | 1\* | 74.3% | 1\* |
| no place has contradicted its counter for 25 s | 90.3% | 2\* | 80.4% | 2\* |
| the same, for 10 s | 91.4% | 69\* | 84.0% | 5\* |

\* Less up to 17 late verdicts on repeated bytes, which the replay had paired with the wrong sending.

So a place is a true second sign, and a second counter is not, if both have stepped alike. Doubt that lapses only makes the fault rarer.

## The rule

Places alone are not enough for users. A spoofed, frozen or newly heard aircraft has no place to reckon from, so after any plain stall its times would be those of arrival. That rule failed 26 tests of backlogs.
So we asked why two counters had been wrong. A stream shows a step back by itself, unless the step falls in a longer gap between its frames. Real feeds bring tens of frames a second, and have no such gaps.

- Ingest marks a copy that waited in a stream with gaps of over a beat, until that stream has caught up with its floor. Only the others are *unbroken*.
- Two counters that agree prove a time if one is unbroken. [Both may still have paused alike](bugs/radios-pause-alike.md).
- One counter needs a place, since a radio that pauses leaves no gap in its counter.

With the whole engine, before; after. Seeds 20001 to 20080, 10191 and 10485 are 76 worlds with counters, and 40 more are stressed.

| | false `sent` | `sent`, % | `after_seq` told | after its first arrival | honest and outvoted | alerted |
| --- | --- | --- | --- | --- | --- | --- |
| mixed | 416; 0 | 93.5; 91.8 | 27,990; 25,406 | 496; 742 | 65; 85 | 576; 576 |
| stressed | 6; 0 | 85.9; 79.9 | 31,632; 27,357 | 472; 717 | 31; 41 | 284; 284 |

Those seeds shaped the rule. Seeds 31001 to 31240 were fresh, and had no false `sent` in 1.86 million messages.

## Young zeros

But 120 fresh stressed worlds had 57, in two of them, and both came from a zero that had only just been given.

| seed | cause | rule |
| --- | --- | --- |
| 110065 | A first level was the middle one of six feeds. Four were 2.6 s slow, and had yet to share two aircraft with the others. | A first level that any member was ahead of is doubted for 2.5 s. |
| 110079 | In a queue, zeros were learned again from counters that had stepped unseen. | A young zero is not unbroken. |

Neither costs a proof in 24 skies with no fault. We first doubted the first level of every small group, wherever a wide one existed. That missed 110065, whose slow group was the only one.

Another 120 fresh stressed worlds then had none, and nor had seeds 32001 to 32600, with 4.6 million messages that a counter heard. But seeds 50001 to 50600 had two more worlds.
In 50184 every counter stepped back, and one stale zero gave the others early ones. Their feeds' delays were then corrected to match, so 70 copies seemed prompt. A young zero's copy must now arrive within 0.9 s of its time, whatever its delay. That costs 7 proofs of 221,164 with no fault.
[The other is open](bugs/slow-group-says-sent.md).

If every counter is a second slower than some feed with none, all zeros are late, and are doubted. That used to be counted only once there were zeros, which left 7 false times in two cold starts. It is now a bound that each counter keeps from its first copy.

## The first second

With no fault, 98.9% of the messages that a counter heard were `sent`, in 12 skies of 100 s from a cold start. The rest came before the first zeros. But those messages wait a second for their verdicts anyway, so their copies are now read again when they are judged. That gives 99.8%, and 99.87% in 24 fresh skies.

## What failed

- **Dropping the test that ingest measured the lag**, along with the pair of counters. A copy that its own zero had redated then passed for prompt, which gave 72 false times in 116 worlds.
- **Measuring gaps between the frames that the floor explains.** A stream whose rate was doubted for a while then had a gap for good. Gaps are now between raw readings.

## Wrong guesses

We expected `arrived` to be the answer that is safe in every sky. It is not: an arrival can be after [an earlier one that a cut-off node holds](bugs/first-arrival-held-back.md). So each proof that we give up has a cost in another promise.
