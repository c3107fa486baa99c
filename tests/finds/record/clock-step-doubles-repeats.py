"""V8: when a counter steps back by under half a second, repeated positions get a second verdict.

Ten aircraft are frozen by a spoof. Three receivers' counters each step back once, 15 s apart, and
no node fails. With --control no counter steps.
"""

from pathlib import Path

import harness
from harness import Line, Sky

STEPS_S = (-0.33, -0.42, -0.45)


def trial(folder: Path, control: bool) -> list[str]:
    receivers = harness.ring(14, lambda row: [Line(row)], flush_s=0.25, delay_s=0.05)
    for row, step_s in enumerate(STEPS_S):
        receivers[row].jumps = [] if control else [(45 + 15 * row, step_s)]
    sky = Sky(receivers, 90)
    flights = sky.crowd(60)
    for flight in flights:
        flight.heard &= sky.rng.random(flight.heard.shape) < 0.55
    for flight in flights[:10]:
        flight.freeze(40)
    record = harness.record(sky, folder)
    print(record.summary())
    print(record.one("select sum(greatest(given - sendings, 0)) from owed"), "verdicts too many")
    return record.broken("V1 ", "V8")


if __name__ == "__main__":
    harness.main(trial)
