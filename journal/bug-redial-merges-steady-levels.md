# `export` drops and misdates receptions after a feeder with no counter redials

Open. Found by an independent test of the core, on 4c47b90, with no node failing. It breaks the promises that a recorded reception is never dropped, and is exported with its first `server_time`.

Forty aircraft hover. Fourteen receivers with no counter hear them at -24 dBFS, give or take 0.5 dB. Each closes its one connection and opens another, amid 6 s in which it hears no position.
Of 40,842 receptions, two runs exported 44 and 54 too few. Another 13 and 16 had a `server_time` over 10 s before the message whose verdict names them. With no redial, none was missing or early.

It first showed in a run of 760 s, where three such receivers moved to another node at 400 s. About 12,900 of their receptions were missing, and verdicts named 4,420 that were dated over 30 s early.
That harness makes levels repeat every 50 copies, which is the worst case. No real capture was tried.

**Cause,** from reading the code. `_overlap` in `history/archive/twins.py` takes two connections' series for `proven` twins if their levels agree until either ends, with four changes.
Five rows are enough, and every place within ten minutes is tried, so steady levels agree by chance. A proof overrides both rows' dates, though the first connection had ended before the second began.
One row is then dropped. If a verdict names the later one, it gets the earlier one's time.

`tests/finds/record/redial-merges-steady-levels.py` shows it.
