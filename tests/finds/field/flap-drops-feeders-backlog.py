"""A node sends its feeders away between two cuts of its link, and their backlog is lost.

A feeder's kernel gives up early on a connection that it has closed. The control cuts only once.
Needs root, for network namespaces.
"""

import ctypes
import json
import select
import socket
import subprocess
import threading
import time
from pathlib import Path

import harness as h
import pyarrow.parquet as pq

MACHINES = (1, 2, 3)
_CLONE_NEWNET = 0x40000000


def ip(words: str, inside: int | None = None) -> None:
    enter = ["nsenter", "-n", "-t", str(inside)] if inside else []
    subprocess.run([*enter, "ip", *words.split()], check=True)


def new_machine(folder: Path, n: int) -> int:
    pid = h.spawn(folder / "spaces.log", "unshare", "-n", "sleep", "900").pid
    time.sleep(0.5)
    ip(f"link add m{n} up type veth peer name eth0 netns {pid}")
    ip(f"address add 10.0.{n}.1/24 dev m{n}")
    for words in (f"address add 10.0.{n}.2/24 dev eth0", "link set lo up", "link set eth0 up"):
        ip(words, pid)
    ip(f"route add default via 10.0.{n}.1", pid)
    return pid


def unplug(space: int, seconds: float) -> None:
    """Nothing reaches the first machine or leaves it, and no sender is told."""
    ends = {"10.0.1.2 dev m1": None, "10.0.1.1 dev eth0": space}
    for end, inside in ends.items():
        ip(f"neighbour replace {end} lladdr 02:00:00:00:00:01 nud permanent", inside)
    time.sleep(seconds)
    for end, inside in ends.items():
        ip(f"neighbour del {end}", inside)


def dial(address: str, receiver: h.Receiver) -> socket.socket:
    host, port = address.rsplit(":", 1)
    link = socket.create_connection((host, int(port)))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.sendall(b"\x1a\xe4" + receiver.uuid.encode())
    return link


def test(folder: Path, control: bool) -> list[str]:
    if ctypes.CDLL(None).unshare(_CLONE_NEWNET):
        raise h.SetupFailed("network namespaces need root")
    ip("link set lo up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    sky, spaces = h.Sky(receivers=6, flights=6), {n: new_machine(folder, n) for n in MACHINES}
    h.run(
        *("init", *(f"m{n}=10.0.{n}.2" for n in MACHINES), "--out", folder / "fleet"),
        *("--receivers", sky.write_receivers(folder / "receivers.csv")),
        *("--operators", h.write_regions(folder / "op.geojson", {"op": h.box(0, 40, 20, 56)})),
    )
    serve = (*h.SKYWATCH, "serve", "--dir")
    for n, pid in spaces.items():
        h.spawn(folder / f"m{n}.log", "nsenter", "-n", "-t", pid, *serve, folder / f"fleet/m{n}")
    at = "--dir", folder / "fleet/m3"
    if not h.until(lambda: h.run("status", *at, check=False).returncode == 0, 300, 2):
        raise h.SetupFailed("the cluster is not ready")
    first, second = json.loads(h.run("status", "--json", *at).stdout)["feed"]
    copies, links = (
        sky.copies(50 if control else 125),
        {each.id: dial(first, each) for each in sky.receivers},
    )

    def harm() -> None:
        for wait_s, cut_s in [(8, 18), (3, 41)][: 1 if control else 2]:
            time.sleep(wait_s)
            unplug(spaces[1], cut_s)

    start = time.time()
    threading.Thread(target=harm, daemon=True).start()
    for copy in copies:
        time.sleep(max(start + copy.seen_s - time.time(), 0))
        if select.select([link := links[copy.receiver.id]], [], [], 0)[0]:
            link.close()
            link = links[copy.receiver.id] = dial(second, copy.receiver)
        link.sendall(h.beast(copy.frame, copy.clock, copy.level))
    time.sleep(5)
    h.run("export", "receptions", "--out", folder / "out.parquet", *at)
    lost = len(copies) - pq.read_table(folder / "out.parquet").num_rows
    return [f"{lost} of {len(copies)} receptions were lost"] if lost else []


h.main(test)
