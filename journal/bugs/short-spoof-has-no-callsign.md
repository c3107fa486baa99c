# A short spoof's spell had no callsign

An independent test of what controllers see found it, in 7 to 9 of 12 aircraft that came into hearing spoofed.

**Cause.** A spell took its callsign only from alerts that did not close, and the first came before the aircraft had named itself.

**Fix.** Every suspect verdict and every alert is evidence of the callsign, and the latest counts.

**Test.** `test_a_spell_takes_its_callsign_from_its_verdicts` in tests/live/delivery/test_spells.py.
