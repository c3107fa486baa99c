# After an outage, no status covered what `skywatch feed` still held

An independent test saw such verdicts come 17 s late under an on-time status, once. We did not reproduce that: after 20 s with two data centres cut off, `delayed` outlasted the feeders' return. Two causes were found by reading.

- The feeder paused up to 5 s after each address. With three, of which only one was back, it could take 15 s and two timeouts to find it. That pause is now shared among them.
- A node that had sent feeders on said that it was up to date, though no other node had taken them. It now says that more is to come until each is sending live frames somewhere, for at most 15 s.

**Cost.** If such a feeder is idle or gone, `partial` lasts those 15 s. A node that restarted does not know whom it had, so after that the wait counts as feed delay.

Tests: the last of tests/live/ingest/test_cut_off_datacenter.py, and of tests/feed/test_feeder.py.
