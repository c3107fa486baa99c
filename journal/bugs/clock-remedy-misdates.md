# After a restart that corrected cluster time, verdicts stayed misdated and tracks stopped

Cured. Found by an independent test of the core under faults.

**How it showed.** Cluster time was 20 s slow, and all machines were stopped and started, as the runbook says. `server_time` was then right, but 2,711 verdicts were `sent` and 20 s early, and there was no track point.

**Cause.** Zeros are in cluster time, and the model keeps them for five minutes. After the leap every feed seemed 20 s behind. That has [the same bytes](../voting-on-steps.md#what-cannot-be-known) as a queue in front of all feeds, so no rule of learning can be right in both.

**Fix.** The timekeeper made the leap, so it says so. A start that does not continue the last run's time is a *leap*, and machines tell each other the time of the latest. A calibrator forgets all zeros, floors and queues that were learned before it, and publishes that at once.

| option | why not |
| --- | --- |
| Shift the zeros by the leap | Across a reboot nobody knows its size. Wall clocks that were slow and then set right look like a longer stop. |
| Drop the zeros at every start, or after any gap in the samples | An outage is when they are most needed, to date its backlog. A restart with no reboot and no change of time now keeps them. |
| End only the zeros | Tried. A calibrator that heard of the leap 2 s late had marked every feed as slow, so no zero was found for five minutes. |
| Tell people to stay stopped for six minutes | The wrong answer would be the default. |

**Cost.** After a reboot of every machine, zeros are learned afresh, as after any stop of six minutes. Scorers wait up to 10 s for the calibrator's first version, since without that the first second's verdicts were still 20 s early. If no calibrator runs by then, they use the old zeros.

In the finder's scene, times are now right after the restart, with 50 track points in each 10 s, as in the control.

**Tests.** The last of tests/live/scoring/test_wrong_time.py, and the two about leaps in tests/cluster/test_clock.py.
