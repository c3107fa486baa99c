# On a slow line, verdicts that are 30 s old come with `delayed: false`

Open. Rank 1: a false all-clear. Found by an independent test of the clients.

- Promise: `delayed` is true whenever a verdict for this operator may still be missing 5 s after its
  message. `watch` reports trouble with the stream.
- Trigger: the operator's line carries half of the stream's 47 kB/s for a minute. The line is a proxy
  with 1,448-byte segments and a 16 KiB receive buffer, so the queue is on the gateway's machine.
- Expected: statuses say `delayed`, or at least the client does.
- Got: 98 of 126 statuses said `delayed: false` while the client was over 5 s behind. One that was 30 s
  old gave `lag_s` 0.092. `watch --verdicts` was up to 27 s behind with "The stream is live".
- Cause: `live/gateway/verdicts.py` counts lag from what it has written, and `_Sender.send` in
  `streams.py` returns while the kernel and asyncio have room: here over 700 kB, and TLS adds a buffer.
  `client/client.py` believes each status, and never compares its `time` with the time that has
  passed, as `client/asterix.py` does. By reading, the console takes an old status's `time` for now.
- Fix idea: keep the unsent bytes few (`TCP_NOTSENT_LOWAT` and small write limits), and have the client
  and the console date each status, since a proxy queues too.
- Runs: showed 2 of 2. The control, at twice the stream's rate, passed 1 of 1.
- Script: `tests/finds/clients/slow-link-says-live.py`.
