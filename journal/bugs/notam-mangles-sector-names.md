# A draft NOTAM drops letters from sectors' names

**Open.** Found by an independent test of a tower's work. Bodø became BOD, and a Cyrillic name nothing.

**Cause.** Whatever does not decompose into A to Z is deleted.

**Test,** expected to fail: in tests/live/airspace/test_open_bugs.py.
