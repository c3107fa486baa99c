"""V1: with no fault, a hovering aircraft's repeats get fewer verdicts than one receiver shows.

Forty aircraft hover, and their fixes wobble by a few metres, so bytes come back with others in
between. Each of 14 receivers with no counter hears half. With --control the fixes stand still.
"""

from pathlib import Path

import harness
from harness import Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(14, lambda row: [Line(row)], flush_s=0.25, clocked=False), 100)
    sky.crowd(20)
    for _ in range(40):
        flight = sky.fly(sky.rng.uniform(-50, 50, 2), 0.0, alt_m=1500.0, chance=0.5)
        flight.heard_only_by([], 0, 35)  # until the feeds and clocks are learned
        wobble_km = sky.rng.normal(0, 0.0 if control else 0.006, flight.true.shape)
        flight.claim = flight.true = flight.true + wobble_km
    record = harness.record(sky, folder)
    print(record.summary())
    print(record.one("select sum(greatest(shown - given, 0)) from owed"), "verdicts short")
    return record.broken("V1")


if __name__ == "__main__":
    harness.main(trial)
