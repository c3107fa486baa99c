# Warning of who is next

**Problem.** An event says who has been struck. A controller can do more for the aircraft that is about to be: brief the crew, or turn it. The aim was to warn of 80% of losses a minute ahead, with half of the warnings right.

**Design.** [The source's fit](locating-sources.md) leaves 24 transmitters that explain the flights. For each aircraft with a fix, they give the level that it has borne on its way here, and the level on its straight course for five minutes.
Its chance is that its receiver bears the first and not the second. A degraded aircraft has three tries, since its receiver is known to be near its limit. A forecast is made every 10 s, on a thread.

| decision | why |
| --- | --- |
| Warnings have their own numbers and their own stream | `/v1/notices` promises one opening and one ending for each event, under one `seq`. Programs and webhooks rely on that. Gaps in coverage were given their own for the same reason. |
| They are saved in the alert log | A client that reconnects misses none, and a new dispatcher repeats none. |
| One stands for five minutes, and is never withdrawn | A chance near the threshold would flicker. The list leaves out those that have been struck, and those of an event that is calm. |
| They sound no alarm | Half are wrong, and a lasting jammer gives several a minute. |
| None is issued until `upgrade --finish` | The last release's dispatcher would drop their numbers, which would then start again. |

## The threshold

Six `lasting` worlds of `benchmarks/interference.py` had 205 losses. Each cell has the share of those that had a warning standing a minute before, and then the share of warnings that a spell followed within five minutes.
*Fading* is the weight given to being struck at a level that has been borne before.

| least chance | 0.15 | 0.25 | 0.3 | 0.35 | 0.4 | 0.45 |
| --- | --- | --- | --- | --- | --- | --- |
| fading 0.25 | 94; 37 | 82; 43 | 76; 45 | 72; 50 | 63; 55 | 57; 59 |
| **fading 0.6** | 98; 31 | 95; 39 | 87; 42 | **79; 46** | 76; 51 | 70; 54 |
| fading 1 | 98; 29 | 98; 34 | 96; 36 | 91; 39 | 85; 45 | 77; 47 |

The chances are about right: warnings that said 0.51 on average came true in 46%. So the curve is set by the world, where receivers differ by 4 dB and one in ten never shows a loss, and nothing tells which is which beforehand.

**What gained nothing.** Following each flight back for 15 minutes in place of 5 changed no cell. Giving a degraded aircraft 1.5 or 6 tries changed them by 3 points at most.

**Wrong guess.** We first counted a loss as warned only if the warning was under 310 s old. A lower threshold then seemed to warn of fewer, since an early warning lapses and its successor comes too late. What matters is that one stands a minute before.

**Not tried.** Using where a degraded aircraft's figures fell, which fixes its receiver's strength to within a few dB.

## The result

These seeds, from 2000 on, were not used to choose.

| worlds | losses warned a minute ahead | warnings followed by a spell | warned flights for which one was |
| --- | --- | --- | --- |
| 15 `lasting` | 436 of 525 | 781 of 1,683 | 724 of 1,110 |
| 7 `lasting-coast` | 147 of 168 | 344 of 742 | 332 of 512 |
| 60 `inland`, of ten minutes | 266 of 447 | 493 of 991 | 539 of 991 |

So the aim is met by flight, and missed by four points by warning: a flight that lingers is warned again every five minutes. The short worlds have fainter sources, beams and spoofers, and there it is missed by far.

`benchmarks/event_storm.py` times a fit and a forecast apart from the dispatcher's turns. With 1,000 victims among 180,000 aircraft a fit took 0.4 to 0.9 s under a profiler. `test_a_fit_that_never_ends_holds_up_no_alert` shows that no alert waits for one.
