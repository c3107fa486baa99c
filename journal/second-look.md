# A second look at backlogs

How a look chooses its traffic, bounds its memory and hands in its findings [has changed since](cheaper-looks.md). So has [when one is owed](bugs/looks-stall-every-stream.md).

## The problem

A message that came after its place in the order had passed was weighed by a detector of its own:
`late_jumps.py` and `late_run.py`. It had no clocks, held messages open for 18 s in case other
backlogs came, and had its own idea of a bad fix. Each repair made a new bug:
[short spoofs were missed](bugs/short-spoof-in-backlog-missed.md), then
[leaps](bugs/backlog-leap-convicts.md) and [bad fixes](bugs/two-bad-fixes-convict.md) convicted. Ingest and
the scorers also went to lengths to keep an outage in order, only so that this detector would not get it.

In the `stalls` case, seeds 500 to 507, it alerted 1,157 of 1,489 well-heard spoofs of 25 s.

## Options

| option | result |
| --- | --- |
| Keep old clock models, and time late messages by them | Not built. A stalled feed taught the calibrator nothing, so there is no old model of it. |
| Hold every thinly heard message open | Not built. That is hundreds for each aircraft, just when a shard must catch up. |
| Run everything twice, 150 s behind | A prototype alerted 1,465, as many as with no stall. It doubles the cost for good, and each such alert waits 150 s. |
| **Run a disturbed span again, on demand** | Below. |

The engine only notes which spans it could not check. That is state of the aircraft's own row, so it
outlasts failover and resharding with no new log. A look is a pure function of the recorded input and a
model, and its findings are *input* to a committed tick. The process that looks therefore saves nothing.

Learning is not bit-exact, and needs other aircraft. So a finding carries what the look learned of its
aircraft's hearers, second by second, and the alert is made from that alone. A replay does the same.

## Could the old detector go?

The prototype had lost flickers of 1 s in 4, and gained nothing without counters. We ran
`benchmarks/second_look.py` with `receivers=100 aircraft=400`, and looks in every column.

| alerted in stalls | seeds | spoofs | both detectors | looks alone | and the rule on flickers |
| --- | --- | --- | --- | --- | --- |
| steady | 500 to 502 | 556 | 549 | 549 | |
| flickers | | 556 | 106 | 106 | 361 |
| useless clocks | | 556 | 445 | 445 | |
| flickers, useless clocks | | 556 | 7 | | 100 |
| steady | 1006 to 1008 | 530 | 527 | | 527 |
| flickers | | 530 | 105 | | 341 |
| useless clocks | | 529 | 370 | | 368 |
| no counters | | 529 | 262 | | 262 |

The first seeds nearly misled us. Stalls seemed to cost nothing even without counters, which cannot be.
Those worlds hardly ever stall more than two thirds of the feeds while a spoof lasts. We chose 1006 to 1008 from their
schedules, before running them, because they stall nearly all.

On those, the four rows had three false incidents with both detectors, and one without the old one. We
traced the one with no counters: [a bad fix among spoofed neighbours](bad-fix-among-neighbours.md), which the live judge convicted by
its own rule.

**Flickers were never the old detector's strength.** It passed one staged test. But the live judge,
with clocks and no stall, alerted only 96 of 556, since it excused each spell as a bad fix. So the cure
belongs in the live judge, and looks inherit it: the third bad fix running, each within 4.5 s of the
last, is tested after two messages. With no stall that gave 365. A quarter of the 556 are drags that
hardly leap. A bad fix every 5 s is still excused. With useless clocks it gave 51 for 8. That stays
low, since without a counter a jump must show four messages at a steady pace.

Our first form of the rule counted a spell only when its track was forgotten. Where clocks time an
aircraft, that track is kept for 3 s, so a regular flicker was never counted.

**What was given up.** A late verdict on such a spoof now says `insufficient_coverage`, where some said
`suspect`. The alert comes when the look ends, at least 4 s after the backlog.

A test of frames that decode a zone away had staged that as a true jump of 667 km for 2 s, dated by counters. A look rightly
alerts on that, as the live judge does. The test now has the real cause: honest frames that were sent 80 s apart, and pair up.

## What else went wrong

| fault | cure |
| --- | --- |
| Without counters, a backlog's first copies pass for prompt, and gave three false incidents in 90 hours. | A copy just before an undated one of the same feed and aircraft is undated too. |
| A backlog that every counter dated too early opened an incident. | [It is left out](bugs/misdated-backlog-convicts.md) if it fits the path at a later time. |
| Undated stalls that merely fell within two minutes of each other cost a look. | They must come together. |
| Retention thinned the segments that a finding replays from, since no verdict in them names it. | The thinner also reads the alerts that followed. |
| Every suspect of a look was run again alone, though most had been alerted live. | Those that an incident covers are skipped. We did not time this alone. |

## Cost

In 200 s each of `everyday`, `sick`, `batched`, `no-clocks` and `coast-14` (seed 1000, at most 100 receivers), no
look was taken. Counterless feeds that all flush only every 2 or 5 s pass for backlogs, and had one look
of 160 s. In worlds that are stalled most of the time, `score` takes four times the processor time that
it takes with no stall, late verdicts included. In one profile, 60% of the looks' time was running each
suspect alone, which is the price of replay.

