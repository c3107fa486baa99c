# `score` refused exact numbers with an exponent as rounded

Found by an independent test of files. Arrow's CSV writer prints a float `clock` that ends in 00 as `3.413661896e+11`, and one such row ended the run with a false cause.

**Cause.** Each row was judged alone, and few digits look like a spreadsheet's rounding.

**Fix.** A spreadsheet rounds a whole column. So it is refused only if no row read with it has more digits, or if it has a spreadsheet's `E+`.

The same test found that hex digits in a Parquet column of bytes gave no verdicts, with exit 0, since a short frame's 14 digits passed for 14 raw bytes. They are now read as hex, which no frame's raw bytes can be.

**Tests.** `test_an_exponent_is_exact_beside_numbers_with_more_digits` and the next, in tests/offline/files/test_recordings.py.
