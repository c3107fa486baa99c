# One rule for events

## The problem

[Events were grouped](spells-and-events.md) by circles, corridors and about fifteen special rules for joining, merging and dating. Seven bugs had one cause: nothing asked whether one transmitter could have done what the event held.
So mergers fed on themselves, an aircraft's own fault renamed or prolonged an event, and a silence left the spoofed as all the traffic there was.

## The checks

| check | what it has | cost of a seed |
| --- | --- | --- |
| tests/live/delivery/troubled_skies.py | Up to two sources, trainers, broken receivers, lone spoofs and silent regions, with no radio or engine. It holds each event to the truth: number, time, kind, renewal, width and end. Nine seeds run in CI. | 3 s |
| `benchmarks/interference.py troubled` | The simulator and the engine, with 20 trainers, two lone spoofs a minute, and a region that falls silent every 150 s. It has no source. | 30 s |

## The rule

`Reach` weighs 121 places for a transmitter, each with 168 ways in which the struck share may fall with distance and height, against an event's victims and the spared aircraft. Aircraft are first counted into rings, so the whole fit is one product of matrices. Everything else asks it.

| question | answer |
| --- | --- |
| Does this spell join? | If the source's rate of striking there and then, with that effect, is above the rate of aircraft's own faults. The rate includes the chance that the source is still on, which only unharmed aircraft in its reach can lower. |
| Is this crowd a known source's? Are two events one? Is one event two? | One function: the odds of one transmitter against two. A crowd joins above 1/e, events merge above e², and one parts below e⁻⁷. |
| Is this crowd chance? | The old test, but its spells must hold at one moment, silent aircraft count as spared, and a circle's own past raises its chance. |

The evidence of a stop is still [the running sum](spells-and-events.md#the-design). We took out its rules for neighbours and hot spots, and five staged skies failed, so they stay.

## What was tried

These are `inland` seeds 0 to 59, with 100 sources, which were used for tuning. Several steps hold more than one change.

| step | exactly one event | and within 10 s | pairs kept apart | an event's spells that a source caused | well-heard victims in it |
| --- | --- | --- | --- | --- | --- |
| circles and corridors | 89 | 86 | 24 of 26 | 90.5% | 98.3% |
| each half fitted alone, and asked whether they share a place (seeds 0 to 29) | 38 of 49 | 36 of 49 | 10 of 10 | 95.1% | 85.4% |
| the halves set against one fit of the whole, with odds of 1,000 for one source | 94 | 90 | 23 of 26 | 95.0% | 97.3% |
| odds of 5; brief spells count less at low levels, or if they are seconds apart | 93 | 87 | 25 of 26 | 95.8% | 94.9% |
| even odds; a degraded spell is usual unless losses were seen without any | 91 | 85 | 25 of 26 | 94.9% | 96.6% |

## Wrong guesses

- **Discs cannot decide between one source and two.** That was rejected on paper before, since beams are not discs. With the evidence tempered to that of 60 aircraft, the two halves of one true source scored above +2.3 nats in 98% of 4,704 trials, and never under −0.5. Events of two sources that had come on together scored under −4 in 98% of 168.
- **Two halves are one source if they agree on its place.** Cutting by place puts each half's victims on one side, so each fits a disc of its own. True halves scored down to −14, and events fell to pieces. That test holds only where time has parted the two sets, and it is kept for a later stroke.
- **Each part may choose its own spared aircraft.** A part with mostly small spoofs was set only against checked traffic, and the whole against all. One source scored −22, and +8 eleven seconds later.
- **One falsehood outweighs any geography.** It is strong evidence against chance, and little against a second spoofer. An event took victims from beyond clean traffic, until a spell needed 1.5% of the usual share whatever its odds.
- **An effect is as likely as its share of the members.** A source that was already on has no degraded members, since a fall must be seen. All its later ones were refused.
- **Only an event that seems on need be reviewed.** The clean traffic that parts two sources also reads as a stop.
- **Brief spells can be discounted everywhere.** That delayed 3 of the 100 sources. They now count less only within 80 km of one another.
- **A source that is on is seldom turned up.** At odds of 1 in 20, a spoofer that began to jam further out got a second event in one of six worlds. Place alone now decides.
- **Victims that recover together show a stop.** Over a jammer of 15 km they only fly out together. Its event ended and refused all 16 later victims, as an independent test found.
- **Odds of 20 to 1 are enough to part an event.** The same test had one antenna with two lobes, which was parted. It now takes 1,100 to 1.

## The result

The `inland` seeds are 1000 to 1074, and the `troubled` ones 1000 to 1025, or to 1011 before. None was used for tuning. These runs left out the source's fit and two thirds of the track points, to save time.

| | before | now | wanted |
| --- | --- | --- | --- |
| exactly one event, within 10 s | 113 of 122 | **113 of 122** | 95% |
| an event within 10 s; at all | 119; 121 | 116; 118 | |
| pairs kept apart | 29 of 29 | 28 of 29 | all |
| an event's spells that no source caused | 9.3% | 5.6% | |
| well-heard victims that are in their event | 98.8% | 96.7% | |
| false events in `troubled` worlds | 4 in 865 flight-hours | **1 in 1,872** | none in 5,000 |
| false events beside sources | 0 in 5,396 | 1 in 5,396 | |
| ended, three minutes after the source stopped | 24 of 25 | 23 of 23 | |
| processor time of the dispatcher, in one run each | 376 s | 515 s | |

The random skies had no false event in 75 seeds with no source, which is about 5,000 flight-hours, and broke no promise in 60 more seeds with up to two sources. With 49 jammers at once, a look took 0.24 s and at most 0.55 s, against 0.14 and 0.26 s.

**Neither aim is met.** Of the nine misses, six had an event late or never, and three had their victims in two events. Four of the six were jammers with a reach of 110 km or less, which got their fifth victim long after they came on or were first heard.
Such sources are [at the floor of the noise](bugs/small-source-under-way.md), and the false event in the `troubled` worlds shows it: five aircraft near one another, each with a lasting fault of its own. A looser test finds more of both.
The false event beside sources was a true small one, in which nine aircraft that had switched ADS-B off outnumbered the victims.

**To try next.** Test a crowd against chance again after one source has been fitted to it, since that left three of those five. Let two neighbours trade spells. Give `Reach` profiles with beams.
