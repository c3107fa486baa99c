"""V2, V11: verdicts name a place far from the claim, so the claim's operator is not sent them.

120 aircraft jump 600 km, each time another way, for one second in three, while ten feeds
stall for 16 s. The feeds come back 0.4 s apart. With --control they do not jump.
"""

from pathlib import Path

import harness
import numpy as np
from harness import Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    def lines(row: int) -> list[Line]:
        return [Line(row, stalls=[(30, 46 + 0.4 * row)])]

    sky = Sky(harness.ring(10, lines), 54)
    for flight in sky.crowd(140)[20:]:
        flight.heard &= sky.rng.random(flight.heard.shape) < 0.85
        for since in sky.rng.uniform(31, 34) + np.array([0, 3, 6, 9]):
            bearing = sky.rng.uniform(0, 2 * np.pi)
            error_km = (0 if control else 600) * np.array([np.sin(bearing), np.cos(bearing)])
            flight.claim[flight.during(since, since + 1)] += error_km
    record = harness.record(sky, folder)
    print(record.summary())
    return record.broken("V2")


if __name__ == "__main__":
    harness.main(trial)
