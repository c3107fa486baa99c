# `export` took time by the square of a parked transmitter's rows

Found by an independent test of [lining up streams](../lining-up-streams.md), before any release. A receiver with no counter heard one fixed transmitter, and redialled once. Merging 12 hours took 2.9 s, and 24 took 11 s, where 52931e26 took 0.4.

**Cause.** Each row with no twin in the line-up was compared with every equal row of the other connection, and only then by time.

**Fix.** A stream's equal rows are also indexed by time, so only those within ten minutes are compared. In a model, 24 hours take 0.4 s and 96 take 1.5 s.

**Cost that stays.** Two connections that both carry that transmitter take 7 s a day at a constant level, from 0.7. If one redials every minute they take 13 s, from 3.

Test: `test_a_parked_transmitters_row_is_compared_only_with_those_within_ten_minutes` in tests/history/archive/test_lining_up.py. It checks the bound, and not the time.
