"""B5, R6: after an ingest node restarts, `export` lacks some receptions of bytes that came back.

Thirty aircraft hover. Twelve receivers with no counter and steady levels hear them, each on two
connections. The restart replaces both, one at a time. With --control nothing fails.
"""

from pathlib import Path

import harness
from harness import Fault, Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    receivers = harness.ring(
        12, lambda row: [Line(row), Line(row + 1)], clocked=False, flush_s=0.25, steady_dbfs=-20
    )
    sky = Sky(receivers, 65, 4)
    sky.crowd(15)
    for _ in range(30):
        flight = sky.fly(sky.rng.uniform(-50, 50, 2), 0.0, alt_m=1500.0, chance=0.5)
        flight.claim = flight.true = flight.true + sky.rng.normal(0, 0.006, flight.true.shape)
    faults = [] if control else [Fault("kill", "ingest-1", 25, 4)]
    record = harness.record(sky, folder, faults, quiet_s=3)
    short = record.one(
        """select count(*) from (
          select receiver, frame, signal from copies join messages using (message)
          except all select receiver, frame, signal from exported)"""
    )
    return [f"R6 {short} receptions are not in the export"] if short else []


if __name__ == "__main__":
    harness.main(trial)
