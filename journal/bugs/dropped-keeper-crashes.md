# A removed machine's keeper crashed

Found by two independent checks of healing and removals, once each, as a `StopIteration` in its log. Nothing was lost.

**Cause.** It looked its own server up in the newest layout, which had dropped it.

**Fix.** It keeps the one that it started with, at no cost. The race was not repeated on a cluster.

**Test.** tests/storage/log/test_dropped_keeper.py.
