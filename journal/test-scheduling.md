# Running the tests in under 20 minutes

**Problem.** `.ci/run` took 36 minutes on 32 cores, so it was run twice a day at most, and commits went in without it.

## Where the time went

These are of d751e578, on a host that was busy with other work, so the ratios count for more than the seconds.

| finding | figure |
| --- | --- |
| Each worker compiled the engine for itself. | The first engine test of each of 15 workers took 60 to 165 s. |
| A file went to one worker. | With 24 workers the tests without servers still took 776 s, since `test_failover.py` alone took 746. |
| Files were dealt by their number of tests, and not by their time. | The two rolling upgrades ran one after the other, as did the two other schedules, and all of `test_released.py`. |
| Each earlier release was compiled inside the first test that replayed it, and again by the fault rig. | One to three minutes each, while its cluster stood idle. |
| Only 8 workers, and then 5, used the 32 cores. | |

## What was changed

- `tests/run.py` compiles the source once, and the five earlier releases in the background. They stay in `build/`, where the fault rig finds them too.
- A test is dealt alone, unless it uses a fixture that its file shares. Each parameter of such a fixture is a group. pytest-xdist's `loadgroup` does the dealing.
- Groups start longest first, by `tests/durations.json`. A stale file costs time and nothing else.
- The six schedules of faults start together on 12 cores of their own. The other tests with servers get the rest, at two cores a worker. Under 24 cores, all share, at four cores a worker.
- Lint runs beside the tests.

No test's timing, workload or seed was changed.

| not chosen | why |
| --- | --- |
| Pin each worker to its own two cores | Starting a cluster is a burst of about 25 processes. Sharing 20 cores lets a burst use those that others leave idle. Not measured. |
| One run of pytest, with affinity set for each test | Once the schedules ended, their six workers would crowd the other cores and leave their own idle. |
| Ask `status` in the test's process, to save the 0.45 s of each poll | The tests are meant to use the commands as an administrator does, and old releases have their own. |

## Runs

The first took 19 min 9 s, on a host where other work kept the load near 45: 1.5 minutes to compile, 7 for the tests without servers, and 10 for the rest, of which the schedules took 6.5.

It showed one wrong guess. The schedules were confined to their 12 cores, where two of them compile. The upgrade's restart then took 24 s of the 28 that the schedule runs on for, so it saw one incident and needs over ten. Alone, the same tree restarted in 14 s and had 26. The schedules may now use any core, and the other tests still keep off their twelve.

The second run took 17 min 2 s, again beside other work: 1.3 minutes to compile, 6.2 without servers, and 9 for the rest, of which the schedules took 4.7.
