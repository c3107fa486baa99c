# After a break in its stream, the console misdates the end of a spoof

Open. Rank 3. Found by an independent test of the fixes to the console.

- Promise: the console tells when an incident's spoofing was last seen, and says so where that is known only to a minute.
- Trigger: an aircraft is 20 km out from 20 s to 50 s. The gateways are paused from 30 s to 52 s.
- Expected: at 62 s, "Last suspect" at 50 s, or an earlier time with "or up to a minute later".
- Got: "Last suspect" at 29 s, with no such words, while the console is live.
- Cause: `Traffic.updated` in `live/console/traffic.js` calls the time `exact` once it has seen any `suspect` verdict of the
  incident. But each connection starts from now, so the verdicts of the break are never seen.
- Fix idea: when the stream reconnects, forget that the times are exact until the next `suspect`.
- Runs: showed 2 of 2. The control, with no pause, passed 1 of 1.
- Script: `tests/finds/field/console-misdates-last-suspect.py`.
