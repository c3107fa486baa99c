# One passing fault of an object store ended a backup

**Cured.** Found by an independent reading of obstore's source, and shown against a stand-in store.

**Cause.** The library counts its 10 s for retries from the start of the first attempt, and a piece of 32 MiB takes longer below about 27 Mbit/s. Our own pauses were only for `SlowDown` and 429.

**Cure.** They are now also for 500, 502, 503, 504, `RequestTimeout` and a broken connection. A refused connection still fails at once, since that is usually a wrong address. A store that always answers 500 now takes about half a minute to be reported.

**Test.** `test_a_passing_fault_of_the_store_is_waited_out` in tests/history/archive/test_s3.py.
