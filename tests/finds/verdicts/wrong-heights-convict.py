"""Receivers that are listed at the wrong height must open no incident.

A city of 15 receivers, with 10 more around it, lies 1,650 m up. All traffic is honest. `--share`
of the volunteers typed their height in feet. With `--above-ground 1` they typed the height of their
mast. In the control every height is right.
"""

import argparse

import harness as h

WORLDS = 4


def incidents(seed: int, arguments: argparse.Namespace) -> int:
    sky = h.Sky(seed, 200)
    random = sky.random
    for receiver in sky.add_receivers(10, 200) + sky.add_receivers(15, 25):
        receiver.alt_m = arguments.ground_m + random.uniform(5, 100)
        if random.random() < arguments.share and not arguments.control:
            receiver.listed_alt_m = 10.0 if arguments.above_ground else receiver.alt_m / 0.3048
    honest = sky.add_traffic(25, 200) + sky.add_traffic(5, 25)
    for _ in range(15):
        course = h.straight(*random.uniform(-20, 20, 2), random.uniform(0, 360), 80, 100)
        honest.append(sky.add_flight(course, alt_m=arguments.ground_m + random.uniform(500, 3000)))
    result = h.score(sky)
    h.require_working(result, honest)
    for alert in result.opened()[:2]:
        print(f"seed {seed}: {result.describe(alert)}")
    return len(result.opened())


def check(arguments: argparse.Namespace) -> bool:
    counts = [incidents(arguments.seed + world, arguments) for world in range(WORLDS)]
    print(f"Expected: no incident.\nGot: {counts}, in worlds of 45 honest aircraft.")
    return not any(counts)


if __name__ == "__main__":
    h.main(check, ground_m=1650.0, share=0.6, above_ground=0)
