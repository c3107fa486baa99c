"""A spoof in a backlog opens no incident, if the aircraft had another up to a minute later.

Only a paused ingest node hears the first episode. Control: there is no second one.
"""

from pathlib import Path

import harness
from harness import Fault, Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(16, lambda row: [Line(row)]), seconds=140, other_frames_per_s=5)
    victims = sky.crowd(24)[:4]
    for index, flight in enumerate(victims):
        flight.heard_only_by(range(0, 16, 2), 38, 50)
        flight.claim[flight.during(40, 48)] += (150.0 + 40 * index, 200.0)
        if not control:
            flight.claim[flight.during(85, 88)] += (-120.0, 30.0 * index)
    record = harness.record(sky, folder, [Fault("pause", "ingest-0", 35, 95)])
    rows = record.rows("""
        select aircraft, count(*) filter (verdict = 'suspect') as suspect, count(incident) as named
        from firsts where sent < 50 and error_km > 0 group by 1 order by 1""")
    print(*rows, *record.rows('select aircraft, state, round("at") as told from alerts'), sep="\n")
    if not any(row["suspect"] for row in rows):
        raise harness.SetupError("no late verdict was suspect")
    return [
        f"{row['aircraft']}: {row['suspect']} suspect verdicts from 40 to 48 s, and no incident"
        for row in rows
        if row["suspect"] and not row["named"]
    ]


harness.main(trial)
