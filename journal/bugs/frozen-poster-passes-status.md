# `status` on another machine passed while the poster was frozen

Found by an independent test of alerts. No webhook was posted for 60 s, until the poster was replaced, and none was lost. Meanwhile `status` exited 0 on the other machines.

**Cause.** The command looks at a child's process only on its own machine, and the dispatcher did not say that its poster was slow to answer.

**Fix.** A poster that has not answered for 10 s is a problem of its dispatcher, which every machine's `status` shows.

**Tests.** The last of tests/live/delivery/test_poster_link.py, and tests/cluster/test_poster.py.
