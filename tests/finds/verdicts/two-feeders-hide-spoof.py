"""Without clocks, two feeders that go on reporting each true position must not hide its jump.

Only jumps that three honest receivers hear count. In the control the two report nothing false.
"""

import argparse
import math
from typing import Any

import harness as h
import numpy as np

LIES_FROM_S, ONSET_S, WORLDS = 40.0, 60.0, 3


class Sky(h.Sky):
    """Flights from `first_lie` on are heard by the last two receivers alone."""

    first_lie = math.inf

    def _hear(self, number: int) -> tuple[Any, ...]:
        for receiver in self.receivers[:-2]:
            receiver.online = (0, math.inf if number < self.first_lie else 0)
        return super()._hear(number)


def delays_s(seed: int, lying: bool) -> list[float]:
    sky = Sky(seed, 110)
    sky.add_receivers(13, 400)
    sky.add_receiver(0, 0)
    sky.add_receiver(5, 0)
    sky.remove_clocks()
    sky.add_traffic(25, 380)
    victims = sky.add_traffic(38, 380)
    sky.first_lie = len(sky.flights)
    for victim in victims:
        victim.claim = h.shifted(victim.course, h.step(0, 20, ONSET_S))
        if lying:
            how = {"alt_m": victim.alt_m, "claim": victim.course, "start": LIES_FROM_S}
            sky.add_flight(h.straight(2, 20, 0, 0), victim.address, **how)
    result, delays = h.score(sky), []
    for victim in victims:
        hearers = [row["sent"].hearers for row in result.of(victim) if 0 < row["t"] - ONSET_S < 10]
        if hearers and np.mean(hearers) >= 3:
            issued = min((alert["issued"] for alert in result.alerts_of(victim)), default=np.inf)
            delays.append(issued - sky.epoch - ONSET_S)
    return delays


def check(arguments: argparse.Namespace) -> bool:
    seeds = range(arguments.seed, arguments.seed + WORLDS)
    delays = np.concatenate([delays_s(seed, not arguments.control) for seed in seeds])
    print(f"Expected: all {len(delays)} alerted in 10 s.\nGot: {(delays <= 10).sum()}.")
    return bool((delays <= 10).all())


if __name__ == "__main__":
    h.main(check, seed=33)
