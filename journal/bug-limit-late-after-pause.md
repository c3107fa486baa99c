# After a pause, verdicts are `clean` beyond a limit that was lowered during it

Open. Rank 2. Found by an independent test of the fixes to the gateways. It came with the fix of
[limit-change-rewrites-verdicts](bug-limit-change-rewrites-verdicts.md).

- Promise: above the limit that the operator had when a verdict was made, it is shown as `insufficient_coverage` (docs/api.md).
- Trigger: the scorers are paused, `operators add` lowers the limit to 0.1 km, and they run again 4 s after it has returned.
- Expected: no verdict that is issued after the command is `clean` beyond the limit.
- Got: 175 to 378 such verdicts after each pause. The old limit is saved with their tick, so they stay `clean` for good.
- Cause, from reading: the writer calls `Routing.prepare` before it waits for the tick's input, and nothing makes its
  registry catch up after a stall. So the first ticks after one have the old limits. Regions are taken in the same place.
- Fix idea: after a gap between ticks, confirm the registry and prepare again before deciding.
- Runs: showed after 8 of 8 pauses, in 2 runs. The control, with no pause, passed 4 of 4 changes in 1 run.
- Script: `tests/finds/clients/limit-late-after-pause.py`.
