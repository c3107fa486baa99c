# Alerts were late in a cut's first seconds, though verdicts were on time

The benchmark of the whole `world` found it: 65% of the attacks in a cut's first 5 s were alerted in 5 s, against 95% before the cut.

**Cause.** That run was not traced, but staged cuts showed this. When a lane's leader is cut off, no replica shows its last entry until another is elected. Gateways read alerts only from the log, so all later ones waited 2 to 3.5 s behind that entry.
A dispatcher that took over also read up to 256 steps again, and a wide attack's steps were large. [The timeline](../alerts-through-a-cut.md) has each stage.

**Fix.** The dispatcher also sends each saved step to the gateways directly. A standby follows the log, steps are squeezed, and a shard's new writer announces itself.

A later run of the whole lost its dispatcher, and alerted 92.4% of those attacks in 5 s.

**Tests.** tests/live/delivery/test_takeover.py, in simulated time.
