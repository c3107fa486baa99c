"""After two area events merge, the counts of both are wrong.

Two groups are sent to two places. One aircraft of the smaller is cleared, and then the rest are
sent to the larger's place. In the control they stay where they were sent.
"""

import json
import time
from pathlib import Path

import harness as h


def send(flight: h.Flight, plan: list[tuple[float, h.Place | None]]) -> None:
    """From each time on it circles that place, or tells the truth."""

    def claim(t: float) -> h.Place:
        spot = next((spot for at_s, spot in reversed(plan) if t >= at_s), None)
        return h.moved(spot, 100 * t, 0) if spot else flight.true(t)

    flight.claim = claim


def test(folder: Path, control: bool) -> list[str]:
    sky = h.Sky()
    east, west = h.moved(sky.centre, 350e3, 0, 3000), h.moved(sky.centre, -350e3, 0, 3000)
    for number, flight in enumerate(sky.flights[:5]):
        send(flight, [(15 + 3 * number, east)])
    send(sky.flights[5], [(36, west), (46, None)])
    for number, flight in enumerate(sky.flights[6:8]):
        send(flight, [(39 + 3 * number, west), (90, west if control else east)])
    cluster = h.Cluster(folder, sky)
    token = cluster.token()
    h.play(sky.copies(112), cluster.connect(sky), time.time())
    events = json.load(cluster.open("/v1/area-events?since=0", token))["area_events"]
    if len(events) < 2 or not (control or any(event["merged_into"] for event in events)):
        raise h.SetupFailed(f"the two events did not form and merge: {events}")
    pages = [json.load(cluster.open(f"/v1/area-events/{e['area_event']}", token)) for e in events]
    return [
        f"{page['area_event']} lists {len(page['incidents'])} incidents, and counts "
        f"{page['incident_count']} incidents of {page['aircraft_count']} aircraft in all regions"
        for page in pages
        if not len(page["incidents"]) == page["incident_count"] == page["aircraft_count"]
    ]


h.main(test)
