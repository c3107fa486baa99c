"""A machine is cut off, and a TCP proxy on the way still accepts its connections.

It must send its feeders away (R10). --control cuts nothing, and expects them to stay.
"""

import csv
import select
import socket
import time

import harness as h
from partition import Fleet

FRAME = b"\x1a3" + bytes(6) + b"\x50" + bytes.fromhex("8d40621d58c382d690c8ac2863a7")


def is_sent_away(link: socket.socket, seconds: float) -> bool:
    """It keeps sending, since a node with nothing to record is never behind."""
    for _ in range(int(2 * seconds)):
        link.sendall(FRAME)
        if select.select([link], [], [], 0.5)[0]:
            return True
    return False


def check() -> list[str]:
    with Fleet.serve([h.box("atc")]) as fleet:
        with (fleet.root / "receivers.csv").open() as file:
            secret = next(csv.DictReader(file))["uuid"]
        host, _, port = fleet.feeds[0].rpartition(":")
        with socket.create_connection((host, int(port))) as link:
            link.sendall(b"\x1a\xe4" + secret.encode())
            h.require(not is_sent_away(link, 3), "it was sent away with no fault")
            if not h.CONTROL:
                fleet.cut_off("ingest-0")
            began = time.monotonic()
            sent_away = is_sent_away(link, 30)
        print(f"sent away: {sent_away}, after {time.monotonic() - began:.1f} s")
        return [] if sent_away != h.CONTROL else ["the cut-off node kept its feeder for 30 s"]


h.main(check)
