# A clock stepped back to before `init` cut its machine off

Found by an independent test of storage faults.

**How it showed.** With the year set to 2000, a restarted node could not connect.

**Cause.** The cluster's certificates were valid from one day before they were made.

**Fix.** They are valid from 1970. Turning off the check of dates would not have reached the storage server.

**Limit.** A cluster that an earlier release made keeps its certificates, until it is restored from a backup.

**Test.** `test_certificates_are_valid_on_a_clock_that_starts_at_1970` in tests/cluster/test_clock.py.
