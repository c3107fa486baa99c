# `lost` can come early if an aircraft's last message is a repeat that no receiver shows

Open. Found by our own check of a run under load, where one aircraft's `lost` came 0.4 s early.

- **Promise:** `lost` comes no sooner than 10 s after the last message ("lost is deserved" in `docs/guarantees.md`).
- **Trigger:** the last message has the bytes of the one before. Different receivers hear the two, and no calibrated clock tells them apart.
- **Cause:** the repeat counts as a copy of the message before, so the silence is timed from that one. No fix was tried.
- **Control:** if one receiver hears both sendings, `lost` is on time.
- **Test:** `test_lost_comes_no_sooner_than_10_s_after_a_last_message_that_repeats` in tests/core/engine/test_repeats.py, expected to fail.
