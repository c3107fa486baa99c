# A thinly heard drag is alerted later, where no bearing is known to be free of echoes

**Open.** This is a cost of [allowing for echoes](../echoes.md), and d751e578 did better. It applies until calibration has learned a bearing, and during an upgrade.

**How it showed.** Of 20 drags at 10 m/s, heard by about three of eight noisy receivers, 9 are alerted within 30 s of being 750 m out. With every bearing known to be direct, at least 19 are, as before.

On fresh seeds, drags at a cold start that are alerted in 30 s [fell from 57 to 35%](../fewer-false-incidents-cost.md), probably for the same reason.

**Cause.** Five ranges that meet at another place used to convict. Echoes at two of them can give that too, so three must now be wrong (28b3c997).

**Tried.** Taking that rule out restores the 19. But then echoes at two of five receivers convict honest aircraft in test_echoes.py, and so does a cold start on real timing, seed 2210. We kept it, since false incidents come first.

**Test.** `test_a_thinly_heard_drag_off_is_alerted_within_30_s_of_being_750_m_out` in tests/core/engine/test_detection.py is expected to fail with unknown bearings.
