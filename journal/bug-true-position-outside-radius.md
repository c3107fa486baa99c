# Half of the alerts put the aircraft outside their 95% radius, if the claim flew the other way

Found by an independent test of verdicts: 53 to 56% were outside, by up to 0.6 km.

The true position is kept as an offset from the claim. Its radius grew by 300 m/s, while the two parted at 480 m/s. It now grows by the
claim's speed and an aircraft's, and none of 175 was outside. Keeping the place itself would need no such sum, but would be 0.4 km
behind in the usual case, where the claim moves with the aircraft. On paper the radius is about 0.5 km larger.

The radius also failed [from one town](bug-town-clean-130-km-out.md) and among [rounded sites](bug-rounded-sites.md), and now holds there.

Not changed: a besieged thin coast still loses its clocks, and its true positions then come from the fingerprint.

Test: tests/core/engine/test_far_places.py.
