# After a failover, late evidence of a middle spell makes a second one

**Open.** It follows from the design, and a test shows it. No cluster has.

**Cause.** So that [a pulsing jammer](pulsing-jam-stops-alerts.md) cannot swell the checkpoints, they hold only each aircraft's first and newest spells, and those of the last half minute. A watcher remembers the rest, but its successor does not. A backlog of one of those, with a slightly different start, is then a new spell. It takes three spells of one aircraft, a failover and a backlog.

**Next.** A new watcher could read the spells of the alert log's last 30 minutes while it works, and merge them as evidence.

**Test.** tests/live/delivery/test_open_spells.py has the expected failure.
