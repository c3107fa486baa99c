# Checking the engine's invariants once a tick

**The problem.** The engine, intake and learning had no assertion in 28,000 lines. A verdict that broke the interface showed only if some test happened to query for that breach.

**The design.** After the visits of each tick, one compiled pass goes through its verdicts beside the visited aircraft (`core/engine/invariants.py`). It checks that each `seq` is the next and has a verdict,
that revisions and `after_seq` name issued ones, and that `clean` and `suspect` come with what the interface promises.

| what a breach does | verdict |
| --- | --- |
| It raises an error. | No. Input is replayed, so the standby and every restart would fail alike, and one aircraft would silence a shard. |
| It withholds the verdict. | No. That turns a doubtful answer into a gap in the `seq`s. |
| It gives a Python warning, and is counted. | Chosen. Nodes already log warnings, `score` prints them, and one line in pyproject.toml makes every test fail on one. The scorer's `broken_ticks_total` has an alert. |

It cannot see a message that gets no verdict or two, nor a wrong order. Those need the truth, and so are for [the mixed-fault worlds](../tests/core/engine/mixtures.py).

**The cost.** At a fifth of `peak`, the check and its reading of each `seq` beforehand took 29 of the engine's 884 ms, in one run. No tick of the mixed-fault worlds has broken a rule so far.
