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

## Waiting until it matters

A warning went out as soon as its chance reached the threshold, so most had barely that chance, and many lapsed just before their aircraft was struck.
Waiting costs nothing while little of the chance lies in the next minute or two. So a warning now also needs a fifth of its chance within two minutes.

We recorded every forecast in 8 `lasting` and 8 `lasting-coast` worlds, seeds 0 to 7, with 466 losses, and tried rules on that record. Each cell has the losses warned a minute ahead, the warnings that came true, and the median lead in seconds.

| least chance | no wait | a tenth in two minutes | **a fifth** | three tenths |
| --- | --- | --- | --- | --- |
| 0.3 | 86.5; 42.3; 237 | 86.1; 46.0; 198 | 85.2; 47.2; 185 | 83.0; 47.8; 173 |
| **0.35** | 81.5; 45.4; 236 | 81.3; 49.3; 198 | **80.5; 50.5; 185** | 78.8; 50.9; 172 |
| 0.4 | 77.5; 49.1; 230 | 76.8; 52.5; 197 | 76.0; 53.7; 185 | 74.2; 54.1; 173 |

One threshold on the chance within three minutes did about as well, with 82.4; 47.4 and 77.7; 52.8. A threshold of their own for degraded aircraft gained under a point.

On fresh seeds, 3000 to 3010 of both kinds, warnings that came true rose from 931 of 1,995 (46.7%) to 924 of 1,779 (51.9%). Losses warned fell from 467 to 462 of 591, which is 78.2%.
So the aim of 80 and 50 lies on the curve, and these seeds miss the first by two points. The price is about 50 s of lead.
