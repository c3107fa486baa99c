# After `webhooks remove`, an Alertmanager's pages fired for a day

**Cured.** Found by an independent reading against Alertmanager's source. The manual had a way round it.

**Cause.** A page stands for a day, so that our silence is no all-clear, and nothing may be posted to an address once it has been removed.

**Cure.** The command first turns every kind of page off, which ends those that stand, and waits until the address's book shows the ends as accepted. That takes 5 s more. After 15 s it removes the address anyway, and warns, since an address is often removed because it is dead.

**Test.** tests/cluster/test_poster.py.
