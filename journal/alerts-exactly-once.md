# Alerts once each, through failover

**The problem.** Each operator needs `seq` 1, 2, 3 with no gap, `opened` first and once, from any
gateway, while dispatchers die at any moment. The starting design gave each operator a log.

**One log, not one for each operator.** An alert often goes to several operators, and the storage
cannot write to two logs atomically. A crash between two writes would need a repair protocol, and 200
operators would need 400 replicated streams, where the storage's CPU follows the number of streams.
So there is one log. A step holds its alerts, each with its `seq` for each operator, and the place
reached in every shard's log. Committing a step is the only act, so a successor has nothing to
reconcile. We did not build the per-operator version.

**The standby holds nothing.** The dispatcher's state follows from its own deliveries, and every
256th step holds all of it. Recovery took 11 to 31 ms on logs of 1,023 and 20,479 steps, against the
second that it takes to notice a dead writer. A warm standby would have bought nothing.

**The price is finding an old alert.** Every step carries every operator's last `seq`, so a gateway
can bisect. We guessed that a bisection would cost 20 ms, and read only 64 steps after each. It costs
about 120 ms, because each random read is itself a search of the lanes, while steps read in a row come
at about 15,000 a second. Reading 410 alerts spread over 20,479 steps took 24 to 31 s. Reading on for
4,096 steps after each bisection made it 1.8 to 2.1 s, and the first alert slowed from 0.2 s to 0.3 or
0.4 (`python -m benchmarks.resuming`, three runs each, on a machine loaded to between one and two
times its 32 cores). An idle dispatcher writes a step every 5 s, so a month of sparse alerts would take
about a minute. If that matters, give each step a pointer to the operator's previous one.

**Late joiners** get the original `opened` and then the latest alert. A fresh `opened` would have
given one incident two. The whole history would have meant holding it, for updates that are already
superseded.

**How we know.** `tests/live/gateway/test_simulation.py` runs the real dispatchers, gateways and handlers in
virtual time, through kills, freezes, partitions, damage and a change from two shards to three, with
clients that drop their connections between any two events. 300 seeds passed, and it catches four
planted bugs. One of those, a `delayed` that speaks for the gateway and not for the client, first took
many seeds to catch: the clients came back too quickly ever to be far behind. They now sometimes stay
away for 7 s.

## Area events

An event is a connected group of open incidents, linked when heard within 200 km. Grid cells would cut
an event at their edges, and a fixed radius round the first incident would cut a wide one. 200 km is
about what who-heard-it can resolve, so the links survive when no clock is usable. Only this distance
was tried.

The fear was a storm of `updated` alerts as fragments merge. Letting the larger event keep its ID
bounds that. On the simulator's jamming scenario (seed 5):

| clocks | incidents | IDs ever used | alerts only to rename | events at the end |
| --- | --- | --- | --- | --- |
| real | 282 | 5 | 8 | 1 |
| useless | 272 | 3 | 11 | 1 |

The groups were found for a while by a loop of our own, since SciPy's `connected_components` seemed
to cost more than the answer. Measured, it takes 0.25-0.33 ms against 0.04 for 10 open incidents,
0.6-0.7 against 0.35 for 400, and 9 against 7 when 300 open at once. It runs only on a tick that
changes an incident, and adds 0.03 s of imports to `score`. We went back to the library.

Chaining has a cost: unrelated spoofs that are near one another at the same time share an event.
