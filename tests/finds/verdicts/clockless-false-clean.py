"""Without clocks, no message 100 km or more out may be clean.

From a cold start, a third of the aircraft are just over 100 km out from their first message, and
each link is shadowed for good, by 4 dB. In the control they are 250 km out.
"""

import argparse

import harness as h
import numpy as np


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, 300)
    sky.add_receivers(30, 300)
    sky.remove_clocks()
    honest = sky.add_traffic(50, 280, shadow_db=4.0)
    victims = sky.add_traffic(25, 250, shadow_db=4.0)
    for victim in victims:
        bearing, km = sky.random.uniform(0, 2 * np.pi), sky.random.uniform(101, 112)
        km = 250 if arguments.control else km
        victim.claim = h.shifted(victim.course, h.step(km * np.cos(bearing), km * np.sin(bearing)))
    result = h.score(sky)
    h.require_working(result, honest, share=0.3)
    spoofed = [row for row in result.of(*victims) if row["sent"].error_km >= 100]
    print(f"Expected: none clean.\nGot: {len(h.clean(spoofed))} of {len(spoofed)}.")
    return not h.clean(spoofed)


if __name__ == "__main__":
    h.main(check, seed=101)
