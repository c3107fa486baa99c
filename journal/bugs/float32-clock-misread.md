# A recording whose `clock` was float32 was scored, and its small spoofs were missed

**Cured.** Found by an independent test of files as people save them.

**Cause.** Only `server_time` was checked for that rounding.

**Cure.** It is refused too, also where it was widened again, which many distinct large counters show.

**Test.** `test_clocks_that_were_saved_as_float32_are_refused` in tests/offline/files/test_recordings.py.
