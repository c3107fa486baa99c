# No message of an area's only counter has `time_basis: sent`

**Open.** Found by an independent check of clients' records. That was 11% of one network's verdicts.

**Cause.** Only two or more coupled counters get zeros.

**Next.** A lone counter cannot tell its own step back from a queue, so a zero of its own could give a false `sent`. It could still vouch for copies that come at its first floor. That is untried.

**Test,** expected to fail: tests/core/engine/test_lone_counter.py.
