# Without clocks, an honest aircraft with a weak transmitter gets an incident

Open. Rank 2. Found by an independent test of detection.

- **Promise:** only spoofed aircraft have an incident. [The fingerprint](../docs/fingerprint.md) fits the transponder's power, and does not assume it.
- **Trigger:** 40 receivers have no counters. Light aircraft at 1,000 to 5,000 m send 15 dB below the airliners, as a 20 W unit inside a cockpit may.
- **Got:** 24 of 180 get an incident within 200 s: "The receivers that hear the aircraft are not those that would hear its broadcast position".
  At 11 dB, none of 90. In similar worlds the convicted had two or three hearers, one was convicted at 10 dB, and one at 20 dB although the clocks were good.
- **Cause**, from reading and not traced: `core/engine/fingerprint/likelihood.py` tries four powers, and the weakest costs 4 nats. A weaker aircraft is
  missed by receivers that should hear it at any of them, so a place further from those fits better.
- **Script:** `tests/finds/verdicts/weak-transmitter-convicted.py`. It showed on all six worlds of seeds 1 and 11, and the control passed.
