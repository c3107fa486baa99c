"""V1: laps of a looping claim get no verdict, if they wait at a paused ingest node.

Twenty aircraft are spoofed onto circles of 10 s. All 14 receivers have counters, hear 45% of the
messages, and feed one node, which is paused for 25 s. With --control nothing is paused.
"""

from pathlib import Path

import harness
import numpy as np
from harness import Fault, Line, Sky

LAP = 20  # messages


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(14, lambda _: [Line(0)], flush_s=0.25), 100)
    flights = sky.crowd(40)
    for flight in flights:
        flight.heard &= sky.rng.random(flight.heard.shape) < 0.45
    for index, flight in enumerate(flights[:20]):
        spoofed = np.flatnonzero(flight.during(45 + index, 1e9))
        angle = 2 * np.pi * (spoofed % LAP) / LAP
        circle = 0.5 * np.stack([np.sin(angle), np.cos(angle)], 1)
        flight.claim[spoofed] = flight.true[spoofed[0]] + 30.0 + circle
    record = harness.record(sky, folder, [] if control else [Fault("pause", "ingest-0", 55, 25)])
    print(record.summary())
    print(record.one("select sum(greatest(shown - given, 0)) from owed"), "verdicts short")
    return record.broken("V1 too few")


if __name__ == "__main__":
    harness.main(trial)
