# In an overload, a message whose copies waited at two ingest nodes got two late verdicts

Found by an independent test under pressure: 3 of 672,111 messages, with prompt feeders that had counters, and 70 of 780,284 while they were 1 to 5 s behind.
`bench world` with a data centre cut off had the same, in one of 350,401 timed messages, and [eight more](../world-runs.md#the-third-visit) before that.

**Cause.** A starved node gave the first copy too short a lag, so its message was dated 0.5 to 0.9 s late. The other copies came up to 44 s later with the right time, which was taken for another sending.
That was read from eight pairs of the first kind. The runs of `world` kept no records to trace.

**Cure.** With [counting and proof](../counting-and-proof.md), a first repeat takes a count, or two prompt counters whose time is *later* than the known sending can be. A backlog's time shows none.

Test: `test_a_message_whose_first_copy_had_too_short_a_lag_gets_one_verdict` in tests/core/engine/test_repeats.py.
