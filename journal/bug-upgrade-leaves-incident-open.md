# After an upgrade, an incident that was clearing stays open, and its aircraft is never `clean`

Open. Rank 2. Found by an independent test of the cluster under load.

- **Promise:** incidents carry on across an upgrade. One closes after 30 s of verdicts that are clean to within its offset.
- **Trigger:** a spoof of 42 km ends 10 s before the runbook's upgrade from 4e097ac. The crowd can rule out 1.4 to 3 km there.
- **Expected:** `clean` verdicts once the clocks are back, and `closed` 30 s later.
- **Got:** all 12 incidents were open 100 s after the spoof, and no verdict in the last 45 s was `clean`. Nothing ends that but
  finer coverage, another spoof, or 30 minutes unheard. With the same stop and no upgrade, all 12 closed.
- **Cause:** `ledger_after` in `core/engine/ledger.py` gives each aircraft with a verdict since the checkpoint a new row, whose `offset_km`
  is 0. `Roster.resume` makes that 0.68 km, and `standing.judge` then calls nothing coarser `clean`. The ticks' `IncidentChange`s have the
  offset. A salvage after a divergence takes the same path.
- **Also:** the ledger has none of the incident's other fields. In a run with 250 aircraft, alerts after the upgrade had a null `spoofed_from`,
  and a spoof of 7 km closed with a `largest_offset_km` of 0.7. One that went on unchanged was `renewed`, which takes its mark away.
- **Script:** `tests/finds/record/upgrade-leaves-incident-open.py`
