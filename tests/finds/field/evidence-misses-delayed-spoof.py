"""An incident that opens after a stall has evidence without any of its spoof, and `complete`.

An aircraft is 20 km out for 10 s, while the scorers are paused for 55 s. The control pauses none.
"""

import json
import threading
import time
from pathlib import Path

import psutil
from harness import Cluster, SetupFailed, Sky, main, moved, play, say


def test(folder: Path, control: bool) -> list[str]:
    sky = Sky(receivers=16, flights=16)
    flight = sky.flights[0]
    flight.claim = lambda t: moved(flight.true(t), 20e3 * (30 <= t < 40), 0)
    copies, cluster = sky.copies(95), Cluster(folder, sky)
    token = cluster.token()
    alerts = cluster.follow("/v1/alerts", token, Last_Event_ID="0")
    nodes = [] if control else cluster.status["nodes"]
    scorers = [psutil.Process(node["pid"]) for node in nodes if node["role"] == "scorer"]
    for scorer in scorers:
        threading.Timer(25, scorer.suspend).start()
        threading.Timer(80, scorer.resume).start()
    play(copies, cluster.connect(sky), start := time.time())
    own = [alert for _, _, alert in alerts if alert["aircraft"] == f"{flight.address:06x}"]
    if not own:
        raise SetupFailed("the jump opened no incident")
    evidence = {"complete": False}
    while not evidence["complete"] and time.time() < start + 200:
        time.sleep(3)
        evidence = json.load(cluster.open(f"/v1/incidents/{own[0]['incident']}/evidence", token))
    samples = evidence["samples"]
    suspect = sum(sample["verdict"] == "suspect" for sample in samples)
    said = (
        f"the spoof began at {own[0]['spoofed_from'] - start:.0f} s; {suspect} of {len(samples)} "
        f"samples are suspect; they begin at {samples[0]['time'] - start:.0f} s, with "
        f"complete={evidence['complete']} and partial={evidence.get('partial')}"
    )
    say(said)
    return [said] * (suspect < 5)


main(test)
