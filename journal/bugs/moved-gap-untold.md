# An outage that moved was never told

Found by an independent test of the clients. Receivers failed at one end of an acknowledged gap, and returned at the other. 214 of 346 lost cells were then outside its circle, with no notice.

**Cause.** Only areas and bands were compared.

**Fix.** A gap is also renewed when its circle misses as many more cells as would open one. The same test saw a gap called `restored` when its region shrank away from it. That is now `lapsed`.

**Tests.** The last two in tests/live/delivery/test_gaps.py.
