"""An attack that comes and goes while the scorers are stalled is never posted as an area event.

Its alerts are. Both scorers are paused for 55 s. Control: they are not.
"""

import json
from pathlib import Path

import harness
import operators
from harness import Fault, Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(12, lambda row: [Line(row)]), seconds=100)
    for flight in sky.crowd(30)[:6]:
        flight.claim[flight.during(37, 49)] += (90.0, 120.0)
    faults = [] if control else [Fault("pause", "scorer-0a+scorer-0b", 35, 55)]
    harness.record(sky, folder, faults, beside=operators.at_work)
    notes = json.loads((folder / "operators.json").read_text())
    posts = [each for each in notes if each["operator"] == "all" and each["kind"] == "post"]
    closed = [each["data"] for each in posts if each["type"] == "incident.closed"]
    if not (named := {each["area_event"] for each in closed} - {None}):
        raise harness.SetupError("no area event was named by an incident that closed")
    told = {each["data"]["area_event"] for each in posts if each["type"] == "area_event.opened"}
    print(f"{len({each['incident'] for each in closed})} incidents name {named}; posted: {told}")
    return [f"{name} was never posted" for name in named - told]


harness.main(trial)
