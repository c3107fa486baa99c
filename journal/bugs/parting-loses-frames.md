# Parting a receiver's two connections could lose frames

Cured. Two independent checks of clients' records each gave a lead: 283 copies were missing after a stalled connection was closed, and 15 as a receiver moved twice within a second.

**Cause.** Of two connections to one machine or data centre, the older is sent on, since the other carries the same. Nothing checked that it did.

- The older may be stalled, with a backlog from before the newer opened. Its feeder drops that on hanging up. Or the newer may be the stalled one.
- The wait before parting counted for the receiver. When one node had sent its connection to the next, that node's wait was already over, so it closed the other at once.

**Cure.** A plain connection that is not live while its twin is, or that may be held up by a cut, is left out of all moving: it neither goes nor counts. A pair with a new member waits three reports more.

**Cost.** A pair stays on one machine while either is stalled, and `status` takes it for a single connection meanwhile. Neither first run was repeated.

Tests: `test_a_pair_is_parted_only_once_neither_is_stalled` in tests/live/ingest/test_farewells.py, and the last of test_peers.py.