## In a large network

At `growth` the learner took a whole core with no fault, and in `world` it reached 6.1 GB. We first suspected the cells, but they rest ten times as long as they work. Its log showed a look.
In a new cluster's first 15 s, up to nine feeds at a time send bursts that no counter dates yet, and no verdict is fine yet either. At a fifth of `growth`, 108 aircraft were thus owed 161 s.

That look took 7 s, but the cost grew with the square of the network. Each party read the whole record again, and calibrated all 50,000 receivers every second. Each aircraft brought about 150 teachers.
On 24 s of `growth`, we stopped a look at 300 random aircraft after nine minutes, compiling included. Looks lapse after ten.

| 300 aircraft, in 47 million receptions | parties | receptions judged, millions |
| --- | --- | --- |
| strips from west to east | 31 | 114 |
| halves along the longest side | 23 | 108 |
| those, with 10 teachers a receiver for 24; not kept | 21 | 87 |
| those, with teachers only for an aircraft's 16 best hearers | 12 | 46 |
| **its 10 best** | 11 | 38 |
| its 6 best; not kept, since some have no clock | 9 | 28 |

A party is now also judged in a network of only its hearers, and six parties share one reading of the record. A suspect's case is still heard in the whole network, so replay is as it was.

| 40 aircraft, a span of 160 s with traffic in its last 24; one run each, on a busy machine | processor seconds | the process's peak, GiB |
| --- | --- | --- |
| before | 86 | 2.8 |
| halves, districts and shared readings, which were not timed apart | 61 | 3.3 |
| and the 10 best hearers | 29 | 2.7 |

Detection is unchanged on seeds 1006 to 1008: 528 of 530 spoofs, 371 of 529 with useless clocks, and 554 of 563 with `receivers=600 aircraft=300`, with no false incident. Those worlds are one party, and got no quicker: the last took 118 s for 103.

**It was not enough.** The look of a cold start still holds 0.7 to 1.0 cores through a short `bench growth`. A look at every aircraft of `world` would take far longer than its span.
Not tried: owing no look for copies that nothing dates, or where a dozen prompt hearers remain; and sharing the parties among machines.

Tests: tests/core/engine/test_late.py, test_looks_owed.py, test_look_parties.py and test_bad_fixes_in_backlogs.py;
tests/live/scoring/test_second_looks.py, under simulated faults; and tests/cluster/test_second_look.py, on real processes.

## Why a cut owed so many

After a data centre was cut off for 60 s, 127 of 900 aircraft were owed a look, though every receiver had fed another one throughout. The returning node handed over its own copies of receptions that had been judged long before, and they counted as late.
An aircraft is spared a look only by fine verdicts, which a thinly heard one never has. Now a copy that the engine knows for the same reception is no news.

| one world of 120 aircraft, and a fault of 60 s | owed a look: before | after |
| --- | --- | --- |
| two connections each, and one node cut off | 48 | 9 |
| the same, frozen | 48 | 9 |
| cut off, and a fifth of the feeds have no counter | 60 | 32 |
| frozen, and a fifth have none | 108 | 84 |
| one connection each, and a third cut off | 66 | 66 |

The same 13 aircraft were alerted in each. Only a counter shows that two copies are one reception, and the engine remembers those for about a minute.

## At a hub

One look had taken 1.7 GiB at a fiftieth of `world`'s load. A hub's teachers alone nearly filled a party, since each came with all its 200 copies. So the look was split into many parties, and each judged the same teachers again.
Now every aircraft keeps 24 hearers, all choosing by one ranking, and receivers that nobody keeps are no part of the look. An aircraft that is owed the look still brings every copy, since its case must replay from those.

| 123 aircraft, among 6.7 million receptions of 1,500 receivers; one run each | parties | receptions judged, millions | processor seconds | arrays at their peak, MB |
| --- | --- | --- | --- | --- |
| before | 8 | 35.5 | 162 | 2,227 |
| after | 1 | 4.0 | 20 | 697 |

Alerts were the same in `benchmarks/second_look.py`: 123 of 124 in a small hub (seed 74000, 340 receivers at 60 copies), and 174 of 183 with no hub (74001). Those are one party each, and got no quicker.
The bound itself is as it was: six compressed parties of 5 million receptions, and three copies of the one at work, or about 2 GB.

## Why a cold start owed so many

With no fault, the learner at `growth` still took 0.9 cores, nearly all for looks. We printed the late copies and what was owed, second by second.

About three of 50,000 feeds stall each second, for up to 12 s. A hub has 1,500, so two of them are nearly always late at once. That costs no look while verdicts are fine, but a hub's clocks come only at second 18.
Feeds that stall in their first seconds are also undated, which reaches 120 s back. After second 27 nothing more was owed.

