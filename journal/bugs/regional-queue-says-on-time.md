# A queue in front of one region left its status on time

**Cured.** Found by a review of the known limits, which ran the rule alone: 500 late feeders of 2,000 showed nothing.

**Cause.** A queue counted only if it held over a quarter of a node's feeders, and a cut only if it took most. A region's feeders are spread over all nodes, and are a small part of each.

**Cure.** Nodes name the receivers that are held up, and shards [count them by district](../status-by-place.md).

**Tests.** `test_a_queue_in_front_of_one_region_shows_there_alone` in tests/live/scoring/test_lacks.py, and tests/live/gateway/test_heard.py.
