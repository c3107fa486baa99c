# A paused machine stayed behind cluster time

Found by an independent test of storage faults.

**How it showed.** After 30 s with its uptime standing still, 5,220 of 6,783 verdicts came over 10 s late. It
would have taken 8 hours to heal.

**Cause.** Cluster time was uptime plus an offset that only slewed, and only towards wall clocks.

**Fix.** A machine steps forward to a time that another machine's cluster clock has, if a majority of machines
have reached it by either of their clocks. So wall clocks alone never cause a step, and nor does one machine
that leaps. Readings are every 2 s, not 10.

| rule | fails when |
| --- | --- |
| the latest cluster time | one machine's uptime leaps |
| the median cluster time | two of three were paused, or one is dead |
| the median of all clocks of both kinds | cluster time is already ahead of the walls |

Those were reasoned through, not run.

**Cost.** Five times as many requests between supervisors.

What the machine stamps before its next reading is [another bug](paused-guest-misdates.md).

**Test.** `test_a_machine_steps_to_the_time_that_a_majority_bear_out` in tests/cluster/test_clock.py.
