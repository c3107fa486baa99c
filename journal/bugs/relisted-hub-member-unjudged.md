# A hub's receiver that was listed again during a pause went unjudged

Found by an independent test of feeders.

**How it showed.** While an ingest node was paused, a hub's receiver got a new UUID, or was dropped and listed again. All 244 messages that it then sent in the pause were recorded, and never judged.

**Cause.** What a withdrawn id has left unread is [not judged](revocation-drops-unread.md). That was marked on the receiver's feed, which its valid id shared.

**Fix.** A withdrawn id's frames get a feed of their own.

**Test.** `test_a_hubs_receiver_that_is_dropped_and_listed_again_between_two_reads_is_judged` in tests/live/ingest/test_node.py.
