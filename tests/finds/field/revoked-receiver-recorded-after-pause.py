"""An ingest node that was paused takes what revoked receivers sent after `revoke` had returned.

The control does not pause the node.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

import harness as h
import pyarrow.parquet as pq


def test(folder: Path, control: bool) -> list[str]:
    sky = h.Sky(receivers=8, flights=10)
    cluster = h.Cluster(folder, sky)
    cluster.status["feed"] = cluster.status["feed"][:1]
    links = cluster.connect(sky)
    events = cluster.follow("/v1/verdicts", cluster.token())
    (pid,) = (node["pid"] for node in cluster.status["nodes"] if node["name"] == "ingest-0")
    time.sleep(2)
    os.kill(pid, signal.SIGCONT if control else signal.SIGSTOP)
    try:
        cluster.run("receivers", "revoke", *links)
        time.sleep(2)
        with contextlib.suppress(OSError):
            h.play(sky.copies(10), links, time.time())
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(10)
    cluster.run("export", "receptions", "--out", folder / "out.parquet")
    recorded = pq.read_metadata(folder / "out.parquet").num_rows
    sent = [v["verdict"] for _, kind, data in events if kind in ("verdicts", "late") for v in data]
    told = f"{len(sent)} verdicts of them were sent, {sent.count('clean')} of those clean"
    return [f"{recorded} receptions from after the revocation; {told}"] if recorded else []


h.main(test)
