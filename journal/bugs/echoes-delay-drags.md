# A thinly heard drag was alerted later, where no bearing was known to be free of echoes

This was a cost of [allowing for echoes](../echoes.md), until calibration had learned a bearing. Of 20 drags at 10 m/s, heard by about three of eight noisy receivers, 9 were alerted within 30 s of being 750 m out, where d751e578 alerted 19.

**Cause.** Five ranges that met at another place convicted only if three would have to be wrong (28b3c997). Taking that rule out let echoes at two receivers convict.

**Fix.** The ranges are [weighed by their odds against echoes](../odds-against-echoes.md). On fresh seeds, 54.6% of drags at a cold start are alerted in 30 s, against 55.7% for d751e578. The edges of an attack are still behind.

Test: `test_a_thinly_heard_drag_off_is_alerted_within_30_s_of_being_750_m_out` in tests/core/engine/test_detection.py.
