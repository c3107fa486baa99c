# With a fleet of callsigns, a scorer's takeover waited for the dispatcher's whole state

**Cured.** Found by a review of the design.

**Cause.** One task recalled both the incidents' operators, from the alert log, and the callsigns of the last verdicts, from the shard's own. The first tick needed the second, and so waited for both.

**Cure.** At first the callsigns were read apart, so the first tick still waited for 20 s of its own log. Now [every row carries its callsign](../whom-a-row-is-for.md), and it waits for neither.

**Test.** `test_a_takeover_does_not_wait_for_the_dispatchers_state` in tests/live/delivery/test_routing_edges.py.
