"""V1, V12: feeds that were behind, and have caught up, get no verdicts for a looping claim.

Four of 14 feeds, all with counters, are 20 s behind for a while, and have caught up at 80 s.
From 90 s they alone hear five new aircraft, which are spoofed onto a circle of 10 s.
With --control no feed falls behind.
"""

from pathlib import Path
from typing import Any

import harness
import numpy as np
from harness import Line, Sky

SLOW, LAP = (1, 3, 5, 7), 20  # rows, and messages


class QueuedSky(Sky):
    def _stream(self, row: int, *arguments: Any) -> Any:
        stream, table = super()._stream(row, *arguments)
        if row in SLOW:
            lag_s = np.where((stream.due > 20) & (stream.due < 60), 20, 0)
            stream.due = np.maximum.accumulate(stream.due + lag_s)
        return stream, table


def trial(folder: Path, control: bool) -> list[str]:
    receivers = harness.ring(14, lambda row: [Line(row)], flush_s=0.25)
    sky = (Sky if control else QueuedSky)(receivers, 150)
    for flight in sky.crowd(40):
        flight.heard &= sky.rng.random(flight.heard.shape) < 0.6
    for index in range(5):
        flight = sky.fly((5 * index - 10, 5))
        flight.heard_only_by(SLOW, 90)
        flight.heard_only_by([], 0, 90)
        flight.heard &= sky.rng.random(flight.heard.shape) < 0.8
        spoofed = np.flatnonzero(flight.during(100, 1e9))
        angle = 2 * np.pi * (spoofed % LAP) / LAP
        circle = 0.5 * np.stack([np.sin(angle), np.cos(angle)], 1)
        flight.claim[spoofed] = flight.true[spoofed[0]] + 30.0 + circle
    record = harness.record(sky, folder)
    print(record.summary())
    print(record.one("select sum(greatest(shown - given, 0)) from owed"), "verdicts short")
    return record.broken("V1 too few", "V12 lost too soon")


if __name__ == "__main__":
    harness.main(trial)
