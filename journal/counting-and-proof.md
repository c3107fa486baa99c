# Repeats by counting, and order by proof

**The problem.** Three rounds had each cured wrong repeats and orders with one more estimate of time, and the open bugs went from 64 to 55 to 57.
Times decided what was a repeat, through a tally of "trust" with 272 lines of guards. A guessed time was stored as a fact, and ordered messages.
At d751e578, `python -m benchmarks.mixed_faults 8001 8200` gave 148 sets of bytes a second `seq`, and put 108 messages against both orders.

## The design

Gathering copies and granting a verdict are now apart. Copies gather into a message by their estimated times, which may be wrong. That message is *unshown*, and is dropped, unless a count, a proven time or 2 s of silence shows it.
So a wrong estimate costs a witness, and no longer a verdict. [The manual](../docs/ordering.md) has examples.

- **Two lower bounds, which never add up wrongly.** One source's count is a lower bound on the sendings, and so is the number of distinct proven times. A sending that a count showed has no proven time yet,
  so a proven time before its arrival is taken to be that one. The old register matched every source's copies to sendings, with a line of moments for each. This one needs two lines in all.
- **A span for each message.** Its zero gives the earliest time, since a step back only makes that earlier. Its arrival gives the latest, unless a second sign narrows it. Order compares spans, then one receiver's counter, then places.
- **`arrived` means the arrival.** We weighed publishing the estimate, held within 1 s of the arrival. That is nearer the truth for steady feeds with no counter, but it is not "no later than", and guessed delays had put 7,019 verdicts over 1 s early.

## What each step gave

Seeds 8001 to 8200, with 1,840,016 messages. They shaped the rules. From the fourth row on, the checker allows a late verdict for a loop's slow copy with no counter, and the [zeros vote](voting-on-steps.md).

| | second `seq` | spare | order | wrong `after_seq` | sendings with no verdict | late | aircraft alerted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d751e578 | 148 | 302 | 108 | 18 | 2,692 | 156,833 | 1,422 |
| counting, and any two agreeing zeros | 65 | 454 | 64 | 22 | 5,730 | 171,281 | 1,428 |
| order by spans; a first repeat needs two *prompt* counters | 26 | 88 | 12 | 8 | 7,139 | 175,454 | 1,419 |
| the same, with later rules and the new zeros | 0 | 2 | 4 | 23 | 6,336 | 180,933 | 1,420 |
| a lag counts only if ingest measured it; no counter means order of arrival | 0 | 1 | 2 | 3 | 6,183 | 160,182 | 1,459 |

No row left a message short of what one counter shows. The last row also has other changes to judging. Between the third and fourth rows, the old zeros had left 9 second `seq`s, all in seed 8036.

**On fresh seeds it was not yet exact,** which [one-sided proofs](one-sided-proofs.md) took up. Seeds 20001 to 20600 have 5,551,145 messages. They were run just before the last changes to long laps and to the zeros. [What is left](bugs/mixed-faults-remain.md) is mostly steps.

| counters (worlds) | short | second `seq` | spare | order | against a counter | wrong `after_seq` | false `sent` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sound (236) | 4 | 0 | 1 | 0 | 2 | 0 | 15 |
| stepping (174) | 4 | 22 | 44 | 33 | 21 | 17 | 1,188 |
| some missing (107) | 2 | 0 | 0 | 0 | 0 | 3 | 363 |
| none (83) | 0 | 0 | 0 | 1 | 0 | 0 | 0 |

With no fault, 99.0% of 221,450 counted messages were `sent`, in 24 worlds of 100 s from a cold start. That was at the third row of the first table.

**The cost** is the sendings with no verdict. Most are a first repeat that one new hearer alone brought, or laps in a queue. No one counter shows those, and a stepped clock sends the same.

## Memory

| option | at peak | verdict |
| --- | --- | --- |
| Every hearer's counter for ten minutes, at 8 bytes | 960 MB, in every checkpoint too | Not built. |
| The first 8 hearers of the last 72 messages | 104 MB | The old way. It forgot a ninth hearer, and any lap of over 36 s. |
| **A ring of the last 720 copies of bytes that have no register** | 104 MB | Kept. It stands still while an aircraft only repeats itself, and lasts longest where hearers are few. |

Those are 200,000 receptions a second, and 5,760 bytes for each of 18,000 aircraft. Past the ring, one prompt counter is believed if its zero, or an unbroken order, puts it over 22 s later.
A mark holds 44 bits of a hash. With 32, a backlog at peak would have given a false repeat about every 20 s, by calculation.

