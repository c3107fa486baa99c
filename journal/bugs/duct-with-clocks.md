# Six clocks convicted an honest aircraft that they heard through a duct

Cured. Found while moving the scene of [ducting-opens-incidents](ducting-opens-incidents.md) to the skies that the other tests use. Of 20 airliners that were 650 to 770 km away,
one got a `confirmed` incident after 86 s: "out by about 700 m or more". That is one world. The old scene still passes.

**Likely cause.** The earlier cure kept the fingerprint from convicting, and left timing alone. A path along the curve is longer than the chord by d³/24R², which is 430 m at 750 km,
and differs between receivers. Timing allows a range 20 m for refraction, however long it is.

**Cure.** A range of over 500 km is doubted by that much more, up to 250 m. No horizon is so far, so no ordinary range is touched. A false claim at that distance misfits by kilometres.

Test: tests/core/engine/test_ducts.py. With clocks it also passes on seeds 2 to 4.
