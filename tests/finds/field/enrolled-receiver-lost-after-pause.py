"""An ingest node that was paused drops what newly enrolled receivers sent after `add` had returned.

Four are behind a hub, and four feed directly. The control does not pause the node.
"""

import os
import signal
import socket
import time
from collections import Counter
from pathlib import Path

import harness as h
import pyarrow.parquet as pq


def test(folder: Path, control: bool) -> list[str]:
    sky = h.Sky(receivers=10, flights=10)
    everyone, copies = sky.receivers, sky.copies(6)
    ways = {"old": everyone[:2], "hub": everyone[2:6], "direct": everyone[6:]}
    way_of = {receiver.id: way for way, receivers in ways.items() for receiver in receivers}

    def listed(receivers: list[h.Receiver]) -> Path:
        sky.receivers = receivers
        return sky.write_receivers(folder / "listed.csv")

    def dial(uuid: str) -> socket.socket:
        host, port = cluster.status["feed"][0].rsplit(":", 1)
        link = socket.create_connection((host, int(port)))
        link.sendall(b"\x1a\xe4" + uuid.encode())
        return link

    sky.receivers = ways["old"]
    cluster = h.Cluster(folder, sky)
    hub_uuid = cluster.run("hubs", "add", "north", listed(ways["old"])).stdout.strip()
    time.sleep(1)
    hub = dial(hub_uuid)
    (pid,) = (node["pid"] for node in cluster.status["nodes"] if node["name"] == "ingest-0")
    time.sleep(2)
    os.kill(pid, signal.SIGCONT if control else signal.SIGSTOP)
    try:
        cluster.run("hubs", "add", "north", listed(ways["old"] + ways["hub"]))
        cluster.run("receivers", "add", listed(ways["direct"]))
        time.sleep(2)
        links, start = {each.id: dial(each.uuid) for each in ways["direct"]}, time.time()
        for copy in copies:
            time.sleep(max(start + copy.seen_s - time.time(), 0))
            data = h.beast(copy.frame, copy.clock, copy.level)
            if link := links.get(copy.receiver.id):
                link.sendall(data)
            else:
                source = bytes.fromhex(copy.receiver.uuid.replace("-", "")[:16])
                hub.sendall(b"\x1a\xe3" + source.replace(b"\x1a", b"\x1a\x1a") + data)
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(12)
    cluster.run("export", "receptions", "--out", folder / "out.parquet")
    got = Counter(map(way_of.get, pq.read_table(folder / "out.parquet")["receiver"].to_pylist()))
    sent = Counter(way_of[copy.receiver.id] for copy in copies)
    h.say(f"recorded {dict(got)} of {dict(sent)}")
    return [f"{way}: {lost} of {sent[way]} were lost" for way, lost in (sent - got).items()]


h.main(test)
