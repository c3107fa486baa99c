# After two stalls close together, feeds with no counter count as a backlog for good

Open. Found by an independent test of the core under faults, on 56a4659. It breaks the promises that a fault only delays verdicts, and that every well-heard gross spoof has an incident.

Forty receivers with no counter feed one ingest node. It is paused for 10 s, and 0.6 s later for 3 s. From then to the end of the run, 90 s later, every reception had the `backlog` flag.
From 50 s after the pauses no verdict was `clean`. None of 30 aircraft that then jumped 212 km was alerted, and `status` passed. `score` on the export also gave no incident.
With `--control`, which leaves out the second pause, 82% stayed `clean` and there were 30 alerts.

**Cause,** from reading the code. In `spans.note_arrival` the first silence raises `gap_s`, and the second copies that to `gap_before_s`. Each frame then adds more to `burst_s` than time takes away,
since the feed's usual pace is over twice that one. `gap_s` is not updated in a burst, so nothing but another silence ends it. No span is told meanwhile, so nobody counts as listening.

`tests/finds/record/two-stalls-undate-feeds.py` shows it.
