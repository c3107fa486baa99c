"""A lone aircraft's bad fix of a second or less is no episode, also if it comes again.

One aircraft is 20 km out for 0.9 s in every `--every-s` seconds. In the control it is so only once.
"""

import argparse

import harness as h

WORLDS = 3


def convicted(seed: int, every_s: float) -> bool:
    sky = h.Sky(seed, 300)
    sky.add_receivers(25, 200)
    honest, (glitchy,) = sky.add_traffic(40, 200), sky.add_traffic(1, 100)
    glitchy.claim = h.shifted(
        glitchy.course, lambda t: (20.0 * ((t - 60) % every_s < 0.9) * (t > 60), 0.0 * t)
    )
    result = h.score(sky)
    h.require_working(result, honest)
    for alert in result.alerts_of(glitchy, state="opened"):
        print(f"seed {seed}: {result.describe(alert)}")
    return bool(result.alerts_of(glitchy))


def check(arguments: argparse.Namespace) -> bool:
    every_s = 1e9 if arguments.control else arguments.every_s
    count = sum(convicted(arguments.seed + world, every_s) for world in range(WORLDS))
    print(f"Expected: no incident.\nGot: one in {count} of {WORLDS} worlds.")
    return not count


if __name__ == "__main__":
    h.main(check, every_s=8.0)
