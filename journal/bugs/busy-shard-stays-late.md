# A busy shard that is late can stay late for one slow log

**Cured in the pacer's tests.** No cluster with a slow log has been run since. An outage of 30 s at `peak --scale 0.6` still passed over no log.

In a cut of `world`, a scorer took over from a starved one, and stayed 10 to 13 s late for 90 s on a quiet machine. Its ticks took 0.4 s for each second of input, and its slices waited 7 to 9 s in its queue.

**Cause.** A shard that resumes waits for a log while that has patience. The log earns half a second for each second that it brings, and spent it only while the shard was idle.
So the longer the ticks, the slower a log could be. In the pacer alone, with ticks that take half of the time, a log that never gained on the clock kept the shard 9.8 s late for good.
That fits the run, in which one ingest node was overloaded. But its traces do not name the log that was awaited.

**Cure.** A log also spends patience during a tick that it cut short, though never more than that tick's input earned. So a slow commit cannot use it up, and a log needs twice the clock's speed, as was meant.

Test: `test_a_busy_shard_that_starts_late_does_not_stay_late_for_a_slow_log`, in tests/live/scoring/test_pacer.py.
