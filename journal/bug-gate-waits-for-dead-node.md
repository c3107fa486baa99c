# With one storage node down, another that restarts waits for an administrator

Found by a review of the gate.

**How it showed.** There is no majority, and so no verdict, until the first returns or somebody gives
`--trust-disk`.

**Cause.** A crashed disk and an old copy of one can be the same, bit for bit.

**Open.** Letting it in could vote saved alerts away, so the wait is the safe answer. [Two kinds of further
evidence](old-and-damaged-disks.md) were tried and failed. A cure needs a witness outside the three disks.

**Test.** `test_a_server_that_restarts_while_another_is_down_needs_no_administrator` in
tests/storage/log/test_admission.py. It is expected to fail.
