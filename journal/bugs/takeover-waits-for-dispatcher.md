# With a fleet of callsigns, a scorer's takeover waited for the dispatcher's whole state

**Cured.** Found by a review of the design.

**Cause.** One task recalled both the incidents' operators, from the alert log, and the callsigns of the last verdicts, from the shard's own. The first tick needed the second, and so waited for both.

**Cure.** The callsigns are read apart. The first tick still waits for 20 s of its own log. Carrying the callsign in `lost` and in revisions would end that too, but changes the engine's records, and was not tried.

**Test.** `test_a_takeover_does_not_wait_for_the_dispatchers_state` in tests/live/delivery/test_routing_edges.py.
