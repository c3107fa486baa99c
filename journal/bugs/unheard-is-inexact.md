# `unheard` lists too much round a failover, and misses short stops

**Open.** Found in the check of [what was not heard](../unheard-in-the-past.md). With the dispatcher killed at 23 s and the cluster stopped from 45 to 60 s, all of 11 to 57 s was listed. That is untraced.

Airspace that was never covered is not listed, nor is a blind district for a fleet, and the Python client's `spells` returns no such list. After a restore it does not list the time before an operator had its region. It lists no stop of under 5 s, no freeze of under 17 s, and no district that has been dead for over an hour. `POST /v1/route` also stayed `clear` for 12 and 16 s after most or all receivers fell silent.

**Test,** expected to fail: the last of tests/live/gateway/test_unheard.py shows the short stop.
