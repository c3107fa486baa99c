"""V4, T6: an ingest node with no feeders must not end the other's order after an outage of storage.

Every feeder of an `up` is on one of its two ingest nodes, as after the other has restarted. Two
storage servers are paused for 130 s. The control spreads the feeders over both nodes.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness as h

OUTAGE_S = 130


def scenario(folder: Path) -> str | None:
    world = h.World(folder, 180, "receivers=24", "aircraft=30")
    cluster = h.Folder(folder / "up").up(world)
    status = cluster.ready()
    feeds = status["feed"] if h.CONTROL else status["feed"][:1]
    paused = [node["pid"] for node in status["nodes"] if node["role"] == "storage"][1:]
    with ThreadPoolExecutor() as threads:
        playing = threads.submit(world.play, feeds, OUTAGE_S + 35)
        time.sleep(10)
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(OUTAGE_S)
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        playing.result()
    cluster.ready()
    verdicts = [each for each in cluster.export("verdicts") if not each["revision"]]
    late = sum(each["seq"] is None for each in verdicts)
    h.say(f"{late:,} of {len(verdicts):,} verdicts are late")
    return f"{late:,} messages got no seq" if late > len(verdicts) / 50 else None


h.main(scenario)
