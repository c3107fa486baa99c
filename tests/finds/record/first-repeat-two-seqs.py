"""An aircraft's first repeat takes two `seq`s if its copies come out of order, within 2 s.

Each of 40 aircraft sends one position twice, a second apart. A prompt receiver hears only the second.
One whose clock has lately jumped hears both, and is held up for 1.6 s. A slow one hears only the
first. Control: nothing is held up.
"""

from pathlib import Path

import harness
import numpy as np
from harness import Line, Receiver, Sky

PROMPT, HELD, SLOW = 0, 6, 7


def trial(folder: Path, control: bool) -> list[str]:
    stalls: list[tuple[float, float]] = []
    receivers = [
        *harness.ring(6, lambda row: [Line(row)]),
        Receiver(-20, 30, [Line(0, stalls=stalls)], jumps=[(at, 50) for at in range(37, 80, 8)]),
        Receiver(30, -20, [Line(1)], delay_s=1.85),
    ]
    sky = Sky(receivers, seconds=85)
    for index, flight in enumerate(sky.crowd(40)):
        first = np.searchsorted(flight.times, 40 + index // 4 * 4)
        flight.claim[first + 2] = flight.claim[first]
        flight.heard[first] = np.isin(flight.hearers, [HELD, SLOW])
        flight.heard[first + 2] = np.isin(flight.hearers, [PROMPT, HELD])
    if not control:
        stalls += [(at, at + 1.6) for at in range(40, 80, 4)]
    return harness.record(sky, folder).broken("V1 ", "V8")


harness.main(trial)
