# Receivers on probation hid a callsign, and a jammed aircraft

Found by an independent test of access. With three quick newcomers on one ingest node, none of 128 verdicts had a callsign. Two that repeated a jammed aircraft's last position kept it from being listed.

**Cause.** Intake did not know who is on probation. It passed on an identification from the first three feeds, whose votes the engine threw away. Any two feeds' positions made it drop everybody's other frames.

**Fix.** The ingest node tells intake who is on probation, and those feeds have rows of their own in both tables. The scene now has the callsign in 124 verdicts, and 24 listings.

Test: `test_newcomers_hide_neither_the_frames_nor_the_callsign_that_others_hear` in tests/core/intake/test_fixes.py.
