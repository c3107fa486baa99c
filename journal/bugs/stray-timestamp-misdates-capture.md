# One wrong timestamp misdates minutes of a merged capture

Fixed. An independent test of the importers found it.

**Trigger.** `import beast` merges eight captures. In one, a single frame's counter has a flipped bit, and is 179 s ahead.

**Got.** Success, with that capture's next 179 s of frames all at one instant. In three worlds 1,429 to 3,333 frames were over 2 s out,
and `score` gave 33 to 182 late verdicts.

**Cause.** A step forward of under 600 s counts as time passing, and only the step back ends the stretch. The next stretch is laid correctly. But the stray frame
stays 179 s ahead, and `_shifted` in importers/merging.py lets no later frame be earlier than it.

**Control.** With no flipped bit, no frame is over 2 s out and no verdict is late. A lasting step of 20 or 100 s is also laid correctly.

**Fix.** A timestamp that does not lie between its two neighbours, while they agree, counts as none. That also cures one that is behind, after which a capture by itself gained that much time.
That left two strays in a row, which passed for a step and gained 179 s. So up to eight now count as none, if the clock then leaps back.
A running median was the first idea, but in a sparse capture it hides a stray of a few seconds. In the same eight captures no frame is now over 2 s out, and no verdict is late.

**Test.** `test_no_time_passes_for_one_stray_timestamp` and the next in tests/offline/importers/test_import.py.
