# A client with the usual limit on a line could not resume the verdict stream

Found by an independent test of ordinary clients.

**How it showed.** After 10 s away from 40 aircraft, the first event was over 64 KiB at every gateway, so the client's id never moved. With 900 aircraft, live events were up to 416 kB.

**Cause.** An event ended only after it had passed 64 KiB, and never inside a tick.

**Fix.** An event's data is at most 56 KiB, and an id can count the items that have been sent of one kind of a tick. It counts items and not bytes, since two releases spell a verdict differently. Several `data` lines in one event were not chosen, because some clients limit the whole event. Cutting costs 0.24 ms a megabyte, and only for a tick that is too large; with `bytes.count` it was 0.9. A gateway of the last release refuses such an id, so ticks are cut only once the upgrade is finished.

**Tests.** tests/live/gateway/test_long_lines.py.
