"""A5: a spoof that comes and goes while two machines are down is never alerted.

They are down for 95 s. The third machine's ingest node holds every reception, and records it later.
With --control only their storage nodes are down, for as long.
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
        flight.claim[flight.during(100, 130), 1] += offset_km
    outage = Fault("kill", "storage-0+storage-2" if control else "m1+m3", 40, 95)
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
