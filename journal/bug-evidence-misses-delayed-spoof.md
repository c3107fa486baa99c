# An incident that opens after a stall has evidence without its spoof

Open. Rank 2. Found by an independent test of the fixes to the gateways. It came with the fix of
[evidence-cut-by-delay](bug-evidence-cut-by-delay.md).

- Promise: evidence covers 30 s before an incident to 90 s into it, with a sample for each second in which a message was
  sent, however late it was judged.
- Trigger: an aircraft is 20 km out from 30 s to 40 s, and the scorers are paused from 25 s to 80 s. Any delay of over 30 s
  should do, such as a lost majority or a spool.
- Expected: about 10 `suspect` samples.
- Got: 0 of 45 samples are `suspect`. They begin at 50 s, with `complete` true and `partial` false.
- Cause: `read_evidence` in `live/gateway/evidence.py` now chooses rows by their messages' time, but its window is still
  round `began`, the second in which the opening verdict was issued. Before, rows were chosen by that same clock.
- Fix idea: put the window round the opening alert's `time`, and read ticks at least to its `issued`. The console's chart
  is drawn round `began` too.
- Runs: showed 2 of 2. The control, with no pause, passed 1 of 1.
- Script: `tests/finds/field/evidence-misses-delayed-spoof.py`.
