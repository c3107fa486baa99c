# A spoof that comes and goes while two machines are down is never alerted

Open. Found by an independent test of the fix for [storage outages](bug-outage-hides-spoof.md), on 6401dd8. It breaks the promises that a fault only delays verdicts, and that a well-heard spoof of 5 km or more has an incident.

Two machines are down for 95 s. Every receiver also feeds the third, which holds all that it hears and records it later. Six aircraft are spoofed for 30 s near the outage's end, and 14 calibrated receivers hear each.
In both of two runs, those 5, 10, 30 and 60 km out were never alerted, and 2,373 or 3,746 messages were late. With `--control`, which stops only those machines' storage nodes, all six were alerted and none was late.
With the two machines down for 42 s, all six were alerted too.

**Likely cause,** from reading the code. The restarted ingest node holds nothing, so its log is at once up to date and it reports itself prompt. The survivor then stops going in order, and the rest of what it holds gets late verdicts.

No fix was tried. A restarted node could hold its log's time back with its peers', but must then tell a peer that is catching up from one that is stuck.

`tests/finds/record/machines-outage-hides-spoof.py` shows it.
