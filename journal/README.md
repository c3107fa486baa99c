# Journal

One file for each design decision: the problem, the options with their numbers, and what went wrong.
Figures here are as measured at the time. Current ones are in [docs](../README.md#documentation).

| area | entries |
| --- | --- |
| the starting point | [the baseline](baseline.md), and [its cluster](baseline-cluster.md) |
| receiving | [reading 4,000 sockets](socket-reads.md), [taking batching out of arrival times](feed-lag.md) |
| judging | [when to judge](early-verdicts.md), [ordering a backlog](ordering-backlogs.md), [arrival times](timing-evidence.md), [the fingerprint](fingerprint-statistic.md) and [its bars](fingerprint-thresholds.md), [wrong answers after an outage](evidence-after-outages.md), [shared addresses](shared-addresses.md), [speed](engine-speed.md) |
| learning | [solving for clocks](clock-solver.md), [poisoning](clock-poisoning.md), [cells and radios](fingerprint-learning.md) |
| shards | [by aircraft or by region](sharding-by-aircraft.md), [pacing ticks](pacing-ticks.md), [a stalled ingest node](stalled-ingest.md), [standbys and resharding](standbys-and-resharding.md) |
| delivery | [alerts once each](alerts-exactly-once.md), [the verdict stream](verdict-stream.md), [gateways after a fault](gateways-after-faults.md) |
| storage | [two lanes](two-lanes.md), [old and damaged disks](old-and-damaged-disks.md), [power cuts](power-cuts.md), [refilling a server](refilling-a-server.md), [the archive](archive-layout.md) and [its speed](archive-speed.md), [replay](replay-speed.md), [backup](backup.md) |
| running it | [cluster time](cluster-time.md), [supervision](supervision.md), [restarting at peak](restarting-at-peak.md), [with no core to spare](right-of-way.md), [moving machines](moving-machines.md), [bottlenecks](cluster-bottlenecks.md), [first use](first-use.md) |
| testing it | [the simulator](simulator.md), [a second simulator](second-simulator.md), [fault checks](fault-checks.md) |
