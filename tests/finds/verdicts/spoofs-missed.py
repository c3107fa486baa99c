"""Without clocks, an aircraft that enters 200 km out, with four hearers, must be alerted in 30 s.

In the control the receivers have clocks.
"""

import argparse

import harness as h
import numpy as np

ENTERS_S, WORLDS = 90.0, 3


def delays_s(seed: int, clocks: bool) -> list[float]:
    sky = h.Sky(seed, 200)
    sky.add_receivers(30, 400)
    if not clocks:
        sky.remove_clocks()
    honest, victims = sky.add_traffic(70, 380), sky.add_traffic(30, 350, start=ENTERS_S)
    for victim in victims:
        bearing = sky.random.uniform(0, 7)
        offset = h.step(200 * np.cos(bearing), 200 * np.sin(bearing))
        victim.claim = h.shifted(victim.course, offset)
    result = h.score(sky)
    h.require_working(result, honest)
    return [
        min((alert["issued"] - sky.epoch for alert in result.alerts_of(victim)), default=np.inf)
        - ENTERS_S
        for victim in victims
        if sum(row["sent"].hearers for row in result.of(victim)[:60]) >= 4 * 60
    ]


def check(arguments: argparse.Namespace) -> bool:
    seeds = range(arguments.seed, arguments.seed + WORLDS)
    delays = np.concatenate([delays_s(seed, arguments.control) for seed in seeds])
    print(f"Expected: all {len(delays)} alerted in 30 s.\nGot: {(delays <= 30).sum()}.")
    return bool((delays <= 30).all())


if __name__ == "__main__":
    h.main(check)
