"""D3, A5: an honest aircraft has one bad fix, for a second and 600 km out, while ingest is paused.

Of 30 aircraft, 3 do so, seconds apart. With --control nothing is paused.
"""

from pathlib import Path

import harness
import numpy as np
from harness import Fault, Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(10, lambda row: [Line(row)]), 62)
    for index, flight in enumerate(sky.crowd(30)[:3]):
        since, bearing = 42 + 4 * index, sky.rng.uniform(0, 2 * np.pi)
        error_km = 600 * np.array([np.sin(bearing), np.cos(bearing)])
        flight.claim[flight.during(since, since + 1)] += error_km
    faults = [Fault("pause", "ingest-0", 40, 16), Fault("pause", "ingest-1", 40, 18)]
    record = harness.record(sky, folder, [] if control else faults)
    print(record.summary())
    count = record.one("select count(distinct aircraft) from alerts")
    return [f"D3 {count} of 3 aircraft with one bad fix have an incident"] if count else []


if __name__ == "__main__":
    harness.main(trial)
