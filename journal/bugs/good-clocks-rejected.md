# Intake took a queue for a bad counter, and a counter's step for lag

Cured, but for a limit. Found by an independent simulator, where 272 of 3,664 good clocks were set aside within 152 s. Both mistakes misdate copies, and so give needless late verdicts.

**Cause.** A counter's offset from the server's clock slides if its rate is wrong, but also while a queue grows. And a step back within a feed's usual lag made no frame stray, so it stayed as lag for good.

**Fix.** A wrong rate slides in one straight line for the counter's whole life (`drift.py`). A floor that no frame touches any more is lifted (`lag.py`).
Under overload that still took a standing queue for a paused clock, and old copies were judged again. So a lag that keeps changing is a queue (`queues.py`).

`python -m benchmarks.queued_feeds 2000`: 200 feeds of 150 s, on lines whose delay comes and goes by up to 2 s. Before 357571b7, and after e0b340cb:

| good counters | set aside for 5 s | frames undated | frames over 0.2 s out |
| --- | --- | --- | --- |
| delay walks at random | 44 to 2% | 23 to 0.5% | 22 to 11% |
| uploads come and go | 45 to 18% | 8.3 to 1.4% | 7.8 to 2.8% |
| delay swells smoothly | 89 to 53% | 57 to 6.3% | 47 to 12% |
| a step of -0.35 s | 1 to 0% | 0.2 to 0.1% | 56 to 5.5% |
| a step of -1.8 s | 2 to 0% | 0.4 to 0.2% | 27 to 1.1% |

**Cost.** On lines that queue, a counter that is 0.4% out still dates over 97% of its frames in the last minute, where it dated 33 to 75%. It must still pass calibration to be evidence.

**The limit.** A young counter on a steadily growing queue gives the same offsets as a slow one. [The aircraft's cadence](starved-feeders-misdate.md) tells them apart, but not below about 4%. The safe answer is to leave its frames undated, until the line bends.

Tests: `test_good_counters_on_lines_that_queue_stay_in_use` and those around it in tests/core/intake/test_lag.py, and tests/core/engine/test_overload.py.
