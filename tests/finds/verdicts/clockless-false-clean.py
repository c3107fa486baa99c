"""Without clocks, no message 100 km or more out may be clean.

From a cold start, a third of the aircraft are just over 100 km out from their first message. Long
ranges and high sites make the fingerprint coarse. In the control they are 250 km out.
In as many other worlds, 14 receivers hear claims that are dragged off at 300 m/s.
In as many more like the first, each link is also shadowed for good, by 4 dB.
"""

import argparse

import harness as h
import numpy as np

WORLDS = 6


def count(seed: int, km: float, shadow_db: float = 0.0) -> tuple[int, int]:
    """The spoofed messages that were clean, and all of them."""
    sky = h.Sky(seed, 300)
    for receiver in sky.add_receivers(25, 400):
        receiver.range_km, receiver.alt_m = sky.random.uniform((300, 20), (700, 3000))
    sky.remove_clocks()
    honest = sky.add_traffic(50, 380, shadow_db=shadow_db)
    victims = sky.add_traffic(25, 350, shadow_db=shadow_db)
    for victim in victims:
        bearing = sky.random.uniform(0, 2 * np.pi)
        victim.claim = h.shifted(victim.course, h.step(km * np.cos(bearing), km * np.sin(bearing)))
    result = h.score(sky)
    h.require_working(result, honest, share=0.1 if shadow_db else 0.3)
    spoofed = [row for row in result.of(*victims) if row["sent"].error_km >= 100]
    return len(h.clean(spoofed)), len(spoofed)


def count_dragged(seed: int) -> tuple[int, int]:
    sky = h.Sky(seed, 600)
    sky.add_receivers(14, 400)
    sky.remove_clocks()
    sky.add_traffic(30, 380)
    victims = sky.add_traffic(40, 300)
    for victim, turn in zip(victims, sky.random.uniform(0, 2 * np.pi, 40), strict=True):
        way = np.array([[np.cos(turn)], [np.sin(turn)]])
        victim.claim = h.shifted(victim.course, lambda t, w=way: 0.3 * np.maximum(t - 150, 0) * w)
    spoofed = [row for row in h.score(sky).of(*victims) if row["sent"].error_km >= 100]
    return len(h.clean(spoofed)), len(spoofed)


def check(arguments: argparse.Namespace) -> bool:
    km = 250 if arguments.control else 106
    seeds = range(arguments.seed, arguments.seed + WORLDS)
    counts = [count(seed, km) for seed in seeds]
    counts += [count(seed + 705, km, shadow_db=4.0) for seed in seeds]
    counts += [count_dragged(seed) for seed in seeds if not arguments.control]
    clean, spoofed = np.sum(counts, axis=0)
    print(f"Expected: none clean.\nGot: {clean} of {spoofed}.")
    return not clean


if __name__ == "__main__":
    h.main(check)