| option | |
| --- | --- |
| Owe nothing in a network's first seconds | A restart with full spools is just when a look is needed. |
| Compare the numbers of late and prompt copies | For undated copies there is no span to count in. |
| Count the hearers that are prompt when the backlog comes | After a long outage the aircraft has other hearers. |
| **Remember the aircraft's latest run of messages that twelve prompt clocks heard** | Aircraft owed a look at `growth` went from 512 to none. |

In benchmarks/second_look.py, on fresh seed 160000, all 153 spoofs are alerted with and without stalls, and no honest aircraft is. So it was before.

That rule ignored whether the crowd's clocks were usable, so twelve without could stand in for four stalled receivers with them. To ask for twelve usable clocks always would bring back the cold start's looks.
So a crowd without them counts only until the aircraft has had one with them, and not for a span of which two late hearers have them. The start of `growth` now owes 5 aircraft a look, where that seed owed none.
That is dear, since a look reads the whole record. In a cluster at `growth` the learner went from 0.1 to between 0.6 and 1.0 cores (e947f567, seeds 9941 to 9943), a tenth of the whole. We take these looks for the cause, but did not isolate it. The rule stays, since it cures a missed look.

## What bounds a look

| part | grew with | now |
| --- | --- | --- |
| uptimes | receivers times the span: 0.7 GB for 185 s of `world`, by our count, and thrice that while sorted | one span for each unbroken time of listening |
| who heard what | the span's receptions | one count for each pair |
| entries read | the time that the look had waited | up to 30 s after it was owed |
| opening archived segments | the logs times the segments, once those were over four | The logs are read abreast, and two segments are kept, of 1.1 GB at most. |
| a suspect's case | a copy of every clock and radio for each second | one copy |

We did not time these apart. **A look still reads the whole record of its span twice,** since a log has no index by place. In `world`, looks at 11 and at 2 thinly heard aircraft took 46 and 70 s, on busy hosts and before the last three rows.
A cluster's start there still owes such looks, since some of its feeds are then really late, and some copies were dated over 300 s too early. Reading once would need the hearers to be known beforehand, from their sites. That is untried, and so is sharing looks among machines.

## The alert's time

Once [a lone counter's time](two-signs.md) became `arrived`, five of those 183 alerts had a `time` up to a minute after their spoof had ended. An alert now names a verdict from within the spoof, if one has its time of sending.
That left one, so the benchmark counts 178, where it had counted 179. `spoofed_from` was right in all of them.

## The rules, and what they cost

| step | rule |
| --- | --- |
| An aircraft is owed a look | Two of its hearers were over 2.5 s late at once, and for over 1.25 s of that it had no verdict that was `suspect`, or `clean` to 2 km, and no message that a crowd heard: twelve prompt receivers with counters. They need usable clocks too, if two late hearers have them or an earlier crowd had. |
| The look begins | 4 s after its last late copy, or 30 s after its first. It waits up to 10 s for other aircraft, so that one look serves a whole stall. |
| It covers | Up to 150 s, and the 30 s before, from which it learns clocks. It reads all that was heard by the 16 best hearers of each aircraft that is owed it. |
| It runs | In the learners' processes, at low priority, and [gives way](right-of-way.md) to late scorers. `score` takes its own. |
| It ends | The shard commits what was found, a batch at a time. Until then the look stays owed, so after a failure it is taken again. |

A look also leaves out a copy that no live verdict on its bytes is as recent as, since a connection that was behind from its first frame dates copies too late. `score` reaches back at most 20 million receptions.
Looks are taken one at a time, beside one of a span that is over half an hour old. After an outage of 60 s at a third of peak, with live traffic put first, two took 30 and 43 s, and the main one began 68 s after the repair.

The figures below were taken at f5afc9b5, on a busy machine. Stalls made `score` take 2.7 to 4 times the processor time. Under the stalls of seeds 1006 to 1008, as of 1f0bea3b, the last two rows alerted only 370 and 262.

## Measured

`python benchmarks/second_look.py 73000 73002 receivers=100 aircraft=400` stalls a third to all of
the feeds, for 4 to 130 s at a time. Spoofs last 25 s. Each row has 57 honest flight-hours.

| options | spoofs | alerted: no stall; stalls | false incidents |
| --- | --- | --- | --- |
| none | 529 | 526; 525 | 1; 1 |
| `--km 5 20 200 --flicker 1 4` | 529 | 364; 356 | 0; 0 |
| `clocks=useless --km 5 20 200` | 530 | 414; 400 | 0; 0 |
| `clocks=missing --km 5 20 200` | 530 | 415; 343 | 0; 0 |

## What a look misses

A look misses a spoof that:

- only feeds with no counter show, or fewer than three receivers heard
- twelve prompt counters with no usable clocks heard, if the stalled hearers' clocks have lapsed by the time that their copies come. So it is if twelve of those return ahead of their backlogs, to an aircraft that they had not heard before
- leaps along its own path, as a paused counter would make an honest flight do
- replays old frames, as a slow feed would
- never leaps, and lasts under 10 s or stays under 4 km, since [no look is owed for that](bugs/looks-stall-every-stream.md)
- was sent over two days before its look.
