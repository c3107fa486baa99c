# Two rotations that overlapped shut a machine out

Found by an independent test of access.

**How it showed.** In two runs of three, a machine was left using a key that the cluster no longer listed. No later rotation could mend it, since each first waited for `status`.

**Cause.** The first run listed only its own new key for a machine, to which the second had meanwhile given another.

**Cure.** Runs are fenced, as writers of a log are. A run first commits its number in the layout, and waits until every machine has that. The registry's edits and
each machine then refuse an older run. A second run takes over and is not refused, because nothing can tell a dead run from a slow one. The first commit also lists
the key that each machine uses, before any wait for `status`.

**Cost.** Two more commits, about 4 s. The layout has a new field, which an earlier release ignores.

**Test.** `test_the_newest_run_finishes_whatever_became_of_the_others` kills one run, freezes a second among its last steps, and wakes it in the middle of a third.
