# `status` on another machine passes while the poster is frozen

**Open.** Found by an independent test of alerts. No webhook was posted for 60 s, until the poster was replaced, and none was lost. Meanwhile `status` exited 0 on the other machines.

**Cause.** The command looks at a child's process only on its own machine, and the dispatcher does not say that its poster is slow to answer. No test shows it yet.
