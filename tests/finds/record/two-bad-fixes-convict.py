"""D3, A5: an honest aircraft has two bad fixes, 7 s apart, while its hearers' feeds are held back.

Each lasts a second and is 150 km out. Ten feeds stall for 12 s, and come back 0.4 s apart.
With --control they do not stall.
"""

from pathlib import Path

import harness
import numpy as np
from harness import Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    def lines(row: int) -> list[Line]:
        return [Line(row, stalls=[] if control else [(40, 52 + 0.4 * row)])]

    sky = Sky(harness.ring(10, lines), 62)
    for flight in sky.crowd(60)[20:]:
        flight.heard &= sky.rng.random(flight.heard.shape) < 0.85
        for since in sky.rng.uniform(40.5, 42) + np.array([0, 7]):
            bearing = sky.rng.uniform(0, 2 * np.pi)
            error_km = 150 * np.array([np.sin(bearing), np.cos(bearing)])
            flight.claim[flight.during(since, since + 1)] += error_km
    record = harness.record(sky, folder)
    print(record.summary())
    count = record.one("select count(distinct aircraft) from alerts")
    return [f"D3 {count} of 40 aircraft with two bad fixes have an incident"] if count else []


if __name__ == "__main__":
    harness.main(trial)
