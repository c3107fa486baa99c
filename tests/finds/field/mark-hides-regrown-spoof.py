"""A mark outlives a new and far larger spoof, if the incident was once that large, or went unheard.

Two aircraft are dismissed at 50 s. The first is then 3 km out, after 6 s at 150 km, and jumps to
150 km at 60 s. The second is 25 km out, is silent for 30 s, and comes back 200 km out the other
way. In the control the first is never 150 km out before, and the second is honest for 20 s.
"""

import json
import threading
import time
import urllib.request
from pathlib import Path

from harness import Cluster, Json, Place, SetupFailed, Sky, main, moved, play, say


def test(folder: Path, control: bool) -> list[str]:
    sky = Sky(receivers=20, flights=20)
    regrown, returned = sky.flights[:2]

    def regrowing(t: float) -> Place:
        far = t >= 60 or (20 <= t < 26 and not control)
        return moved(regrown.true(t), 0, 150e3 if far else 3e3 * (t >= 20))

    def returning(t: float) -> Place | None:
        if 52 <= t < 82:
            return returned.true(t) if control and t >= 62 else None
        return moved(returned.true(t), -200e3 if t >= 82 else 25e3 * (t >= 32), 0)

    regrown.claim, returned.claim = regrowing, returning
    copies, cluster = sky.copies(100), Cluster(folder, sky)
    token, names = cluster.token(), [f"{each.address:06x}" for each in (regrown, returned)]
    events = cluster.follow("/v1/verdicts", token)
    alerts = cluster.follow("/v1/alerts", token, Last_Event_ID="0")

    def incidents() -> dict[str, Json]:
        listed = json.load(cluster.open("/v1/incidents", token))["incidents"]
        return {each["aircraft"]: each for each in listed if each["state"] != "closed"}

    def out_km(name: str) -> float:
        verdicts = (v for _, kind, data in [*events] if kind == "verdicts" for v in data)
        last = [v for v in verdicts if v["aircraft"] == name][-1]
        if last["verdict"] != "suspect" or last["lat"] is None:
            raise SetupFailed(f"{name} is not a decoded suspect: {last}")
        true = sky.flights[names.index(name)].true(last["time"] - start)
        return abs(complex(111.2 * (last["lat"] - true[0]), 74.6 * (last["lon"] - true[1])))

    links, start = cluster.connect(sky), time.time()
    feeder = threading.Thread(target=play, args=(copies, links, start), daemon=True)
    feeder.start()
    time.sleep(50)
    before = {name: out_km(name) for name in names}
    body = {"incidents": [incidents()[name]["incident"] for name in names], "mark": "dismissed"}
    url, headers = cluster.status["api"][0] + "/v1/marks", {"Authorization": f"Bearer {token}"}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.open(urllib.request.Request(url, json.dumps(body).encode(), headers)).close()
    feeder.join()
    for _, _, a in alerts:
        say(f"{a['issued'] - start:.0f} s: {a['aircraft']} {a['state']}, {a['offset_km']} km")
    broken = []
    for name in names:
        mark = incidents()[name]["mark"]
        said = f"{name}, dismissed at {before[name]:.0f} km, is {out_km(name):.0f} km out: {mark}"
        say(said)
        broken += [said] * bool(mark)
    return broken


main(test)
