# A late message that claims its aircraft's own earlier path is `clean`

Open. Found by an independent test of the core under faults, on 56a4659. It breaks the promises that no message 100 km or more out is `clean`, and that a fault never gives a false clean.

One ingest node is paused for 25 s. Meanwhile an aircraft that only its seven feeders hear claims, for 15 s, the path that it flew earlier, as a delayed replay of the satellites' signals would make it.
All seven have steady counters. On that earlier stretch nobody had heard one message in five.

| the claim is | late verdicts that are `clean` | their resolution | their `time` | alerts |
| --- | --- | --- | --- | --- |
| 80 s and 20 km back | 10 of 30 | 1.0 km | 80 s too early | none |
| 440 s and 110 km back (`--far`) | 12 of 30 | 1.41 km | 440 s too early | one |
| 20 km back, with no pause (`--control`) | none; 27 of 30 are numbered and `suspect` | | right | one |

Their `after_seq` is wrong too. With no message missing from the earlier stretch, all 30 were `insufficient_coverage`.

**Cause,** from reading the code. When a late message's position does not fit the gap that its time gives, `hindsight.find_gap` looks for any gap of the last ten minutes that holds the position.
It does so however well the copies date the message. `late.issue_late` then takes that gap's time, and `verdict_then` gives it the standing of the two messages round that gap.

`tests/finds/record/late-retrace-is-clean.py` shows it.
