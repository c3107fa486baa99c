"""R4, V8, V10: a receiver with no counter has two connections, and one is a second slower.

Nothing fails. Four of 14 receivers are like that, and each receiver hears half of the messages.
Ten aircraft freeze, and ten have one fix a second. With --control the connections are equally fast.
"""

from pathlib import Path

import harness
import numpy as np
from harness import Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(14, lambda row: [Line(row), Line(row + 1)], flush_s=0.25), 80)
    for receiver in sky.receivers[::4]:
        receiver.clocked, receiver.lines[1].slower_s = False, 0.0 if control else 1.0
    flights = sky.crowd(40)
    for flight in flights:
        flight.heard &= sky.rng.random(flight.heard.shape) < 0.5
    for flight in flights[:10]:
        flight.freeze(35)
    for flight in flights[10:20]:
        fix = np.searchsorted(flight.times, np.floor(flight.times))
        flight.claim, flight.true = flight.true[fix], flight.true[fix]
    record = harness.record(sky, folder)
    print(record.summary())
    return record.broken("R4", "V1 too", "V8")


if __name__ == "__main__":
    harness.main(trial)
