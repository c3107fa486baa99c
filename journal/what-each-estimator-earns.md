# What each estimator of dates earns

**The problem.** Eighteen files dated a copy, and each had been added to cure one scene. Once identity rested on counting and order on proof, some might have been dead weight.

**The test.** A throwaway script switched each off alone, by clearing its state at every tick or leaving its part out of the model. The engine was an early form of the one that orders by proof, so compare within a table.

## Mixed faults

Seeds 8001 to 8080, with 738,755 messages. `sent` is of the 635,000 or so that a counter heard.

| without | second `seq` | spare | order | wrong `after_seq` | outvoted | late | `sent` | alerted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| nothing | 2 | 34 | 0 | 0 | 21 | 64,155 | 592,411 | 587 |
| `couplings` and `zeros` | 248 | 442 | 39 | 2 | 349 | 70,275 | 0 | 557 |
| `redating` | 429 | 616 | 35 | 66 | 375 | 64,685 | 568,569 | 581 |
| `behind` | 6 | 86 | 3 | 11 | 264 | 60,855 | 592,429 | 588 |
| `delays` | 3 | 26 | 12 | 1 | 13 | 69,189 | 577,083 | 582 |
| only their correction by zeros | 2 | 27 | 0 | 0 | 32 | 64,295 | 590,757 | 584 |
| `paths` | 1 | 32 | 1 | 0 | 21 | 64,023 | 592,095 | 586 |
| `spells` | 2 | 34 | 0 | 0 | 21 | 64,165 | 592,401 | 588 |
| `floors` and `introductions` | 1 | 39 | 0 | 0 | 21 | 63,669 | 594,771 | 587 |
| `cadence` | 2 | 41 | 0 | 0 | 21 | 64,478 | 589,318 | 585 |
| `queues` | 2 | 51 | 0 | 0 | 24 | 64,522 | 590,896 | 584 |
| `rate` | 2 | 29 | 0 | 0 | 21 | 64,009 | 592,543 | 588 |
| `drift` | 2 | 34 | 0 | 0 | 21 | 64,120 | 592,616 | 587 |
| `batches` | 2 | 34 | 0 | 0 | 21 | 64,211 | 592,371 | 587 |

Most of them earn nothing here. But these worlds lack the faults that they were written for, so each was tried on its own ground too.

## On their own ground

| estimator | worlds | with it | without | verdict |
| --- | --- | --- | --- | --- |
| `paths` | `changing_paths` at 1.4 s, seeds 41 and 42: misordered with counters; with none | 0; 6 | 31; 23 | Kept. |
| `cadence` | `late_feeds`, seed 1: dated over 5 s out, of 505,440 | 11,934 | 124,955 | Kept. |
| `queues` | the same | 11,934 | 18,852 | Kept. |
| the correction by zeros | 18 worlds of test_unequal_paths.py: `sent` | 51,164 | 44,120 | Kept. |
| `spells` | the same: late verdicts | 3,149 | 4,122 | Replaced. |
| `floors`, `introductions` | see below | | | Removed. |

`spells` followed a changed path of a feed with no counter. `behind` already kept the least and the greatest lateness of such a feed, so a delay is now simply held between those. That gave 2,965 late verdicts, where none gave 3,801.

Others stay without such a figure. `rate`, `drift` and `batches` changed nothing in `late_feeds` either, but they are for counters at a wrong rate and for feeds that flush seldom, which only the tests of intake and `queued_feeds` stage.
`lag`, `dating` and the second look's `reordering` cannot be switched off. `misdating` was not tried: these worlds take no second looks, and test_misdated_backlogs.py stages the false incidents that it prevents.
`leaps` went with the change to order by proof. Detection was counted only as the aircraft alerted above, and not by `detection.py` for each switch.

## Wrong rates

`drift` and `rate` had never been tried on their own ground with the whole engine. Each cell is with it; without. The worlds are seeds from 320001 with their counters scaled: four with no fault, and eight of mixed faults.

| estimator | counters | false `sent`, no fault | with faults | late, with faults |
| --- | --- | --- | --- | --- |
| `drift` | all 1.7% slow | 0; 13,753 | 7,025; 22,174 | 6,178; 5,323 |
| `drift` | a third 15% slow | 0; 5,512 | 0; 446 | 6,285; 8,581 |
| `drift` | a third 15% fast | 0; 0, but 19 wrong `after_seq` | 0; 3,198 | 5,899; 6,670 |
| `rate` | a third at 1 MHz | 0; 0 | 0; 0 | 6,080; 6,878 |
| `rate` | a third at 20 MHz | 8,275; 6,950 | 10,739; 14,851 | 6,484; 9,589 |

