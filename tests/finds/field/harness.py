"""What these scripts share: a small invented sky, and the checkout's own commands.

Exit 1: the bug showed. Exit 0: the promise held. Exit 2: the set-up failed.
KEEP=1 in the environment keeps the temporary folder, and SEED=N is added to every sky's seed.
"""

import argparse
import contextlib
import json
import math
import os
import random
import shutil
import signal
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

import psutil
import pyarrow as pa
import pyarrow.parquet as pq

SKYWATCH = [sys.executable, "-m", "skywatch"]
START = 1_760_011_200.0  # a noon, UTC
LIGHT_M_S = 299_792_458.0 / 1.0003
Json = dict[str, Any]
Place = tuple[float, float, float]  # degrees, degrees, metres

_began = time.monotonic()
_started: list[subprocess.Popen[bytes]] = []


class SetupFailed(Exception):
    pass


def say(text: str) -> None:
    print(f"[{time.monotonic() - _began:4.0f} s] {text}", flush=True)


def main(test: Callable[[Path, bool], list[str]]) -> NoReturn:
    """`test(folder, control)` returns how the promise was broken, if it was."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    control = parser.parse_args().control
    folder = Path(tempfile.mkdtemp(prefix="sw-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        broken = test(folder, control)
        for line in broken:
            say(f"BROKEN: {line}")
        say("the bug showed" if broken else "the promise held")
        code = int(bool(broken))
    except Exception:
        traceback.print_exc()
        code = 2
    finally:
        stop_all()
        if os.environ.get("KEEP"):
            say(f"kept {folder}")
        else:
            shutil.rmtree(folder, ignore_errors=True)
    sys.exit(code)


def run(*words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    done = subprocess.run(
        [*SKYWATCH, *map(str, words)], capture_output=True, text=True, timeout=900
    )
    if check and done.returncode:
        raise SetupFailed(f"skywatch {words[0]} failed: {done.stderr[-2000:]}")
    return done


def spawn(log: Path, *words: object, env: dict[str, str] | None = None) -> subprocess.Popen[bytes]:
    with log.open("ab") as output:
        process = subprocess.Popen(
            list(map(str, words)), stdout=output, stderr=output, env=os.environ | (env or {})
        )
    _started.append(process)
    return process


def stop_all() -> None:
    while _started:
        process = _started.pop()
        if process.poll() is None:
            top = psutil.Process(process.pid)
            for each in [top, *top.children(recursive=True)]:
                with contextlib.suppress(psutil.Error):
                    each.kill()
        process.wait()


def until(condition: Callable[[], object], seconds: float, every_s: float = 0.5) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(every_s)
    return True


# ADS-B


def _zones(lat: float) -> int:
    if abs(lat) >= 87:
        return 2 if abs(lat) == 87 else 1
    ratio = (1 - math.cos(math.pi / 30)) / math.cos(math.radians(lat)) ** 2
    return min(int(2 * math.pi / math.acos(1 - ratio)), 59)


def squitter(address: int, body: int) -> bytes:
    """A DF17 frame with its parity."""
    data = (0x8D << 24 | address) << 56 | body
    rest = data << 24
    for bit in range(111, 23, -1):
        if rest >> bit & 1:
            rest ^= 0x1FFF409 << bit - 24
    return (data << 24 | rest).to_bytes(14)


def position(address: int, place: Place, odd: int, type_code: int = 11) -> bytes:
    lat, lon, alt_m = place
    height = 360 / (60 - odd)
    y = math.floor(2**17 * (lat % height) / height + 0.5)
    width = 360 / max(_zones(height * (y / 2**17 + math.floor(lat / height))) - odd, 1)
    x = math.floor(2**17 * (lon % width) / width + 0.5)
    steps = min(max(round((alt_m / 0.3048 + 1000) / 25), 0), 2047)
    altitude = steps >> 4 << 5 | 0x10 | steps & 0xF
    return squitter(
        address, type_code << 51 | altitude << 36 | odd << 34 | y % 2**17 << 17 | x % 2**17
    )


def beast(frame: bytes, clock: int, level: int) -> bytes:
    body = clock.to_bytes(6) + bytes([level]) + frame
    return (b"\x1a3" if len(frame) == 14 else b"\x1a2") + body.replace(b"\x1a", b"\x1a\x1a")


# The sky


def moved(place: Place, east_m: float, north_m: float, up_m: float = 0.0) -> Place:
    lat = place[0] + north_m / 111_200
    lon = place[1] + east_m / (111_500 * math.cos(math.radians(lat)))
    return lat, (lon + 180) % 360 - 180, place[2] + up_m


def point(place: Place) -> tuple[float, float, float]:
    lat, lon, e2 = math.radians(place[0]), math.radians(place[1]), 0.00669437999014
    normal = 6_378_137 / math.sqrt(1 - e2 * math.sin(lat) ** 2)
    across = (normal + place[2]) * math.cos(lat)
    return (
        across * math.cos(lon),
        across * math.sin(lon),
        (normal * (1 - e2) + place[2]) * math.sin(lat),
    )


@dataclass
class Receiver:
    id: str
    uuid: str
    place: Place
    counter: Callable[[float], int]  # at so many seconds from the start
    delay_s: float


@dataclass
class Flight:
    address: int
    true: Callable[[float], Place]  # at so many seconds from the start
    claim: Callable[[float], Place | None] | None = None  # if not the truth; None is silence
    type_code: int = 11


class Copy(NamedTuple):
    seen_s: float  # when the server saw it, from the start
    receiver: Receiver
    clock: int
    level: int
    frame: bytes
    sent_s: float


class Sky:
    """Receivers within 120 km of a centre, with 12 MHz counters, under honest airliners."""

    def __init__(
        self, receivers: int = 30, flights: int = 40, seed: int = 1, centre: Place = (48, 10, 0)
    ) -> None:
        self.centre, self.chance = centre, random.Random(seed + int(os.environ.get("SEED", "0")))
        self.receivers = [self._receiver(number) for number in range(receivers)]
        self.flights = [Flight(0x3C0001 + 977 * n, self.route()) for n in range(flights)]

    def _receiver(self, number: int) -> Receiver:
        pick = self.chance.uniform
        place = moved(self.centre, pick(-120e3, 120e3), pick(-120e3, 120e3), pick(50, 500))
        zero_s, rate = pick(100, 1e6), 12e6 * (1 + pick(-20e-6, 20e-6))
        uuid = f"{0xA0000000 + number:08x}-0000-4000-8000-000000000000"
        return Receiver(
            f"r{number}", uuid, place, lambda t: int((t + zero_s) * rate), pick(0.01, 0.08)
        )

    def route(self, speed_m_s: float = 230.0) -> Callable[[float], Place]:
        pick = self.chance.uniform
        start = moved(self.centre, pick(-110e3, 110e3), pick(-110e3, 110e3), pick(7000, 12_000))
        heading = pick(0, 2 * math.pi)
        east, north = speed_m_s * math.sin(heading), speed_m_s * math.cos(heading)
        return lambda t: moved(start, east * t, north * t)

    def copies(self, seconds: float, heard: float = 0.6, reach_m: float = 170e3) -> list[Copy]:
        """What the receivers hear, in the order that a server sees it."""
        chance, copies = self.chance, []
        sites = [(receiver, point(receiver.place)) for receiver in self.receivers]
        for flight in self.flights:
            sent_s, odd = chance.uniform(0, 0.5), 0
            while (sent_s := sent_s + chance.uniform(0.4, 0.6)) < seconds:
                claim, odd = (flight.claim or flight.true)(sent_s - 0.2), 1 - odd
                if claim is None:
                    continue
                frame = position(flight.address, claim, odd, flight.type_code)
                there = point(flight.true(sent_s))
                for receiver, site in sites:
                    if (away_m := math.dist(there, site)) < reach_m and chance.random() < heard:
                        clock = receiver.counter(
                            sent_s + away_m / LIGHT_M_S + chance.gauss(0, 60e-9)
                        )
                        decibels = -6 - 10 * math.log10(away_m / 1e4) + chance.gauss(0, 3)
                        level = min(max(round(255 * 10 ** (decibels / 20)), 1), 255)
                        seen_s = math.ceil(sent_s * 20) / 20 + receiver.delay_s
                        copies.append(Copy(seen_s, receiver, clock, level, frame, sent_s))
        return sorted(copies, key=lambda copy: (copy.seen_s, copy.receiver.id, copy.sent_s))

    def write_receivers(self, path: Path) -> Path:
        rows = (
            f"{r.id},{r.uuid},{r.place[0]:.6f},{r.place[1]:.6f},{r.place[2]:.1f}"
            for r in self.receivers
        )
        path.write_text("\n".join(["id,uuid,lat,lon,alt_m", *rows, ""]))
        return path


def jump(flight: Flight, at_s: float, east_m: float) -> None:
    flight.claim = lambda t: moved(flight.true(t), east_m * (t >= at_s), 0)


def write_regions(path: Path, rings: dict[str, Sequence[Sequence[float]]]) -> Path:
    features = [
        {
            "type": "Feature",
            "properties": {"id": name},
            "geometry": {"type": "Polygon", "coordinates": [ring]},
        }
        for name, ring in rings.items()
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return path


def box(west: float, south: float, east: float, north: float) -> list[list[float]]:
    return [[west, south], [east, south], [east, north], [west, north], [west, south]]


def recording(copies: Iterable[Copy], start: float = START) -> pa.Table:
    rows = [(c.receiver.id, start + c.seen_s, c.clock, c.level, c.frame) for c in copies]
    return pa.table(
        dict(
            zip(
                ("receiver", "server_time", "clock", "signal", "frame"),
                zip(*rows, strict=False),
                strict=False,
            )
        )
    )


class Scored(NamedTuple):
    verdicts: list[Json]  # the numbered ones, at revision 0
    late: list[Json]
    alerts: list[Json]
    printed: str

    @property
    def opened(self) -> list[Json]:
        return [alert for alert in self.alerts if alert["state"] == "opened"]

    def share(self, verdict: str) -> float:
        return sum(each["verdict"] == verdict for each in self.verdicts) / max(
            len(self.verdicts), 1
        )


def read_results(out: Path, printed: str = "") -> Scored:
    verdicts, late, alerts = (
        pq.read_table(out / f"{n}.parquet").to_pylist() for n in ("verdicts", "late", "alerts")
    )
    return Scored([each for each in verdicts if each["revision"] == 0], late, alerts, printed)


def score(folder: Path, sky: Sky, table: pa.Table, *options: object) -> Scored:
    work = Path(tempfile.mkdtemp(dir=folder))
    pq.write_table(table, work / "recording.parquet")
    receivers = sky.write_receivers(work / "receivers.csv")
    done = run(
        "score", work / "recording.parquet", "--receivers", receivers, "--out", work, *options
    )
    return read_results(work, done.stdout + done.stderr)


# A cluster


class Cluster:
    """`skywatch up`, with the operator `op` round the sky's centre unless regions are given."""

    def __init__(
        self, folder: Path, sky: Sky, regions: Path | None = None, options: Sequence[str] = ()
    ) -> None:
        self.folder = folder / "cluster"
        lat, lon, _ = sky.centre
        regions = regions or write_regions(
            folder / "op.geojson", {"op": box(lon - 25, lat - 20, lon + 25, lat + 20)}
        )
        files = "--receivers", sky.write_receivers(folder / "receivers.csv"), "--operators", regions
        self.process = spawn(
            folder / "up.log", *SKYWATCH, "up", "--dir", self.folder, *files, *options
        )
        if not until(lambda: self.run("status", check=False).returncode == 0, 400, 2):
            raise SetupFailed(
                f"the cluster is not ready: {(folder / 'up.log').read_text()[-2000:]}"
            )
        self.status: Json = json.loads(self.run("status", "--json", check=False).stdout)
        say("the cluster is ready")

    def run(self, *words: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run(*words, "--dir", self.folder, check=check)

    def token(self, operator: str = "op") -> str:
        return self.run("token", operator).stdout.strip()

    def open(self, path: str, token: str, **headers: str) -> Any:
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        request = urllib.request.Request(
            self.status["api"][0] + path, None, {"Authorization": f"Bearer {token}", **headers}
        )
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            request, timeout=15
        )

    def follow(self, path: str, token: str, **headers: str) -> list[tuple[float, str, Any]]:
        """A list that grows with a stream's events: when each came, its kind and its data."""
        events: list[tuple[float, str, Any]] = []
        stream = self.open(path, token, **headers)

        def read() -> None:
            with contextlib.suppress(Exception):
                for line in stream:
                    name, _, value = line.decode().rstrip("\n").partition(": ")
                    if name == "event":
                        kind = value
                    elif name == "data":
                        events.append((time.time(), kind, json.loads(value)))

        threading.Thread(target=read, daemon=True).start()
        return events

    def connect(self, sky: Sky) -> dict[str, socket.socket]:
        """One named Beast connection for each receiver, spread over the ingest nodes."""
        links = {}
        for number, receiver in enumerate(sky.receivers):
            host, port = self.status["feed"][number % len(self.status["feed"])].rsplit(":", 1)
            links[receiver.id] = socket.create_connection((host, int(port)))
            links[receiver.id].sendall(b"\x1a\xe4" + receiver.uuid.encode())
        return links


