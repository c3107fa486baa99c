# After an outage, a fresh message was numbered before older ones

Found by an independent check of promises. Plain feeders dial again, and 0.6 s later others deliver a backlog. Of 26,163 messages, 2 were numbered against a counter and 23 dated early.

**Cause, by reading.** Every copy on a new connection had an unsure time, so nothing proved that the fresh message followed the backlog. And one pass chose the next message, by a relation that is not transitive.

**Fix.** A new connection's prompt copy is sure if its zero bears it out. A second pass puts first any message that provably precedes the choice. The same cluster then broke neither promise, in one run.

**A fault of that cure.** `leaps` still counted no such copy as sound, so one long lag backdated a message that five prompt receivers heard. They now count.

**Tests.** tests/core/engine/test_outage_end.py stages the scene. With the fix taken out, all four cases fail: a backlog 1 s after the redial gives 2 or 3 `seq`s against a counter, and one 0.6 s after it gives 49 or 72 late verdicts in 25,000.
With the fix they have none and 2. The fix's parts were taken out together, so the test may not need each. The world of sick clocks and restarts in test_promises.py showed the fault of the cure.
