"""S11, S12: `export verdicts --since T` must have every verdict that was issued from T on.

The second archiver is restarted, and later stands in for the first, which dies. T is then just
before the last tick of each of the archive's segments. The control kills no archiver.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import harness as h
import pyarrow.parquet as pq


def scenario(folder: Path) -> str | None:
    world = h.World(folder, 140, "receivers=60", "aircraft=250")
    cluster = h.Folder(folder / "cluster").up(world, "--no-restart")
    status = cluster.ready()
    first, second, third = (node for node in status["nodes"] if node["role"] == "archiver")
    archive = Path(third["data_dir"])
    if not h.CONTROL:
        os.kill(second["pid"], signal.SIGKILL)
        cluster.run("start", second["name"])
        cluster.ready()
    with ThreadPoolExecutor() as threads:
        playing = threads.submit(world.play, status["feed"], 130)
        h.require(h.wait_for(lambda: len(h.segments(archive)) > 1, 70), "no second segment")
        if not h.CONTROL:
            os.kill(first["pid"], signal.SIGKILL)
        playing.result()
    every, missing = cluster.export("verdicts"), 0
    for segment in h.segments(archive):
        if not (files := list(segment.glob("verdicts-*.parquet"))):
            continue
        last = max(max(pq.read_table(file)["issued"].to_pylist()) for file in files)
        for since in (last - 0.001, last - 0.5):
            due = {row["id"] for row in every if row["issued"] >= since}
            due -= {row["id"] for row in cluster.export("verdicts", "--since", since)}
            h.say(f"segment {segment.name}, --since {since:.3f}: {len(due)} verdicts are missing")
            missing = max(missing, len(due))
    h.require(len(h.segments(archive)) > 2, "no third segment")
    return f"an export that exited 0 left out {missing} verdicts" if missing else None


h.main(scenario)
