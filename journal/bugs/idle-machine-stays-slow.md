# On a busy host, an idle machine that had been called slow stayed so

Found by repeating the old-disk test of tests/storage/log/test_moving.py on four cores that were nine tenths busy. It failed once in about 60 runs.

**How it showed.** For 107 s the only problem was `its processor is much slower than the other machines'`, though all four keepers ran in one process.

**Cause.** A slow machine measured the mean of six naps, and the idle others one nap each. Most naps are prompt and a few very late, so the mean is often four times a typical one. We first suspected the routes again, but the logs showed a leader in every lane.

**Fix.** While any machine is slow, all measure closely.

**Cost.** Idle keepers then wake twelve times a second, not twice, and sync their disks twice.

**Test.** `test_an_idle_machine_is_cleared_if_all_are_woken_late_alike` in tests/storage/log/test_slowness.py. Of 100 seeds, 45 were still slow after two minutes, and now none is.
