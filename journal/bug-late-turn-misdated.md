# A turning aircraft's late verdicts have the wrong `time`

Open. Found by an independent test of the core under faults, on 56a4659. It breaks the promise that `time` is when the message was sent, as best known.

One ingest node is paused for 80 s, while only its feeders hear an honest aircraft that turns at 2 degrees a second. Every receiver has a steady counter.
Of its 153 late verdicts, 49 were over 2 s out, and the worst by 5.2 s. `--control` has it fly straight.

After 100 s with no storage majority, in a sky of 350 aircraft, 10,036 of 67,744 late verdicts were of honest messages and over 2 s out, by up to 35 s.
5,178 had a `time` over a second after the message's first `server_time`, which cannot be.

**Cause,** from reading the code. It is that of the [false clean](bug-late-retrace-is-clean.md): `hindsight.find_gap` lets a position overrule a time that counters prove.
It takes the share of the straight line between two numbered messages for a share of the time, however long the gap.

`tests/finds/record/late-turn-misdated.py` shows it.
