"""Without clocks, no message 100 km or more out may be clean.

From a cold start, a third of the aircraft are just over 100 km out from their first message. Long
ranges and high sites make the fingerprint coarse. In the control they are 250 km out.
"""

import argparse

import harness as h
import numpy as np

WORLDS = 6


def count(seed: int, km: float) -> tuple[int, int]:
    """The spoofed messages that were clean, and all of them."""
    sky = h.Sky(seed, 300)
    for receiver in sky.add_receivers(25, 400):
        receiver.range_km, receiver.alt_m = sky.random.uniform((300, 20), (700, 3000))
    sky.remove_clocks()
    honest, victims = sky.add_traffic(50, 380), sky.add_traffic(25, 350)
    for victim in victims:
        bearing = sky.random.uniform(0, 2 * np.pi)
        victim.claim = h.shifted(victim.course, h.step(km * np.cos(bearing), km * np.sin(bearing)))
    result = h.score(sky)
    h.require_working(result, honest, share=0.3)
    spoofed = [row for row in result.of(*victims) if row["sent"].error_km >= 100]
    return len(h.clean(spoofed)), len(spoofed)


def check(arguments: argparse.Namespace) -> bool:
    km = 250 if arguments.control else 106
    clean, spoofed = np.sum([count(arguments.seed + k, km) for k in range(WORLDS)], axis=0)
    print(f"Expected: none clean.\nGot: {clean} of {spoofed}.")
    return not clean


if __name__ == "__main__":
    h.main(check, seed=31)
