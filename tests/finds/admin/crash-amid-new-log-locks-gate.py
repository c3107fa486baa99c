"""S1, O5, O14: after a crash of all machines the cluster starts again by itself, also in a reshard.

`reshard` makes new logs. Everything is killed at a moment when one of their lanes has its first
Raft entry on only one server, and `up` is started again. The control kills a few seconds later.
"""

import os
import signal
import time
from collections import Counter
from pathlib import Path

import harness as h

TRIES = 4


def holders(cluster: h.Folder, skipped: set[str]) -> Counter[str]:
    """How many servers have an entry of each Raft group."""
    groups = cluster.path.glob("data/storage-*/jetstream/*/_js_/S-*")
    firsts = ((each.name, each / "msgs/1.blk") for each in groups if each.name not in skipped)
    return Counter(name for name, file in firsts if file.exists() and file.stat().st_size)


def scenario(folder: Path) -> str | None:
    world = h.World(folder, 5)
    cluster = h.Folder(folder / "cluster").up(world)
    for _ in range(TRIES):
        pids = [node["pid"] for node in cluster.ready()["nodes"] if node["role"] == "storage"]
        old = {each.name for each in cluster.path.glob("data/*/jetstream/*/_js_/S-*")}
        cluster.run("reshard", 3)
        caught = h.wait_for(lambda old=old: 1 in holders(cluster, old).values(), 20, every=0)
        time.sleep(5 if h.CONTROL else 0)
        assert cluster.process
        for pid in (*pids, cluster.process.pid):
            os.kill(pid, signal.SIGKILL)
        cluster.process.wait()
        h.say(
            f"caught {caught}; servers that hold each new lane {[*holders(cluster, old).values()]}"
        )
        cluster.up(world)
        if not h.wait_for(lambda: cluster.status()["ready"], 75, every=2):
            lines = [log.read_text().splitlines()[-1] for log in cluster.path.glob("logs/storage*")]
            if waits := [line for line in lines if "to catch up first" in line]:
                return (
                    f"expected a start; {waits[0]}, and status says {cluster.status()['problems']}"
                )
    return None


h.main(scenario)
