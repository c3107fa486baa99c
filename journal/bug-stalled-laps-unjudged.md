# Laps of a looping claim get no verdict, if they wait at a paused ingest node

Open. Found by an independent test of the engine's latest changes, on 65073f0. It breaks the promise that equal bytes get as many verdicts as one counter shows sendings.

Twenty aircraft are spoofed onto circles of 10 s. All 14 receivers have counters, hear 45% of the messages, and feed one node, which is paused for 25 s. 21 verdicts were short of what one receiver had shown.
With `--control`, which pauses nothing, none was. On 6401dd8, 4 were. In `score`, sendings with no verdict rose from 75, on 56a4659 and 6401dd8, to 156.

**Likely cause** of the rise, from reading the code. Since a9aa092, a source that has heard these bytes before vouches for a new sending only if it brought one within the register's view, which an earlier lap is not in.
The other 4 were not traced.

`tests/finds/record/stalled-laps-unjudged.py` shows it.
