"""V1: a looping claim's messages get no verdict if a paused ingest node holds them.

An aircraft is spoofed onto a circle, whose positions come again every 20 s. One ingest node is
paused for 45 s, and only its feeders hear its first lap. All have steady counters, which
show each sending. With --control nothing is paused.
"""

from pathlib import Path

import harness
import numpy as np
from harness import Fault, Line, Sky

LAP = 40  # messages


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(14, lambda row: [Line(row)]), 85)
    sky.crowd()
    flight = sky.fly()
    spoofed = np.flatnonzero(flight.during(30, 1e9))
    angle = 2 * np.pi * (spoofed % LAP) / LAP
    flight.claim[spoofed] = 30.0 + 0.5 * np.stack([np.sin(angle), np.cos(angle)], 1)
    flight.heard_only_by(range(0, 14, 2), 30, 50)
    record = harness.record(sky, folder, [] if control else [Fault("pause", "ingest-0", 29, 45)])
    print(record.summary())
    return record.broken("V1 ")


if __name__ == "__main__":
    harness.main(trial)
