# A change of engine repeated a track point

Found by the fault rig's check of track points, in a rolling upgrade.

**How it showed.** One point came twice, with the same `time` and 2 m apart. The second was issued 0.2 s after a scorer with another engine took over.

**Cause.** The new engine takes its tracks from a rehearsal, whose points come on another beat. It did not know which the old writer had committed.

**Fix.** After each tick the rehearsal is told the time of each aircraft's last real point.

**Test.** `test_no_point_comes_twice` in tests/core/engine/test_understudy.py. It took a slow receiver to show it: a point is made only when a copy comes, and the repeat needs a late copy of the newest frame.
The fault rig's "a track point comes once" now gates upgrades too.
