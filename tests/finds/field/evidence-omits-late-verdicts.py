"""A spoof that is known from late verdicts opens an incident whose evidence is all `clean`.

For 10 s an aircraft is 500 km out, and only the receivers of one ingest node hear it. That node is
paused for 15 s meanwhile. The control does not pause it.
"""

import json
import threading
import time
from pathlib import Path

import psutil
from harness import Cluster, SetupFailed, Sky, main, moved, play, say


def test(folder: Path, control: bool) -> list[str]:
    sky = Sky(receivers=24, flights=14)
    cluster, flight = Cluster(folder, sky), sky.flights[0]
    few = {receiver.id for receiver in sky.receivers[:: len(cluster.status["feed"])]}
    flight.claim = lambda t: moved(flight.true(t), 500e3 * (30 <= t < 40), 0)
    name = f"{flight.address:06x}"
    copies = [
        copy
        for copy in sky.copies(70)
        if copy.frame[1:4].hex() != name or copy.receiver.id in few or not 30 <= copy.sent_s < 41
    ]
    token = cluster.token()
    alerts = cluster.follow("/v1/alerts", token, Last_Event_ID="0")
    events = cluster.follow("/v1/verdicts", token)
    ingest = next(node for node in cluster.status["nodes"] if node["role"] == "ingest")
    if not control:
        threading.Timer(29, psutil.Process(ingest["pid"]).suspend).start()
        threading.Timer(44, psutil.Process(ingest["pid"]).resume).start()
    links, start = cluster.connect(sky), time.time()
    for copy in copies:
        try:
            play([copy], {copy.receiver.id: links[copy.receiver.id]}, start)
        except OSError:  # the node sends its feeders away once it runs again
            continue
    if not (own := [alert for _, _, alert in alerts if alert["aircraft"] == name]):
        raise SetupFailed("the jump opened no incident")
    evidence = {"complete": False}
    while not evidence["complete"] and time.time() < start + 200:
        time.sleep(3)
        evidence = json.load(cluster.open(f"/v1/incidents/{own[0]['incident']}/evidence", token))
    sent = (v for _, kind, data in events if kind in ("verdicts", "late") for v in data)
    suspect = {int(v["time"]) for v in sent if v["aircraft"] == name and v["verdict"] == "suspect"}
    samples = {sample["time"]: sample["verdict"] for sample in evidence["samples"]}
    said = (
        f"{len(suspect - samples.keys())} of the {len(suspect)} seconds with a suspect verdict "
        f"have no sample; {[*samples.values()].count('suspect')} of {len(samples)} samples are "
        f"suspect, with complete={evidence['complete']} and partial={evidence['partial']}"
    )
    say(said)
    return [said] * bool(suspect - samples.keys())


main(test)
