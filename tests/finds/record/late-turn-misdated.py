"""V2: a turning aircraft's late verdicts have a `time` that is seconds out.

One ingest node is paused for 80 s, while only its feeders hear an honest aircraft that is in a
turn of 2 degrees a second. Every receiver has a steady counter. With --control it flies straight.
"""

from pathlib import Path

import harness
from harness import Fault, Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(14, lambda row: [Line(row)]), 118)
    sky.crowd()
    flight = sky.fly(speed_m_s=120, turn_per_s=0.0 if control else 0.035)
    flight.heard_only_by(range(0, 14, 2), 29, 104)
    record = harness.record(sky, folder, [Fault("pause", "ingest-0", 28, 80)])
    print(record.summary())
    (found,) = record.rows(f"""
        select count(*) as late, count(*) filter (abs(time - sent) > 2) as misdated,
          max(abs(time - sent)) as worst_s
        from firsts where seq is null and aircraft = '{flight.name}'""")
    print(found)
    if found["late"] < 50:
        raise harness.SetupError("too few late verdicts")
    return [f"V2: `time` is over 2 s out: {found}"] if found["misdated"] else []


if __name__ == "__main__":
    harness.main(trial)
