# Zeros that never rise, and a vote on who has stepped

**The problem.** Identity and order now rest on zeros, so a wrong zero is a wrong answer. Each counter kept its own bound from arrivals, and a group's level was found afresh from those every second.
Five rules guessed who had stepped. They still let through three kinds of wrong zero:

| seed of `mixed_faults` | what happened |
| --- | --- |
| 7059, 6027 | A counter restarted unseen. Slow feeds went on bringing messages that it had heard before, which bore out its old zero. A copy of its new run then gave it a queue as long as its uptime. |
| 8036 | After a failover, slow feeds formed a group of their own, and got a later level than the rest. |
| 8140, 7470 | Counters that had stepped unseen kept their old bounds, and gave the level to everybody. |

It was also the dearest part of the calibrator. See [the cost](#the-cost) below.

**The design.** A published zero is the memory, and arrivals can only lower it. `radios/couplings.py` finds which counters share messages, and `radios/zeros.py` groups them.

- A counter loses its zero and its queue if its own stream goes back, or if three of its messages in a row disagree with other zeros.
- Each group votes. Every member proposes the level that would leave its zero alone, and those away from the median have stepped.
- If enough counters that were seen to go back would keep their zeros, all the voters have stepped, and lose theirs.
- A group with no zeros gets a level from its arrivals, unless all its members were last known to be slow.

That replaced the blame by arrivals, the shared steps, the carried bounds, and the splinters' backers.

## How it was measured

A throwaway script ran intake and the zeros alone, on the 410 worlds with counters among seeds 7000 to 7499, which have 3.3 million messages that a counter heard.
It counted a message as falsely proven if two zeros agreed on a time over 1 s out, or one did for a prompt copy. These seeds shaped the design.

| | falsely early | falsely late | two times for one message |
| --- | --- | --- | --- |
| d751e578 | 3,806 | 706 | 7,827 |
| the vote in place of the five rules, with bounds as the memory | 638 | 366 | 7,558 |
| and three disagreements upset a counter | 631 | 3,149 | 7,111 |
| and the zero is the memory | 644 | 130 | 4,736 |
| and one message that fits two zeros couples them | 635 | 127 | 4,549 |

The third row got worse because the level was held only by counters that had never stepped. In a long queue those run out, and seed 7301 then rose by 15.6 s. Nearly all that is left comes in the second or two after many counters step alike.

With the whole engine, on seeds 8001 to 8200, the old zeros and the fourth row's:

| | false `sent` | second `seq` | against both orders | wrong `after_seq` | `clean` | aircraft alerted |
| --- | --- | --- | --- | --- | --- | --- |
| old | 2,772 | 26 | 12 | 8 | 769,982 | 1,419 |
| new | 54 | 16 | 8 | 1 | 769,784 | 1,417 |

That engine was an early form of the one that orders by proof, and had faults of its own.

**The price.** If every feed is queued and most counters go back alike, nobody has a zero for five minutes, and times are only `arrived`. That is 2 or 3 worlds in 400.

## A stale zero can win a vote

A zero that never rises is only as good as the vote that gave it. A cluster test restarted every counter while no calibrator ran. One inherited zero was the median of a scattered vote, so all feeds seemed days behind, no clock was learned, and none of 126 spoofs was alerted.
Our worlds had never changed every counter across a failover. Now a vote that puts its group further behind than its voters were known to be is void, unless several agree, and then by up to ten minutes. The test of inherited zeros is back too. The same scene alerts 113, as d751e578 did.

Two more causes came from fresh seeds. In 10396, two slow feeds were coupled in their very first second, before they had been marked as behind. In 10191, a failover forgot that counters with no zero had been slow, which the model now keeps.

## What cannot be known

If all feeds gain one delay and keep it, the bytes are those of a leap of the server's clock. The old zeros are right in the first world and early in the second.
The level still rises once the delay has stood for two minutes, or a leap would make every copy a backlog for good. But it was then published as proven. Such zeros are now *doubted* for an hour: they date copies, and every time is `arrived`, which is true in both worlds.
After that hour, the delay counts as one that the feeds have always had.

## Zeros that feeds with no counter belie

Only counters' own arrivals give a level, since any other copy may be of an earlier lap. So if every counter is a second slower than some feed with none, all zeros are late.
The engine then took the proven time and the earlier arrival for two sendings. Six such worlds, with frozen aircraft, had 3,515 second `seq`s.
A group's zeros are now doubted while enough of its members keep having messages that such a feed brought over 0.5 s before their time. That leaves 75, all in the first two seconds of a cold start.

| what failed | why |
| --- | --- |
| Counting any copy that came earlier, with a counter or without. | Repeats that were not yet known as such doubted 2% of the messages in skies with no fault. |
| Letting the count fade with time. | In a small sky every aircraft is soon known to repeat itself. Nothing then renewed the doubt. |
| Keeping the doubt for five minutes. | Chance doubts cost 6% of the proofs in worlds where a third have no counter. Now they cost 0.5%. |

Lowering the zeros instead was not tried. A zero never rises again, so one loop could make a crowd early for good.

## What failed

- **Intake flags the copies that follow a step**, so that the calibrator need not infer it from samples. It changed the recorded flags, failed 11 tests of intake, and would not have worked beside old ingest nodes. One remembered sample does as well, since the vote covers what it misses.
- **When the vote is belied, upset only the neighbours of those that went back.** If these pass it on, it spreads through slow feeds that are still bringing the old run, and 5,000 more messages had no zero. If they do not, a crowd that all stepped keeps its early zeros.
- **Any member that is not known to be slow grounds a group.** One quiet receiver that had never had a zero gave seed 7239 a level 4.9 s late.
- **Forgetting a pair at its first disagreement**, while only pairs could couple. A receiver that heard only frozen aircraft could never be coupled again.

## On fresh worlds

`python -m benchmarks.mixed_faults 11001 11200`, with the engine that orders by proof, has 1,848,736 messages. No seed of it had been seen before.

| short | second `seq` | spare | against both orders | wrong `after_seq` | false `sent` | before its counter's run | false alerts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 0 | 4 | 1 | 1 | 6 | 0 | 0 |

None of these was in the 81 worlds whose counters are all sound. Another 900 copies with no counter went 2 s with no verdict on their bytes.
Seeds 10001 to 10600 had shown the last two causes above, and [one that is open](bugs/unseen-step-passes-for-proof.md). They also had 8 messages short and one false alert (10130), which are untraced.

With no fault, 98.98% of the messages that a counter heard were `sent`, in 24 skies of 100 s from a cold start. Seven kinds of sky, of 120 s, gave 99.06 to 99.5%, but for one thin one with 98.2%.
Nearly all the rest are from the first second, before any counter is coupled. A receiver that shares no aircraft with another counter never gets a zero.

## The cost

The calibrator had doubled in cost at 50,000 receivers. We profiled seconds 25 to 50 of `growth` in one process at d751e578, once, on a busy machine. These are milliseconds for each second of traffic:

| all | clocks | zeros | of which joining the groups | reading the copies | delays and lateness | the other parts of the radios |
| --- | --- | --- | --- | --- | --- | --- |
| 760 | 340 | 309 | 205 | 88 | under 10 | about 85 |

So the zeros were two fifths of it, and delays were not to blame. Every round went three times through a table of two million pairs, and looked up both counters of each.
A round now joins only the pairs that its own copies bore out, and those that held the last round's groups together. Replaying that run's samples into the zeros alone took 352 ms a second before, and 166 after, side by side on a busy machine. An earlier pair of runs gave 565 and 183.
Most of what is left is reading the copies, which misses the cache in the table of messages.
