"""A stall of 40 s ends an area event whose aircraft are suspect throughout, and splits it in two.

Both scorers are paused. Control: they are not.
"""

import json
from pathlib import Path

import harness
import operators
from harness import Fault, Line, Sky

BEGINS_S, SECONDS = 35.0, 160.0


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(12, lambda row: [Line(row)]), SECONDS)
    for flight in sky.crowd(30)[:6]:
        flight.claim[flight.during(BEGINS_S, SECONDS)] += (90.0, 120.0)
    faults = [] if control else [Fault("pause", "scorer-0a+scorer-0b", BEGINS_S + 57, 40)]
    record = harness.record(sky, folder, faults, beside=operators.at_work)
    notes = json.loads((folder / "operators.json").read_text())
    posts = {
        (each["data"]["area_event"], each["type"]): round(each["at"] - record.facts["start"])
        for each in notes
        if each["operator"] == "all" and each.get("type", "").startswith("area_event")
    }
    verdicts = (
        f"select verdict, count(*) from numbered where error_km > 0 and sent > {BEGINS_S + 5}"
    )
    print("posted:", posts, "verdicts of the spoofed:", record.rows(verdicts + " group by 1"))
    if not posts:
        raise harness.SetupError("no area event formed")
    return [
        f"{name} was posted as ended at {at} s, of an attack that lasted until {SECONDS:g} s"
        for (name, kind), at in posts.items()
        if kind == "area_event.ended" and at < SECONDS
    ]


harness.main(trial)