def play(copies: Iterable[Copy], links: dict[str, socket.socket], start: float) -> None:
    """Send the copies in real time, counted from the Unix time `start`."""
    for link in links.values():
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for copy in copies:
        time.sleep(max(start + copy.seen_s - time.time(), 0))
        links[copy.receiver.id].sendall(beast(copy.frame, copy.clock, copy.level))


def spoof_three(cluster: Cluster, sky: Sky) -> list[Json]:
    """Feed 40 s in which three aircraft jump, from 20 s on. Returns the alerts that were saved."""
    for number, flight in enumerate(sky.flights[:3]):
        jump(flight, 20 + 4 * number, 20e3 * (number + 1))
    alerts = cluster.follow("/v1/alerts", cluster.token(), Last_Event_ID="0")
    play(sky.copies(40), cluster.connect(sky), time.time())
    if len({data["incident"] for _, _, data in alerts}) < 3:
        raise SetupFailed(f"three aircraft jumped, and {len(alerts)} alerts came")
    return [data for _, _, data in alerts]


def serve(handler: type[socketserver.BaseRequestHandler]) -> str:
    """Serve on a free loopback port until the script ends. Returns the address."""
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_address[1]}"


class Endpoint:
    """An operator's webhook. `answer` gives the raw reply for a request's target."""

    def __init__(self, answer: Callable[[str], bytes]) -> None:
        posts: list[tuple[str, int]] = []  # the target, and the alert's seq

        class Handler(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                with contextlib.suppress(OSError):
                    while line := self.rfile.readline():
                        target, size = line.split()[1].decode(), 0
                        while header := self.rfile.readline().strip().lower():
                            size = (
                                int(header[15:]) if header.startswith(b"content-length:") else size
                            )
                        posts.append((target, json.loads(self.rfile.read(size))["data"]["seq"]))
                        self.wfile.write(answer(target))

        self.posts, self.url = posts, serve(Handler)
