# An incident that late verdicts open has evidence without its spoof

Open. Rank 2. Found by an independent test of the fixes to the gateways.

- Promise: "Evidence has a sample for each second in which a message was sent, however late it was judged" (docs/api.md).
- Trigger: for 10 s an aircraft is 500 km out, and only the receivers of one ingest node hear it. That node is paused for 15 s.
- Expected: about 10 `suspect` samples, as the stream has `suspect` late verdicts for those seconds.
- Got: none of those 10 seconds has a sample, and no sample is `suspect`, with `complete` true and `partial` false.
- Cause: `read_evidence` in `live/gateway/evidence.py` waits for the backlog, and then drops every row whose `seq` is null.
  Most of a backlog's verdicts are such late ones.
- Fix idea: take late verdicts too, and let a `suspect` stand for its second.
- Runs: showed 2 of 2. The control, with no pause, passed 1 of 1.
- Script: `tests/finds/field/evidence-omits-late-verdicts.py`.
