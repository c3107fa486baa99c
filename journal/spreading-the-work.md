# Spreading the work over the machines

**The problem.** In the whole `world` with 12 shards, the 18 machines that compute took 0.8 to 2.9 of their four cores with no fault, and up to 3.4 in the cut.
The shards that were late after the repair were on the four that had under 18% of their time idle, while six others were nearly half idle.

**The cause** was the plan, and partly the processors. Each standby went to the machine after its writer's, so eleven machines had two working scorers and five had none.
Reserves then filled those five, and counted as load although they do nothing. So the calibrators, dispatchers and learners went to the machines that were busiest already.

| option | working nodes on a machine, besides its ingest node, gateway and archiver | |
| --- | --- | --- |
| as it was | 0 to 3 | |
| Standbys go on from the last writer, and reserves are placed last. | 1 or 2 | chosen, since it adds no code |
| Weigh each role by its measured cost. | the same here | not built: a learner takes from 0.04 to 1.1 cores, by what it happens to hold |
| Move nodes by live load. | | not built: a move loads a checkpoint of 90 MB, and duties already leave a slow machine |

This changes new clusters, and nodes that are added. Those that run stay where they are. With one shard for each machine, the default at this size, the plan was already even.

Test: `test_the_nodes_that_work_are_spread_evenly` in tests/cluster/test_plan.py.
