"""An incident's `largest_offset_km` is too small until it closes, and closing changes it.

One aircraft is dragged off for 25 s. In the control it jumps, and keeps that offset.
"""

import json
import threading
import time
from pathlib import Path

import harness as h


def test(folder: Path, control: bool) -> list[str]:
    sky = h.Sky()
    flight = sky.flights[0]

    def out_m(t: float) -> float:
        return (8000 if control else 320 * (t - 25)) if 25 <= t < 50 else 0

    flight.claim = lambda t: h.moved(flight.true(t), out_m(t), 0)
    cluster = h.Cluster(folder, sky)
    token, largest_km = cluster.token(), {}
    arguments = sky.copies(95), cluster.connect(sky), time.time()
    (playing := threading.Thread(target=h.play, args=arguments, daemon=True)).start()
    while playing.is_alive():
        time.sleep(1)
        for incident in json.load(cluster.open("/v1/incidents", token))["incidents"]:
            if incident["aircraft"] == f"{flight.address:06x}":
                largest_km[incident["state"] == "closed"] = incident["largest_offset_km"]
    if len(largest_km) < 2:
        raise h.SetupFailed("no incident opened and closed")
    before, after = largest_km[False], largest_km[True]
    words = f"{before} km half a minute after the spoof ended, and {after} km once closed"
    h.say(words)
    return [words] if abs(after - before) > 1 else []


h.main(test)
