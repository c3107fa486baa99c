# After an upgrade was undone and done again, `replay --sample` drew verdicts that it could not compute

Found by an independent reading of the operator's tools, and then shown by an independent test: after going back to 2335af33, it ended in `KeyError: '4'`.

**Cause.** Each engine's ticks were found by bisection, as if a cluster never went back. The runbook allows that until `upgrade --finish`, so the new engine's range could hold some of the old one's.

**Fix.** The bisection only says where to draw. Each drawn tick's own engine decides whether its verdicts count.

**Test.** `test_a_sample_keeps_to_its_engines_though_an_upgrade_was_undone` in tests/history/archive/test_archive.py.
