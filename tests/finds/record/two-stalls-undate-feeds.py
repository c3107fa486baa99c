"""A5: after two stalls close together, feeds with no counter count as a backlog for good.

No receiver has a counter, and all feed one ingest node. It is paused for 10 s, and 0.6 s later for
3 s. Then, 46 s after that, 30 aircraft jump 212 km. With --control the second pause is left out.
"""

from pathlib import Path

import harness
import load
from harness import Fault, Line


def trial(folder: Path, control: bool) -> list[str]:
    words = "--seed 9106 --seconds 170 --receivers 40 --clockless 1 --copies 8 --jumps 0"
    sky = load.make_sky(load.parse([str(folder), *words.split()]))
    for receiver in sky.receivers:
        receiver.lines = [Line(0)]
    for flight in sky.flights[:30]:
        flight.claim[flight.during(130, 1e9)] += 150.0
    faults = [Fault("pause", "ingest-0", 70, 10), Fault("pause", "ingest-0", 80.6, 3)]
    record = harness.record(sky, folder, faults[: 1 if control else 2])
    print(record.summary())
    clean = record.one("select avg((verdict = 'clean')::int) from firsts where sent > 140")
    print(f"{clean:.0%} of the last 30 s were clean")
    return record.broken("A5")


if __name__ == "__main__":
    harness.main(trial)
