# A counter that steps during a stall can give a wrong time with the basis `sent`

**Open.** Found by the first test of `time_basis`. With a clock fault a minute and one ingest node frozen, three verdicts said `sent` and were 1.1 s early. All were `insufficient_coverage`, and had one copy.

**Cause.** One counter is believed if ingest measured its lag on a connection that has lasted, and no place contradicts it. Ingest took this counter's step back for a longer lag, and no place spoke against it.

**Tried.** Asking every lone counter in a backlog for a place that agrees. A spoofed claim has none, so a spoof that spools bring one after another was alerted with the time of its arrival, 30 s late. That takes only a stall, and this bug takes a step too.
Untried: letting a second look, which has every hearer's copy, give the alert its time. The lone counter could then always say `arrived`.

Test: `test_a_counter_that_steps_during_a_stall_gives_no_early_time` in tests/core/engine/test_promises.py is expected to fail.
