# Unrelated spoofs become an event when their region's feeds fall silent

Found by an independent check of clients' records. Six did, 14 s into a cut. A pause of the whole cluster also dated five unrelated spoofs to its end, and so made them an event.

**Cause.** Clean aircraft left the census after some 15 s unheard, while a spell goes on for 90 s. The spoofed were then all the traffic that was left. And a spoof's first alert was taken for its start, though its aircraft had not been heard.

**Fix.** The census remembers each aircraft's silence. A silent one counts as spared for 120 s, and a spell that is found as a silence ends may have begun at any time in it.

**Tests.** `test_unrelated_spoofs_do_not_become_an_event_when_their_region_falls_silent` and the next, in tests/live/delivery/test_one_source.py.
