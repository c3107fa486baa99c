# A spoof that comes and goes in a storage outage of over a minute is never alerted

Open. Found by an independent test of the core under faults, on 56a4659. It breaks the promises that a fault only delays verdicts, and that every spoof of 5 km or more has an incident if six receivers heard 20 of its messages.

Two storage nodes are down for 70 s. Feeders stay connected, and all that they send is recorded. In that time six aircraft are spoofed for 30 s, and 14 receivers with calibrated clocks hear each.
Those 120 and 200 km out were alerted. Those 5, 10, 30 and 60 km out never were: all their 242 messages got late verdicts of `insufficient_coverage`.
With `--control` the outage lasts 45 s and covers the same spoofs. All six were then alerted, and no verdict was late.

With an outage of 100 s in a sky of 350 aircraft, 99% of its messages got late verdicts, and 5 of the run's 143 well-heard spoofs had no incident.

**Cause,** from reading the code. Once the oldest waiting parcel is over `recorder.IN_ORDER_S` old, ingest nodes put live traffic first, so all but the first seconds of the outage come late.
A late message is tested only by `late_jumps`, which needs a jump of 80 km, and a clean path before it.

`tests/finds/record/outage-hides-spoof.py` shows it.
