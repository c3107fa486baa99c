"""D1, D2: a late message that claims a place on its aircraft's own earlier path is `clean`.

One ingest node is paused for 25 s. Meanwhile an aircraft that only its feeders hear claims the
path that it flew 80 s before, 20 km back. With --control nothing is paused.
With --far it is 440 s and 110 km, which takes ten minutes.
"""

import sys
from pathlib import Path

import harness
import numpy as np
from harness import Fault, Line, Sky

BACK_S = 440 if "--far" in sys.argv else 80


def trial(folder: Path, control: bool) -> list[str]:
    since = BACK_S + 20
    sky = Sky(harness.ring(14, lambda row: [Line(row)]), since + 40)
    sky.crowd()
    flight = sky.fly((-50, -30), speed_m_s=250)
    flight.heard[: 2 * (since - 10) : 5] = False  # nobody hears one message in five
    flight.heard_only_by(range(0, 14, 2), since - 2, since + 17)
    spoofed = flight.during(since, since + 15)
    for axis in (0, 1):
        earlier = np.interp(flight.times - BACK_S, flight.times, flight.true[:, axis])
        flight.claim[spoofed, axis] = earlier[spoofed]
    faults = [] if control else [Fault("pause", "ingest-0", since - 3, 25)]
    record = harness.record(sky, folder, faults)
    print(record.summary())
    print(
        record.rows("""select verdict, seq is null as late, count(*) as messages,
            max(resolution_km) as resolution_km, max(sent - time) as misdated_s
            from firsts where error_km > 0 group by all"""),
        f"{record.one('select count(*) from alerts')} alerts",
    )
    return record.broken("D1", "D2")


if __name__ == "__main__":
    harness.main(trial)
