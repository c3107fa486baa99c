# A wide or tall region across the antimeridian was read as the rest of the world

**Open** for one winding. Found by an independent test of users' files. Boxes for Australia and New Zealand (75° E to 131° W), and from 170° to -170° if 100° tall, got no aircraft of their own and everybody else's, with no message.

**Cause.** Where the short way made an unusually wide or tall region, the ring was read as written [whatever its winding](../wide-regions.md).

**Cure.** It is read as written only if it also winds as RFC 7946 asks, or runs past 180°. Otherwise it is refused, with the cure. So a shapefile's box from -130° to 60°, which used to load, now needs a vertex in each long edge.

**What is left.** A Pacific box that is typed clockwise has the same bytes as a valid RFC 7946 box round the other side, and is read as that. So is one that jumps from 300° to 40°. Refusing both would be safe, but would break valid files that work. `/v1/operator` shows what was read.

**Test.** `test_a_wide_box_is_read_as_written_only_if_it_winds_so_too` in tests/live/delivery/test_regions.py. The last there, on a box that is typed clockwise, is expected to fail.
