# With no counter, a slower second connection doubles the receptions of repeated bytes

Open. Found by an independent test of the core, on 4c47b90, with no node failing. It breaks the promises that a reception is exported once,
however many connections carried it, and that a further copy never takes a second `seq`. The brief allows copies on different nodes to be 2 s apart.

Four of 14 receivers have no counter, and the second of their two connections is 1 s slower. Half of the aircraft are frozen, or have one fix a second.
Of 44,203 receptions, 493 were exported twice, each named by the verdicts of two messages. Six frames had more verdicts than sendings. With equally fast connections, none did.
A world with lags of up to 1.5 s had 602 exported twice, and 3% too many verdicts for hovering aircraft. With counters it had none.
With counters and lags of up to 8 s, one run had 16 exported twice, of aircraft whose bytes came back with others in between. That has no script.

**Cause,** from reading the code. A feed's delay is learned for each receiver, not each connection. So the slower connection's copy is dated a second late, and joins the next sending
of those bytes if the receiver did not hear that one. If no such sending is known, it opens a message. `_has_twin` in `identity/repeats.py` looks only 0.2 s around.
Both rows are then named by verdicts, and so `twins.once` keeps both.

`tests/finds/record/uneven-connections-double.py` shows it.
