"""V8: when a receiver's counter steps by a third of a second, messages take a second `seq`.

No node fails. With --control no counter steps.
"""

from pathlib import Path

import harness
from harness import Line, Sky

STEPS_S = (-0.32, 0.35, -0.32, 0.35, -0.34, 0.33)


def trial(folder: Path, control: bool) -> list[str]:
    receivers = harness.ring(14, lambda row: [Line(row)], flush_s=0.25, delay_s=0.1)
    for row, step_s in enumerate(STEPS_S):
        receivers[row].flush_s, receivers[row].delay_s = 0.05, 0.01
        receivers[row].jumps = [] if control else [(40 + 8 * row, step_s)]
    for receiver in receivers[-4:]:
        receiver.clocked, receiver.flush_s, receiver.delay_s = False, 0.05, 0.01
    sky = Sky(receivers, 90)
    for flight in sky.crowd(100):
        flight.heard &= sky.rng.random(flight.heard.shape) < 0.4
    record = harness.record(sky, folder)
    print(record.summary())
    return record.broken("V1", "V8")


if __name__ == "__main__":
    harness.main(trial)
