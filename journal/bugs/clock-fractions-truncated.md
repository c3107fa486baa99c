# A `clock` in microseconds was scored with no warning

An independent test of files as other programs write them found it.

**How it showed.** dump1090 prints its timestamps in microseconds, with a fraction. `score` cut the fraction off, calibrated no clock, alerted none of ten jumps of 1.5 km, and exited 0.

**Fix.** A `clock` that is not whole is refused. Whole numbers in a wrong unit cannot be told from counts by their form, so `score` also says when a recording has clocks and they cleared no position.

**Tests.** `test_an_error_names_the_file_row_and_cause` in tests/offline/files/test_recordings.py, and `test_clocks_that_were_of_no_use_are_named` in tests/offline/test_score.py.
