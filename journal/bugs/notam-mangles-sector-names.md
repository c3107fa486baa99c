# A draft NOTAM dropped letters from sectors' names

**Cured.** Found by an independent test of a tower's work. Bodø became BOD, and a Cyrillic name nothing.

**Cause.** Whatever did not decompose into A to Z was deleted.

**Cure.** A Latin letter becomes the letter in its Unicode name, and a mark between words becomes a space. A name in another alphabet becomes `XXXX`, and the draft's first line asks for it.
A library could romanise those, but each state has its own spelling, and a pilot knows only that one.

**Test.** `test_a_notam_keeps_a_sectors_name_or_asks_for_it` in tests/live/airspace/test_real_world.py.
