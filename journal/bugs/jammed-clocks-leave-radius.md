# When a jammer struck the receivers' clocks too, points left their radius

Found by an independent test from other projects' bug reports. Every aircraft lost its fix, and every GPS clock began to run 30 parts in a billion off. Only 34 to 64% of points were inside their 95% radius.

**Cause.** A coasting clock's doubt grew only by the wander that it had shown while locked. Frames with many hearers then fitted nowhere, but the filter started again from any three, which always fit.

**Fix.** For tracking, a clock that nothing has vouched for in 3 s may be running 30 m/s off. Refused frames of four or more are counted apart, the count outlasts restarts, and no point is sent while it is high.
The two scenes now have 1,205 and 1,407 points, all inside. The cost is that points stop sooner where no aircraft has a fix, even if the clocks are sound.

The count alone is not enough. With clocks staged as vouched for while they ran off, 92% of points were inside with eight hearers, and 58% with four.

That count has since been replaced by [doubting each clock that could be the cause](sick-clock-misplaces-tracks.md).

Tests: the two that use `points_as_clocks_run_off` in tests/core/engine/test_tracks.py.
