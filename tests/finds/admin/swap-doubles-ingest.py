"""R6, T4: after a machine has been exchanged, one machine's death must still cost nothing.

A cluster for 2,900 receivers has one ingest node on each of three machines. m4 is added and m1
removed. Every receiver then feeds two of the addresses that `status` lists, which volunteers.md
says are on different machines, and one machine is killed. The control exchanges no machine.
"""

import json
import ssl
import time
import urllib.request
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world, fleet = h.World(folder, 60, "receivers=24", "aircraft=40"), folder / "fleet"
    header = world.receivers.read_text().splitlines()[0].replace('"', "").split(",")
    with world.receivers.open("a") as file:
        for n in range(2876):
            row = {"id": f"idle{n}", "uuid": uuid.uuid4(), "lat": n / 100, "lon": 0, "alt_m": 0}
            file.write(",".join(str(row[name]) for name in header) + "\n")
    h.skywatch("init", *map(h.machine, (1, 2, 3)), "--shards", 1, "--out", fleet, *world.files)
    machines = {name: h.Folder(fleet / name).serve() for name in ("m1", "m2", "m3")}
    admin = machines["m2"]
    admin.ready()
    if not h.CONTROL:
        admin.run("machines", "add", h.machine(4), "--out", fleet / "m4")
        machines["m4"] = h.Folder(fleet / "m4").serve()
        admin.ready()
        admin.run("machines", "remove", "m1")
    status, token = admin.ready(), admin.run("token", "op1").stdout.strip()
    h.say(f"status passes, with alarms {status['alarms']} and feeds {status['feed']}")
    ingests = Counter(node["machine"] for node in status["nodes"] if node["role"] == "ingest")
    victim = machines[ingests.most_common(1)[0][0]]
    host = json.loads((victim.path / "cluster.json").read_text())["listen"]
    pairs = list(combinations(status["feed"], 2))
    feeds = [[pair[side] for pair in pairs] for side in (0, 1)]
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda side: world.play(side, 8), feeds))
        assert victim.process
        victim.process.kill()
        time.sleep(2)
        heard = threads.submit(statuses, status["api"], host, token, admin.path / "tls/ca.pem")
        alive = [address for address in status["feed"] if not address.startswith(f"{host}:")]
        world.play(alive, 25)
    delayed = [each["delayed"] for each in heard.result()]
    cut_off = [pair for pair in pairs if not set(pair) & set(alive)]
    h.say(f"{sum(delayed)} of {len(delayed)} statuses are delayed; pairs cut off: {cut_off}")
    if all(delayed) or cut_off:
        return f"one machine died, and with it {len(status['feed']) - len(alive)} ingest nodes"
    return None


def statuses(gateways: list[str], dead: str, token: str, ca: Path) -> list[h.Row]:
    """From 12 to 22 s after the death."""
    time.sleep(10)
    url = next(each for each in gateways if f"//{dead}:" not in each)
    request = urllib.request.Request(
        f"{url}/v1/verdicts", None, {"Authorization": f"Bearer {token}"}
    )
    found, end = [], time.monotonic() + 10
    with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=ca)) as stream:
        while time.monotonic() < end:
            if (line := stream.readline()).startswith(b"data: {"):
                found.append(json.loads(line.removeprefix(b"data: ")))
    return found


h.main(scenario)