## What failed

- **Hovering as a sign of repeats**, and letting any shown repeat begin a spell of them. One slow copy then began a spell, and 3,147 messages with no counter were judged twice. Only a count begins one now, which leaves about 60.
- **Any two zeros that agree.** Counters that step back together agree too. One of the two must be prompt, or have a lag that ingest measured on the zero's own connection.
- **A lone counter in a backlog is never `sent`.** Spools that come one after another then gave a spoof's alert the time of its arrival, 30 s late.
- **A lone counter on the zero's connection is always `sent`.** A queued feed's lag comes from its zero, so that is one sign and not two. Seed 8010 had 238 false times.
- **Counting a hearer as if it had heard a forgotten lap.** Its copy of that lap could still come from a stalled node, and was then a lap too many. Only a counter with no usable zero is counted so now.
- **Letting a place veto two counters.** After one message was dated by its arrival, every later place disagreed for good.
- **Making every slow message with no counter prove its order.** Once its track was lost nothing could, so the aircraft stayed late. Late verdicts with no counters rose from 43,504 to 66,820.
- **Letting a zero outrank the promptest copy.** Where all feeds with counters are 1 s slower than those without, the zeros are 1 s late. Their copies then passed for a replay of nearly every message that the others had heard.
  A zero now proves nothing if it puts a message after its own arrival or estimate.

## Wrong guesses

We expected to have to tell the engine when a log is stalled. It was enough to assume so always: a message with a counter may have arrived as soon as it was sent.
We expected the staged crowd to count turns as ingest does. It counted them across other bytes too, which hid every lap from the rule on loops.

## At `growth`

`bench growth --set duration_s=90` ran in turn on d751e578 and 8fa6d651, on seeds 9501 to 9503, on a host of 32 cores that was at times short of them. All of that commit's changes count here, and not only this one.

| | d751e578 | 8fa6d651 |
| --- | --- | --- |
| cores | 14.4, 15.2, 15.0 | 12.9, 15.9, 15.0 |
| honest verdicts clean, % | 76, 81, 81 | 98, 87, 92 |
| attacks alerted in 5 s, of 51 | 38, 36, 37 | 49, 37, 41 |
| verdict p99, s | 2.3, 1.9, 1.8 | 1.5, 3.5, 2.0 |
| messages judged twice | 0, 0, 0 | 71, 145, 152 |

The last row is [a new bug](bugs/young-zeros-judge-twice.md), which no small world had shown. The calibrator still fills its core.

## What no input can tell apart

In these cases two different skies give the same input, so one answer has to serve both.

| either | or | the answer |
| --- | --- | --- |
| a first repeat that only one new hearer brings | its clock stepping on | no second verdict |
| a replay that only new hearers bring, whose counters have no zero | feeds that are behind | no second verdict |
| a loop's next lap, heard with no counter | a copy that is one lap late | a late verdict |
| a repeat, heard twice at once with no counter | a second radio in that feed | a late verdict |
| a feeder that guesses an aircraft's bytes ahead of a crowd with no counters | a prompt feeder among slow ones | one verdict, on the feeder's word |
| a steady feed's prompt copy, with no counter | a slow one, whose earlier twin is in a stalled log | a late verdict, [while a log is held](held-logs.md) |
| a true message that leaves the crowd's track, or that only a receiver which is set aside hears | an invented one | `outvoted` |
| a position that steps back | a slow copy from an unsteady feed | a late verdict |
| an undated backlog of a claim that has moved along its path | one of an honest flight, heard at another time | `arrived`, and no `after_seq` |
| a crowd with no prompt feed | a sky that is that much later | `time` is late by their least delay |

Bytes that first come back after more than 720 other copies [need a counter that is known not to have stepped](bugs/stalled-laps-unjudged.md), if only a backlog brings them.

## What an aircraft costs in memory

| an aircraft unheard for | keeps |
| --- | --- |
| under 3 minutes | about 15 kB of tracks and state, and 3.3 bytes for each judged message |
| under 10 minutes, or 30 with an incident | its slot, history and incident |
| longer | its next `seq`, in 8 bytes. Every possible address together would take 134 MB. |

History is capped for an address that no two receivers have heard, and for outvoted messages, whose
oldest are forgotten early. A reception of repeated bytes takes up to 80 bytes more, for ten minutes.
