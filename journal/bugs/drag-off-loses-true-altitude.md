# A level drag-off's track lost its true altitude for good

Found by an independent test of the core, and caused by the cure for [false altitudes](false-altitude-gets-false-track.md). With four receivers, 1,278 of 1,917 points had no `altitude_ft`, where 2335af33 had it in all.

**Cause.** Every drag passes through offsets that another height would explain. That suspicion passes in seconds, but the track took it for proof.

**What failed.** Using the altitude again whenever the suspicion ended cured that. But with three hearers and a false altitude, 874 of 2,638 points were then over three radii out, where none had been.

**Fix.** It is used again only if a fourth range can check it. Now 18 of those 1,917 lack it, and seven worlds of false altitudes are unchanged. With three hearers it stays null, since a false one gives the same arrival times.

**Test.** `test_a_level_drag_off_has_its_altitude_once_no_height_explains_it` in tests/core/engine/test_tracks.py.
