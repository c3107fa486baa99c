# `import beast` misdates captures that did not start and stop together

Open. An independent test of the importers found it.

**Promise.** `import beast` merges captures that share ten messages, and they need not start together.

**Trigger.** Twelve captures of 200 s, of which six begin 100 s after the others, under 20 aircraft that
also send velocities.

**Got.** The import reports success, and a quarter of the frames are up to 101 s out. `score` then gives
3,280 of 11,768 messages a late verdict. A second seed gave the same. Real frames do it too: two cuts of the Helsinki
capture, overlaid to about eight times its traffic, were up to 143 s out in two of three trials. That
capture alone, which is quiet, was right in all 11.

**Cause.** `aligning._squitters` takes bytes that occur once in each of two captures for one message.
Velocities and status messages recur, so some such pairs are two sendings. Beyond the overlap there are
only such pairs, so they win the median of nine in `_best_shared`, and shift all the rest of the capture.

**Control.** With no velocities, every frame is within 2 s and no verdict is late.

`tests/finds/field/import-warps-staggered-captures.py` shows it.
