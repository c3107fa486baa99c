# Seeing that a fix is degraded

**Problem.** 107 neighbours could drop to the poorest integrity at once, and Skywatch said nothing. It read NIC only to excuse errors, and NACp not at all.
NIC comes with every position, as its type code. NACp comes in operational statuses and target states, which intake dropped unless the aircraft had no fix.

## Getting NACp to the engine

| option | verdict |
| --- | --- |
| Log every status and target state. | Not built. They are 1.2 a second against 2 positions, so 60% more rows. |
| Pass them on like identifications, from three feeds in each 19 s. | Not built. A return to earlier bytes would wait up to 19 s, and those rows have no lag or flags to date them. |
| Pass on only changes. | Not built. If the engine missed one, as in a stall or a change of engine, an aircraft would stay degraded for the rest of its flight. |
| Let each ingest node decide that it has fallen. | Not built. A node that restarts, or first hears the aircraft after the fall, does not know the better figure. |
| **Keep every poor NACp, every good one for 6 s after that, and otherwise one a minute.** | Chosen. The engine alone decides, from what is logged, so replay needs nothing new. It takes two spare bytes of intake's table. |

`python benchmarks/degraded.py` gives the cost, for 400 aircraft over four minutes on one ingest node. Each further node adds its own frame a minute.

| poor old transponders | more rows | more bytes |
| --- | --- | --- |
| none | 0.10% | 0.22% |
| 5% | 2.1% | 3.6% |

The 900 s from Helsinki gain 89 rows, on 11,558. Medians of six runs on a busy machine, in nanoseconds for each reception, at d751e578 and at 7501b908:
sorting frames took 78 and 87, and the tracker 25 and 28, of about 1,100 for intake and the engine. Runs differed by more than that. The verdicts were the same, with and without these frames.

**Upgrades.** The frames travel with those of aircraft that have no fix, so no format changes. But engine 5 takes them for signs of a lost fix: given them, it listed 4 of 400 placed aircraft in a minute.
So intake keeps them only from edition 3. Until `upgrade --finish`, a fallen NACp alone is not seen.

## Deciding

A copy that gives the other grade opens a poll, and after 1.5 s the latest words of up to eight hearers decide. A timer would have let one feeder's frames reset it for ever.
While three receivers hear the aircraft, a fall takes three of them, since the hearers of a good NACp are not logged and cannot object.
Polls are decided only as a position arrives. So the NACp of 0 that comes with a lost fix makes no spell of its own.

These are from `benchmarks/degraded.py` on `inland` seeds 1000 to 1049, at 8d3f65e3.

| | |
| --- | --- |
| well-heard spells of 10 s or more that were listed within 5 s | 1,061 of 1,064 |
| seconds to the listing: median; 95% | 2.1; 2.9 |
| error of the start: median; 95% | 0.2; 0.9 |
| listings that were true | 1,881 of 1,907; the rest were three shared addresses |
| `adsb_off` was said of aircraft that had switched off | 44,338 of 44,376 rows |
| and of those that had lost their fix | 0 of 595,421 |

Both figures are read as rs1090 reads them, in every distinct DF17 frame of the Helsinki capture. That capture lists one aircraft, for the 5 s in which it sent type code 13.

**Wrong guesses.** `adsb_off` first meant no ADS-B in the last 10 s. The two really jammed aircraft near Helsinki then had it in 13 of 443 rows, at the edge of coverage. It now means none since the last position.
That still failed as ADS-B came back on: a velocity came just before the first position, and one row said that the fix was lost. In 100 worlds, 124 aircraft that had only switched off had a `no_fix` spell, and the eight that we traced were such.
Late frames must now go on for 3 s. A test holds that; the worlds were not run again.

A good figure first won any poll in which it led, and was believed at once of a new aircraft. But statuses can be 2.5 s apart, so one feeder could end a listing between two of them.
Fewer than three must now go unopposed for 5.5 s. On seeds 1001, 1002 and 1034 that took the false listings from 25 to 1, and all 88 spells were still listed within 5 s.

The first test of lying feeders gave all receivers one counter. The engine took them for one radio, so the rule for crowds was never tried.

## Shared addresses

A sound and a poor transponder with one address made the listing flap, 54 times in the first eight worlds. These were tried on two worlds that had such a pair.

| rule | false listings |
| --- | --- |
| Nothing falls while three hearers give the good figure, and a hearer of both counts for it. | 47. A poll is too short to be sure of hearing a good NACp. |
| Forget both figures whenever the believed place leaps. | 9 |
| **Never list an address whose believed place has leapt eight times.** | 1, of 2 s |

[What is left](bugs/shared-address-is-degraded.md) is a pair of which only one is placed.
