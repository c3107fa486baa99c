# Regions of many polygons slowed every tick

**Cured.** Found by a review of the design: 20,000 islands, a tenth of the limit, cost 0.11 s for 1,800 rows.

**Cause.** Every row was tried against every polygon's box.

**Cure.** The boxes are in a tree, which is built with the regions. In milliseconds for 1,800 rows:

| polygons | every box | rows sorted by longitude | **a tree** |
| --- | --- | --- | --- |
| 40 | 0.3 | 0.4 | 0.8 |
| 200 | 1.2 | 1.1 | 1.0 |
| 20,000 | 50 | 2.2 | 0.7 |

So a cluster with few polygons pays half a millisecond a tick. Sorting is cheaper there, but still grows with the product where islands lie on one meridian.

**Test.** `test_the_memory_for_a_tick_does_not_grow_with_rows_times_polygons` in tests/live/delivery/test_routing_edges.py.
