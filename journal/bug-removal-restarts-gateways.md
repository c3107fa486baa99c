# A removal can take both of a client's gateways away for 3 s

Open. Found by the fault rig, in both of two runs of `remove-machine` (seed 106).

**How it showed.** As the machine's nodes were handed over, some verdicts took up to 5.5 s to reach clients that knew only the first two gateways. None was lost. The added machine's gateway served throughout.

**Cause.** A gateway restarts whenever the API addresses change. The leaving machine goes first, and the next machine takes its turn as soon as that one has stopped its nodes.
So one old gateway restarted 0.6 s after the other had stopped for good.

**Not tried.** Letting gateways learn new addresses without a restart. Meanwhile, give operators an added machine's address before removing another.

**Test.** `test_no_gateway_that_stays_restarts_as_the_leaving_one_stops` in tests/cluster/test_leaving.py. It is expected to fail.
