# One rule for spells

## The problem

A spell's key held its start, and each kind of row changed it by rules of its own: alerts, verdicts, listings, backlogs and a successor's second reading. So the result depended on the order. Late evidence could be dropped or doubled, but not merged, and independent tests found seven bugs of that family.

## The design

`pasts.py` has the rule, `evidence.py` turns rows into its input, and `spells.py` keeps the books.

- Evidence is a **run** (the aircraft was heard under the effect) or a **respite** (it was heard otherwise). A respite's sign says how much that proves: only heard, acquitted, clean, sound again, cleared, or gone.
- A **past** is the union of that evidence, for one aircraft and one effect or incident. Every fact of a run is a least, a greatest or a union.
- The spells are a pure function of the past, of the aircraft's lost fixes, and of how far the shards have judged. Only the spells beside a change are read again.
- A spell's **key** is the start that it had when it was first known, so it is the key that 0.6 gave it. The true start is a further field.
- A version **replaces** the last. One that is `merged_into` another is gone. The new fields come last, where 0.6 passes over them, so the same bytes serve during an upgrade: its gateways see spells that have not widened or joined.
- A run from a backlog that nothing dates is kept apart. It makes a spell only if no dated run may be the same one, and that spell says `dated: false`.

`tests/live/delivery/test_pasts.py` draws evidence that need not agree with itself. It checks that order and repetition change nothing but keys, that reading only beside a change gives what reading everything gives, and that a reader of the versions has the same spells. 2,500 seeds pass. So do 120 fresh skies in which real dispatchers are killed every few seconds, against undisturbed runs (`test_side_jobs.py`).

## Options

| option | why not |
| --- | --- |
| Merge straight into spells, which only widen and join | It cannot be free of order. Two runs with a gap are joined, and then a backlog shows 30 s of clean verdicts in the gap. So spells must be able to part. |
| Count 60 messages that acquit, as before | A count is changed by repetition. Each message now covers half a second, and 30 s must be covered. |
| Part two runs if the second was "seen to begin" | A listing says that whenever the aircraft was placed in the last minute, also by a backlog's arrival. A backlog of a spell's beginning then stayed a second spell. |
| Save the runs too | It doubles what is saved. A successor takes each saved spell for one run. |
| A new kind of id | Every reader of stored spells would need both kinds. |

## What it gains and costs

`benchmarks/interference.py FOLDER inland coast look-alikes --seeds 5000 5011`, on the same outcomes of engine 6:

| | 0.6 | now |
| --- | --- | --- |
| degraded spells that are true | 949 of 1,134 | 937 of 939 |
| well-heard degraded spells that were found | 505 of 506 | the same |
| spoofed spells within their radius | 222 of 371 | 223 of 371 |
| well-heard victims that are in their event | 1,100 of 1,123 | 1,099 of 1,123 |
| sources with just one event within 10 s | 29 of 32 | the same |
| losses with a warning a minute ahead | 74 of 122 | 72 of 122 |
| false events in 2,137 flight-hours | 0 | 0 |

A merge takes about 0.15 ms under a profiler, and each listing, track point and verdict of an incident is one. A remembered spell takes about 2 kB.

## What is left

Of spells:

- A successor has only each aircraft's first and newest spells, and those of the last half minute. A backlog of a pulse between those can be told twice, and a saved spell no longer parts. It could read the alert log's last 30 minutes.
- `dated` is one flag for both ends, and alerts count as dated. The engine's `spoofed_until` can still be an arrival. Alerts should carry a basis for each end, and then the spell can too.
- The index and `export` still end a spell that has had no version for 240 s. Only a dispatcher of 0.5 leaves such spells.
- Spells that are made from the steps of 0.5 (`migrations/spells.py`) still add up a flight's losses, and all end `unheard`.

Of events, whose rule has not been touched:

- The formats are ready for events that split. A version of a spell may name any event, or none. Notices and an event's news are maps, so a `split_from` can be added to them within `alerts/5`. An incident follows its spell by an `updated` alert already.
- An event's counts and `aircraft` only grow, and so do the index's `labels` and `members`. A spell that leaves, or is withdrawn, must be taken out of those.
- Events are still decided by what is known at each look, so their ids and members depend on the order. The same shape should serve: keep the evidence (spells, and the census of those who were spared), and read events off it.
- `Scene.goes_on` still has its own 10 s and 90 s. It should ask the rule until when an aircraft was heard, and keep the census for as long. That is why a region that falls silent can open an event.
