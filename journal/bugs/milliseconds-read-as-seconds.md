# A time in milliseconds gave an empty answer

Found by an independent test of reports.

**Cause.** One of three parsers of times had a bound.

**Cure.** All take it from `base/unix_time.py`, and refuse a later time.

**Test.** `test_a_time_in_milliseconds_is_refused`, in `tests/history/archive/test_selecting.py`.
