# On a thin coast, spoofed aircraft got their honest neighbours incidents

Found by an independent test of detection. Three sound receivers stood 80 km apart, and 20 aircraft jumped by about 25 km. Minutes later about 30 honest ones were alerted as drag-offs, in one burst.

**Cause.** The clocks drifted, and the drift read as a drag. Two faults fed it.

- A suspect is placed by the clocks, and then corrected them. With three hearers it can only hand their own error back, which makes them surer of it.
- Half of a suspect's messages are sampled for the zones. Those counted towards each receiver's quota of samples, so its share of honest messages shrank.

**Fix.** A message whose claim is not believed teaches clocks only with four hearers. A sample that was taken only for the zones is marked `FOR_ZONES`, and fills no quota. We did not measure the two apart.

| twelve such worlds, seeds 1 to 8 and 21 to 24 | 2335af33 | fixed |
| --- | --- | --- |
| false incidents | 244, in 8 worlds | 0 |
| spoofs alerted, of 240 | 240 | 240 |
| track points; outside their radius | 89,952; 4,415 | 89,453; 17 |

The last row includes the cure of [track-on-wrong-side](track-on-wrong-side.md).

Test: tests/core/engine/test_spoofed_neighbours.py.
