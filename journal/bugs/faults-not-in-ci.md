# CI passed while `make faults` failed

**Partly open.** Found by a review of the tests.

**How it showed.** CI ran four faults with one connection, and dropped the timed promises. Half of the clusters of `make faults`
broke some promise.

**Done.** CI also crashes and freezes a machine under two connections, and upgrades from 4e097ac under load. Every schedule
checks the timed promises too, and skips by name those that it cannot try. The first record is spoiled in 18 ways, so CI shows
that checks can fail, and not only that a planted bug's text applies.

The checks on `lost` took the engine's word that a message was `outvoted`, so a record in which all were outvoted and no `lost` was sent passed.
They now take it only where the simulator had two transmitters on one address.

The rig also checks `basis`, `confidence` and track points, each with a spoiled record that fails it. In the first run none of 1,244 points was outside its radius.

**Still open.**

- Timed promises are expected failures, which may pass. On three shared cores a whole restart took 8 s in one run and 27 s in
  another, and the second broke "on time" and "most get a seq". A test that fails on a busy host cannot gate.
- CI cuts one of three distant data centres off one way, and then all from each other, in network namespaces (tests/faults/test_partitions.py).
  Membership, most other faults and the planted bugs run only by hand, since the whole takes hours.

An upgrade with two connections was tried as one schedule, and dropped. Both ingest nodes are down in it, so "recorded once" holds
only if the start takes under 20 s, which makes it a timed test.

**Tests.** tests/faults/test_schedules.py and tests/faults/test_faults.py. tests/faults/gating.py lists what may fail.
