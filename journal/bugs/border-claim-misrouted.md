# A claim within a metre of a border went only to the neighbour

**Cured.** Found by an independent check of clients' records: 24 of 24 verdicts at 140.004706 E went to the west of a border at 140.0047. It may be the one verdict in 4 million that was never traced.

**Cause.** Rows were routed by a copy of the claim in 32 bits, which is out by up to 0.8 m.

**Cure.** A verdict, an alert or a track point goes by its own place, in 64 bits. A `lost` has only the rounded one, so within a metre of a border it goes to both sides.

**Test.** The first in tests/live/delivery/test_routing_edges.py.
