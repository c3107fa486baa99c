# A mark hides a far larger spoof, if the incident was once that large or went unheard

Open. Rank 1. Found by an independent test of the fixes to the gateways. It is what the fix of
[mark-hides-new-spoof](bug-mark-hides-new-spoof.md) leaves.

- Promise: "A mark lapses if the spoof resumes or grows tenfold" (docs/operators.md).
- Trigger, with no fault: an aircraft is 150 km out for 6 s and then 3 km. It is dismissed at 3 km, and jumps to 150 km.
  A second is dismissed at 25 km, is silent for 30 s, and comes back 200 km out the other way.
- Expected: both marks lapse, so that the console alarms again.
- Got: both stay `dismissed`, with `renewed` null. The second's 200 km is first told 12 s late, by the minute's alert.
- Cause: `_suspect` in `core/engine/incidents.py` measures growth from `renewed_km`, the offset at the opening or the last
  renewal, which never falls. A spoof has resumed only after a `clean`, so up to 30 minutes unheard, or of insufficient
  coverage, do not count.
- Fix idea: let `renewed_km` follow the offset down, and renew after a long gap between suspect verdicts whatever filled it.
- Runs: showed 2 of 2. The control, with no earlier 150 km and `clean` verdicts for the silence, passed 1 of 1.
- Script: `tests/finds/field/mark-hides-regrown-spoof.py`.
