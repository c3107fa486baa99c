# Six clocks convicted an honest aircraft that they heard through a duct

Open. Found while moving the scene of [ducting-opens-incidents](ducting-opens-incidents.md) to the skies that the other tests use. Of 20 airliners that were 650 to 770 km away,
one got a `confirmed` incident after 86 s: "out by about 700 m or more". That is one world. The old scene still passes.

**Likely cause.** The earlier cure kept the fingerprint from convicting, and left timing alone. A path along the curve is longer than the chord by d³/24R², which is 430 m at 750 km,
and differs between receivers. Timing allows a range 20 m for refraction, however long it is.

**Not tried.** Give a range that is longer than any radio horizon that much more doubt, up to a limit, or ask for a larger offset when every hearer is out of reach.

Test: tests/core/engine/test_ducts.py, which is expected to fail.