We had expected `drift` to be dead weight, since the calibrator now finds a common error. For detection it is: `poisoning.py`'s small world at 11.8, 11.95 and 12.288 MHz had no false incident either way, and the same clean share to a point.
But it keeps times true, so both stay. The trial also showed [one bug that is cured](bugs/fast-counters-move-zeros.md), which is the last row, and [one that is open](bugs/counters-slow-alike.md).

## Floors are no longer told

Ingest nodes told each other every feeder's floor, so that a feeder that moved while it was behind kept its lag. The zeros do that too, a second later.

This is a trade, and not a free gain. With a later engine, each cell is with floors; without.

| worlds | broken promises | `sent` | `after_seq` told | late | `clean` | alerted |
| --- | --- | --- | --- | --- | --- | --- |
| mixed faults, as above | 2; 2 | 609,272; 604,515 | 37,994; 37,147 | 59,257; 59,477 | 322,105; 322,005 | 609; 608 |
| 8 in which a third move every 30 s, up to 24 s behind | 0; 0 | 267,167; 262,744 | 6,855; 5,942 | 10,622; 10,869 | 172,564; 172,671 | 96; 96 |
| 2 in which they feed a frozen node, with the earlier engine | 0; 8 | 66,468; 65,216 | 1,254; 3 | 1,873; 1,866 | 49,551; 49,523 | 26; 26 |

The 8 were verdicts short. Those that we read, in like worlds, were a Radarcape's repeats. In a first burst its stamps pass for a counter that leapt by 40 s, so intake took the repeat for an echo. That is now cured in `intake/repeats.py`, for any new feed.

A feeder that connects to a node while that is frozen now leaves an undated backlog, which gets no `after_seq` and no second look. We tried dating such backlogs by their zeros, and the first two rows were measured with that.
It restored every `after_seq`, but broke promises in worlds whose counters step during the freeze, and is undone.

For that, and under 2% of the proofs during faults, we are rid of 100 lines, a message from every ingest node to every other, and a second owner of what a counter's zero is. A floor that was told before a step also dated a feed early for two minutes.
The code is in b0d7a592.

## The count

These are lines by `wc -l`, with comments and blanks, of `intake/{lag,queues,rate,drift,floors,batches,cadence}`, `ingest/introductions`, `radios/{ties,couplings,zeros,delays,behind}`, `model/paths`,
`sequencing/{dating,redating,leaps,proofs}`, `history/hindsight`, `second_look/{misdating,reordering}` and all of `sequencing/identity/`. At d751e578 that is 4,597, which leaves out the 45 of `spells`. A quarter less is 3,447. It was then 3,481, and later guards have made it 3,651, which misses that by 204.
The zeros got no shorter in the end: each rule that was removed made room for a guard that a proof needs.

## The smaller parts

Once a time needed [two signs](two-signs.md), we switched off the parts within those files too. These are six worlds of test_unequal_paths.py, with 25,743 messages.

| without | against a counter | false `sent` | late | `sent` |
| --- | --- | --- | --- | --- |
| nothing | 7 | 7 | 633 | 10,278 |
| holding a counterless delay between what zeros show | 6 | 7 | 1,114 | 10,496 |
| correcting a counter's delay by its zero | 6 | 7 | 851 | 7,858 |
| levelling all delays by the zeros | 6 | 7 | 876 | 10,147 |
| doubting zeros that feeds with no counter precede | 18 | 14 | 701 | 10,336 |
| trials of a new path | 7 | 7 | 603 | 10,274 |

The seven false times were at a cold start, and are cured. Trials earn nothing there. But in `changing_paths`, seed 41, late verdicts rose without them from 144 to 250 with counters, and from 645 to 1,253 with none, beside two spare verdicts.

So nothing was deleted. The four parts that only save late verdicts or proofs are about 70 lines together. Without them a changed path would make up to twice as many verdicts late, which we think the worse bargain.
Shortening dating further needs another design for the delays of feeds with no counter, which `delays` and `behind` now estimate in two ways.
