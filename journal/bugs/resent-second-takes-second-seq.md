# Frames that one stream sent again got second verdicts

Found by an independent test in `score`, before any release: 16 to 20 of about 42 resent messages.

**Cause.** Intake had taken a repeat for an echo if its counter had stepped back to near the last one's. The cure for that counted any equal bytes after the other parity, even at the very same counter.

**Fix.** An equal counter is always an echo.

Test: `test_after_the_other_parity_only_the_very_same_counter_is_an_echo` in tests/core/intake/test_repeats.py.
