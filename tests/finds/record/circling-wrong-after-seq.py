"""V7: an honest aircraft circles, and its late verdicts are placed on the lap before.

Twenty aircraft fly circles of 63 s. Each of 14 receivers with no counter hears a tenth of their
messages, and half of those feed a node that is paused for 20 s. With --control they fly straight.
"""

from pathlib import Path

import harness
from harness import Fault, Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(14, lambda row: [Line(row)], flush_s=0.25, clocked=False), 120)
    sky.crowd(20)
    for _ in range(20):
        start_km, heading = sky.rng.uniform(-50, 50, 2), sky.rng.uniform(0, 6.28)
        sky.fly(start_km, 50.0, heading, 2500.0, 0.0 if control else 0.1, chance=0.1)
    record = harness.record(sky, folder, [Fault("pause", "ingest-0", 85, 20)])
    print(record.summary())
    return record.broken("V7")


if __name__ == "__main__":
    harness.main(trial)
