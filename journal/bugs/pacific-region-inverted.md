# A wide or tall region across the antimeridian was read as the rest of the world

**Cured.** Found by an independent test of users' files. Boxes for Australia and New Zealand (75° E to 131° W), and from 170° to -170° if 100° tall, got no aircraft of their own and everybody else's, with no message.

**Cause.** Where the short way made an unusually wide or tall region, the ring was read as written [whatever its winding](../wide-regions.md).

**Cure.** We first read it as written only if it also wound as RFC 7946 asks. But a Pacific box that is typed clockwise has the same bytes as a valid box round the other side, so Russia from 27° to -169° still became the Atlantic.
Refusing is safe for both, and the message gives the cure. So a valid box from -130° to 60°, which used to load, now needs a vertex in each long edge.

**What is still read as written.** A ring whose short way would be a strip at least 120° tall and three times as tall as wide, which no airspace is. And a ring that runs past 180°, as the manual allows, so a jump from 300° to 40° is not seen as one.

**Test.** `test_a_wide_box_with_the_bytes_of_a_pacific_one_is_refused` in tests/live/delivery/test_regions.py.
