"""A5: a spoof that comes and goes while storage has no majority is never alerted.

Two storage nodes are down for 70 s. Feeders stay connected, and every reception is recorded.
With --control they are down for 45 s, which also covers the spoofs.
"""

from pathlib import Path

import harness
from harness import Fault, Line, Sky

OFFSETS_KM = (5.0, 10.0, 30.0, 60.0, 120.0, 200.0)


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(14, lambda row: [Line(row), Line(row + 1)]), 160)
    sky.crowd()
    spoofed = sky.crowd(len(OFFSETS_KM))
    for flight, offset_km in zip(spoofed, OFFSETS_KM, strict=True):
        flight.claim[flight.during(75, 105), 1] += offset_km
    outage = Fault("kill", "storage-0+storage-1", 65 if control else 50, 45 if control else 70)
    record = harness.record(sky, folder, [outage])
    print(record.summary())
    alerted = {row["aircraft"] for row in record.rows("select aircraft from alerts")}
    return [
        f"A5: no alert for 30 s at {offset_km:.0f} km out, heard by 14 receivers"
        for flight, offset_km in zip(spoofed, OFFSETS_KM, strict=True)
        if flight.name not in alerted
    ]


if __name__ == "__main__":
    harness.main(trial)
