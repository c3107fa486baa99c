# Fitting into users' work

**Problem.** A trial of each kind of user, from the manual, found that the core worked and then each met a wall. This entry has the choices behind what was built for them.

## True positions in readsb

readsb's source shows why a first trial changed nothing. It ranks its inputs, and only the priority one outranks ADS-B. It also drops a line that is dated before the last position that it took,
and our points are one or two seconds old, while the claims are new. So a line has no time of its own, and the point is carried on to the present by its course and speed.

readsb still accepts a claim that the aircraft could have reached since its last position. Lines go ten times a second to keep that reach small. In the first run with a real readsb, which was also the cluster's hub,
all of 203 shown positions of spoofed aircraft and all of 347 of jammed ones were within the track's radius. Other rates were not tried.

## One page for an event

| option | verdict |
| --- | --- |
| Leave grouping to Alertmanager | Not built. An event's first victims have no `area_event` yet, and Slack has no grouping. |
| Post the current state, and keep no cursor | Not built. It suits Alertmanager, but Slack needs a record of what was said. A time as that record fails when an incident reaches an operator after it opened. |
| Turn each saved message into at most one page | Chosen. The cursors that exist make it at least once, and a set in memory only spares repeats. |

An incident's first alert comes about 2 s after the onset, and its event's notice after 5 to 7 s. So a lone incident's page waits 10 s. The console cannot wait that long, so it wakes a person for the first victim and takes the event as told.

Alertmanager ends a page five minutes after it last heard of it. That would turn our failure into an all-clear, so each page is given a day.

## Fleets

A fleet is stored inside the packed region, beside its geometry. A new field of `Operator` was the first idea. But the digest of each operator in the last file covers its encoding, so after an upgrade `up` would have
taken every operator for changed, and undone commands. Inside the region, the rerouting of revisions, exports by the region of the time, restores and the audit log all needed no change.

Routing by callsign has one trap: a revision or a `lost` must follow its verdict, and the callsign can arrive or change in between. The writer remembers each fleet aircraft's callsign by `seq`. A new writer reads the last 20 s of its log before
its first tick, if any fleet goes by callsign. What that adds to a failover was not measured.

## Routes

The first version sampled the middle of each 4 km step. A test's descent to the ground within one step was then called `clear`. Each step now takes the worse of its ends.

## A month

Spells are rows in each gateway's index. Each finished hour also has a digest, in columns, which is made again if one of its spells changes. `python -m benchmarks.spell_search`, on a busy machine, adds up 300,000 spells over 30 days
by 288 FIRs in 0.42 s, and one operator's 7,573 in 0.07 s. For comparison, a page of 5,000 plain spells takes 0.17 to 0.32 s, so the month would take 10 s or more from those. The index grew from 400 to 522 MB, with the places that the benchmark now gives its spells.

`bench peak` attacks far more aircraft than that: 180 a minute, or 8 million spells in 31 days. We made digests of both sizes directly, and added them up once each, under a profiler on a busy machine.
Then we stopped sorting each group's flights, and tested each FIR only against its own strip of longitude.

| CPU seconds, before; after | one operator of 40 | a worldwide one |
| --- | --- | --- |
| 10,000 spells a day | 0.10; 0.07 | 0.87; 0.47 |
| 260,000 a day | 0.86; 0.62 | 21; 11 |

So the 3 s hold up to about 2 million spells of one operator. Beyond that, each day's totals would have to be kept, and made again whenever airspace is loaded.

The map of interference had two entries a minute, or 89,000 a month. The dispatcher now also saves each day's total, in a ledger that is never trimmed. A flight counts in the one band of levels in which it entered a cell, so that bands add up.

## Playback at peak

`benchmarks.looking_back` ran 205 s into `bench peak`, which had 14 cores of an idle machine. The two commits ran in turn on three seeds, with three requests each.

| seconds | 40cb443f | 99e08d0d |
| --- | --- | --- |
| verdicts of the last 30 s | 1.5 to 1.9 | 1.1 to 1.3 |
| of an archived 30 s | 0.5 to 0.7 | 0.5 to 0.8 |
| tracks of the last 150 s | 2.8 to 3.5 | 0.6 to 0.8 |
| the traffic picture; a route of 100 waypoints | under 0.2 | under 0.2 |

So the aim of 2 s is met on machines of the advised size. It is [missed on a full one](gateway-cost.md#looking-back-at-peak).

## The public map

A map of all flights would draw a disc round each lone receiver. Showing only well-covered cells would leave arcs, and would leak the present coverage. So it has only the cells that were often affected, whose places come from tracks or claims.

## Compiled code in the wheel

Compiling everything for `x86-64-v3` at all times would make every cache portable, but would change what a machine with a newer processor runs from a clone. So the wheel's code is a read-only second place to look. It is used only if
the source's digest, Numba's version and Python's all match, and the processor has those features.

The wheel is 7.7 MB. Installed with no bytecode, on two cores of a busy host, a first `up` of the demo passed `status` after 44 s, in one run. Of that, 21 s went on bytecode and on loading each role once to see that it was compiled. A wheel that is as it was built now skips both, and has the archive's code too. The same start then took 14 s, in one run, and compiled nothing.
That run also found [functions that no warm-up called](bugs/compiled-at-first-use.md).

## A volunteer's map

Every version of the learned cells is kept for ever, so a receiver's reach on any day needs no new store. The price is that each answer decodes every receiver's cells. Answers are made one at a time, with a rest of three times as long.
The list of what it helped to catch is only in the calibrator's memory, and is lost with that.

## Not built

A container file, since we had no container engine to build and run one with.
