"""An honest aircraft with a weak transmitter must get no incident.

No receiver has a clock. Among 70 airliners, 30 light aircraft send `--db` below their power, as a
portable unit in a cockpit does. In the control they send at full power.
"""

import argparse

import harness as h

WORLDS = 3


def incidents(seed: int, power_db: float) -> int:
    sky = h.Sky(seed, 200)
    sky.add_receivers(40, 250)
    sky.remove_clocks()
    airliners, random = sky.add_traffic(70, 250), sky.random
    for _ in range(30):
        course = h.straight(*random.uniform(-200, 200, 2), random.uniform(0, 360), 60, 100)
        sky.add_flight(course, alt_m=random.uniform(1000, 5000), power_db=power_db)
    result = h.score(sky)
    h.require_working(result, airliners)
    for alert in result.opened()[:2]:
        print(f"seed {seed}: {result.describe(alert)}")
    return len(result.opened())


def check(arguments: argparse.Namespace) -> bool:
    power_db = 0.0 if arguments.control else -arguments.db
    counts = [incidents(arguments.seed + world, power_db) for world in range(WORLDS)]
    print(f"Expected: no incident.\nGot: {counts}, in worlds of 30 light aircraft.")
    return not any(counts)


if __name__ == "__main__":
    h.main(check, db=15.0)
