# An operator that was added, or whose region grew, read the time before as an all-clear

Found by an independent test of the console and the API. After a jam and a spoof, a new operator for that airspace was told "No incidents found" and "0 affected", with `unheard: []`. Every new operator's first month read so.

**Cause.** Searches give what an operator was sent. [`unheard`](../unheard-in-the-past.md) knew the cluster's runs and the operator's gaps, but not since when it had been sent anything.

**Fix.** The registry's log says when each change was made, so nothing new is stored. The time before an operator was added is unheard. The time before its region last changed is listed with `other_region`, so that its real figures are still shown.
That is also listed when a region shrinks. Telling the two apart would need the geometry of every past region, and the figures are of another region either way.

**What is left.** A restored registry has no times, and so lists neither: see [unheard-is-inexact](unheard-is-inexact.md).

**Test.** `test_the_time_before_an_operator_had_its_region_is_no_all_clear` in tests/live/gateway/test_unheard.py.
