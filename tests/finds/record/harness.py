"""Makes up a sky, feeds it to a real cluster over Beast, harms the cluster, and records it all.

It imports nothing from Skywatch. Times in a plan are seconds from the start of feeding, and so are
the times in `check.Record`.
"""

import contextlib
import ctypes
import errno
import http.client
import json
import multiprocessing
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from collections.abc import Callable, Sequence
from dataclasses import asdict, dataclass, field
from itertools import permutations
from pathlib import Path
from typing import Any, ClassVar, NoReturn, TextIO
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from check import Record

Array = np.ndarray
SKYWATCH = str(Path(sys.executable).with_name("skywatch"))
LAT, LON = 50.0, 8.0
KM_PER_DEGREE = 111.2
REGIONS = {"all": (-25.0, 40.0), "west": (-25.0, LON), "east": (LON, 40.0)}  # by longitude
CUTS: dict[str, Callable[[bool, bool], bool]] = {  # by whether the sender and receiver are targets
    "cut": lambda sender, receiver: sender or receiver,
    "mute": lambda sender, _: sender,
    "deaf": lambda _, receiver: receiver,
    "link": lambda sender, receiver: sender and receiver,
}
_RECEIVERS_PER_PROCESS = 1200


class SetupError(Exception):
    pass


# ---------------------------------------------------------------- the plan


@dataclass
class Line:
    """One connection of a receiver. Like readsb, it dials the next node when it is closed."""

    node: int = 0
    since: float = 0.0
    until: float = 1e9
    stalls: Sequence[tuple[float, float]] = ()  # the path holds its bytes, and delivers them after


@dataclass
class Receiver:
    east_km: float
    north_km: float
    lines: Sequence[Line]
    clocked: bool = True
    flush_s: float = 0.05
    delay_s: float = 0.01
    jumps: Sequence[tuple[float, float]] = ()  # when its counter jumps, and by how many seconds
    steady_dbfs: float | None = None  # all levels, to 0.5 dB; they then tell no equal frames apart


@dataclass
class Fault:
    """`target` is a node's name or a machine's; several may be joined by `+`."""

    kind: str  # pause, stutter, kill, stop (SIGTERM), reshard (to `target` shards), or of `CUTS`
    target: str
    at: float
    seconds: float


def ring(count: int, lines: Callable[[int], Sequence[Line]], **options: Any) -> list[Receiver]:
    """Receivers all around the middle of the map, 40 to 90 km from it."""
    angles, radii = np.arange(count) * 2.4, np.linspace(40, 90, count)
    return [
        Receiver(r * np.cos(a), r * np.sin(a), lines(i), **options)
        for i, (a, r) in enumerate(zip(angles, radii, strict=True))
    ]


def lat_lon(east_km: Any, north_km: Any) -> tuple[Any, Any]:
    return LAT + north_km / KM_PER_DEGREE, LON + east_km / KM_PER_DEGREE / np.cos(np.radians(LAT))


def _ecef(east_km: Any, north_km: Any, alt_m: float) -> Array:
    lat, lon = map(np.radians, lat_lon(east_km, north_km))
    n = 6378137.0 / np.sqrt(1 - 0.00669438 * np.sin(lat) ** 2)
    flat = (n + alt_m) * np.cos(lat)
    up = (n * (1 - 0.00669438) + alt_m) * np.sin(lat)
    return np.stack([flat * np.cos(lon), flat * np.sin(lon), up], -1)


def _crc_table() -> Array:
    table = np.arange(256) << 16
    for _ in range(8):
        table = table << 1 ^ np.where(table & 0x800000, 0x1FFF409, 0)
    return table


_CRC = _crc_table()


def _bytes_of(values: Array, count: int) -> Array:
    return (values[:, None] >> 8 * np.arange(count - 1, -1, -1) & 0xFF).astype(np.uint8)


def _frames(address: int, lat: Array, lon: Array, alt_m: float, odd: Array) -> Array:
    """DF17 airborne positions of type code 11, as rows of 14 bytes."""
    zone = 360.0 / (60 - odd)
    y = np.floor(2**17 * lat / zone + 0.5).astype(np.int64)
    cosine = np.cos(np.radians(y * zone / 2**17))
    zones = np.floor(2 * np.pi / np.arccos(1 - (1 - np.cos(np.pi / 30)) / cosine**2))
    x = np.floor(2**17 * lon * (zones - odd) / 360.0 + 0.5).astype(np.int64)
    steps = int((alt_m / 0.3048 + 1000) / 25 + 0.5)
    altitude = steps >> 4 << 5 | 0x10 | steps & 0xF
    body = 11 << 51 | altitude << 36 | odd << 34 | (y & 0x1FFFF) << 17 | x & 0x1FFFF
    data = np.hstack([_bytes_of(np.full(len(body), 0x8D << 24 | address), 4), _bytes_of(body, 7)])
    parity = np.zeros(len(body), np.int64)
    for column in data.T:
        parity = (parity << 8 ^ _CRC[parity >> 16 ^ column]) & 0xFFFFFF
    return np.hstack([data, _bytes_of(parity, 3)])


@dataclass
class Flight:
    """An aircraft's messages. Change any array before the sky is fed."""

    address: int
    alt_m: float
    times: Array
    true: Array  # km east and north, for each message
    claim: Array
    hearers: Array  # receivers' rows
    heard: Array  # for each message and hearer

    @property
    def name(self) -> str:
        return f"{self.address:06x}"

    def during(self, since: float, until: float) -> Array:
        return (self.times >= since) & (self.times < until)

    def heard_only_by(self, rows: Sequence[int], since: float = 0, until: float = 1e9) -> None:
        self.heard[self.during(since, until)] = np.isin(self.hearers, rows)

    def freeze(self, since: float, until: float = 1e9) -> None:
        """It flies on, and keeps claiming the place where it was."""
        frozen = self.during(since, until)
        self.claim[frozen] = self.true[frozen][:1]


@dataclass
class Sky:
    receivers: list[Receiver]
    seconds: float
    seed: int = 1
    other_frames_per_s: float = 20.0  # from each receiver
    flights: list[Flight] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.rng = np.random.default_rng(self.seed)
        self._sites = np.array([(r.east_km, r.north_km) for r in self.receivers])

    def fly(
        self,
        start_km: Sequence[float] = (-10.0, 5.0),
        speed_m_s: float = 220.0,
        heading: float = 1.0,
        alt_m: float = 10_000.0,
        turn_per_s: float = 0.0,
        reach_km: float = 300.0,
        chance: float = 1.0,
    ) -> Flight:
        """An honest aircraft, which each receiver in reach hears with this chance."""
        gaps = self.rng.uniform(0.4, 0.6, int(self.seconds * 2.5))
        times = 1.0 + np.cumsum(gaps)
        times = times[times < self.seconds]
        course, flown = heading + turn_per_s * times, speed_m_s / 1000 * gaps[: len(times), None]
        true = start_km + np.cumsum(flown * np.stack([np.sin(course), np.cos(course)], 1), 0)
        hearers = np.flatnonzero(np.hypot(*(self._sites - true[len(true) // 2]).T) < reach_km)
        heard = self.rng.random((len(times), len(hearers))) < chance
        flight = Flight(
            0x400001 + len(self.flights), alt_m, times, true, true.copy(), hearers, heard
        )
        self.flights.append(flight)
        return flight

    def crowd(self, count: int = 20) -> list[Flight]:
        """Honest traffic around the middle, from which the cluster learns the clocks."""
        draw = self.rng.uniform
        return [
            self.fly(draw(-90, 90, 2), draw(180, 250), draw(0, 6.28), draw(7000, 12_000))
            for _ in range(count)
        ]

    def write(self, folder: Path) -> list["_Stream"]:
        """Write the cluster's inputs and the truth. Returns what each receiver will send."""
        with (folder / "receivers.csv").open("w") as file:
            print("id,uuid,lat,lon,alt_m", file=file)
            for row, each in enumerate(self.receivers):
                print(
                    f"r{row}",
                    _uuid(row),
                    *lat_lon(each.east_km, each.north_km),
                    100,
                    sep=",",
                    file=file,
                )
        features = [
            {
                "type": "Feature",
                "properties": {"id": name},
                "geometry": {
                    "type": "Polygon",
                    "coordinates": [[[west, 25], [east, 25], [east, 75], [west, 75], [west, 25]]],
                },
            }
            for name, (west, east) in REGIONS.items()
        ]
        collection = {"type": "FeatureCollection", "features": features}
        (folder / "operators.geojson").write_text(json.dumps(collection))

        sites = _ecef(*self._sites.T, 100.0)
        frames, tables, copies, first = [], [], [], 0
        for flight in self.flights:
            count, (lat, lon) = len(flight.times), lat_lon(*flight.claim.T)
            frames.append(_frames(flight.address, lat, lon, flight.alt_m, np.arange(count) & 1))
            columns = {
                "message": first + np.arange(count),
                "aircraft": [flight.name] * count,
                "sent": flight.times,
                "frame": [row.tobytes().hex() for row in frames[-1]],
                "error_km": np.hypot(*(flight.claim - flight.true).T),
                "claim_lat": lat,
                "claim_lon": lon,
            }
            tables.append(pa.table(columns))
            message, column = np.nonzero(flight.heard)
            receiver = flight.hearers[column]
            place = _ecef(*flight.true.T, flight.alt_m)[message]
            range_m = np.linalg.norm(place - sites[receiver], axis=1)
            copies.append((receiver, first + message, flight.times[message], range_m))
            first += count
        pq.write_table(pa.concat_tables(tables), folder / "messages.parquet")
        receiver, message, sent, range_m = map(np.concatenate, zip(*copies, strict=True))
        order, all_frames = np.argsort(receiver, kind="stable"), np.vstack(frames)
        groups = np.split(order, np.bincount(receiver, minlength=len(sites)).cumsum()[:-1])
        streams, tables = zip(
            *(
                self._stream(row, message[own], sent[own], range_m[own], all_frames)
                for row, own in enumerate(groups)
            ),
            strict=True,
        )
        pq.write_table(pa.concat_tables(tables), folder / "copies.parquet")
        return list(streams)

    def _stream(
        self, row: int, message: Array, sent: Array, range_m: Array, frames: Array
    ) -> tuple["_Stream", pa.Table]:
        receiver, rng = self.receivers[row], np.random.default_rng([self.seed, row])
        dbfs = -10 - 10.6 * np.log10(range_m / 20e3) + rng.normal(0, 2.5, len(sent))
        if steady := receiver.steady_dbfs is not None:
            dbfs = receiver.steady_dbfs + rng.normal(0, 0.5, len(sent))
        level, data = np.clip(255 * 10 ** (dbfs / 20), 2, 200).astype(np.uint8), frames[message]
        if not (receiver.clocked or steady):  # levels tell its equal frames apart, for the checker
            seen: dict[bytes, list[int]] = {}
            for index, frame in enumerate(map(bytes, data)):
                base, count = seen.setdefault(frame, [int(level[index]), 0])
                level[index], seen[frame][1] = base + count % 50, count + 1
        others = int(self.other_frames_per_s * self.seconds)
        noise = rng.integers(0, 256, (others, 14), np.uint8)
        noise[:, 0] = 0xA0  # Comm-B replies
        heard = np.append(sent + range_m / 299_702_547.0, rng.uniform(0, self.seconds, others))
        order = np.argsort(heard)
        heard, data = heard[order], np.vstack([data, noise])[order]
        message = np.append(message, np.full(others, -1))[order]
        level = np.append(level, np.full(others, 60, np.uint8))[order]
        counted_s = rng.uniform(1e3, 1e5) + heard * (1 + rng.normal(0, 2e-6))
        for at, seconds in receiver.jumps:
            counted_s[heard >= at] += seconds
        clock = (12e6 * (counted_s + rng.normal(0, 5e-8, len(heard)))).astype(np.int64)
        clock *= receiver.clocked
        head = np.tile(np.array([0x1A, 0x33], np.uint8), (len(heard), 1))
        beast = np.hstack([head, _bytes_of(clock, 6), level[:, None], data])
        repeats = 1 + (beast == 0x1A)
        repeats[:, 0] = 1
        phase, flush_s = rng.uniform(0, receiver.flush_s), receiver.flush_s
        due = np.ceil((heard + phase) / flush_s) * flush_s - phase + receiver.delay_s
        offsets = np.append(0, repeats.sum(1).cumsum())
        stream = _Stream(np.repeat(beast.ravel(), repeats.ravel()).tobytes(), offsets, due)
        columns = {
            "receiver": pa.repeat(f"r{row}", len(heard)),
            "place": np.arange(len(heard)),
            "message": message,
            "clock": clock,
            "signal": level,
            "due": due,
        }
        return stream, pa.table(columns).filter(message >= 0)


def _uuid(row: int) -> str:
    return str(uuid.uuid5(uuid.NAMESPACE_OID, f"receiver {row}"))


# ---------------------------------------------------------------- feeders


@dataclass
class _Stream:
    data: bytes
    offsets: Array  # of each frame, and of the end
    due: Array  # of each frame


class _Feeder:
    """Runs one `Line`. A *session* is one TCP connection, and the frames that it was given."""

    STUCK_S = 1.0

    def __init__(self, row: int, line: Line, stream: _Stream, feed: list[tuple[str, int]]) -> None:
        self.row, self.line, self.stream, self.feed = row, line, stream, feed
        self.node, self.link, self.named = line.node % len(feed), None, False
        self.first = self.written = 0
        self.opened = self.moved = self.retry = 0.0
        self.sessions: list[dict[str, Any]] = []

    def flush(self, start: int, end: int, now: float) -> None:
        """The receiver has the frames from `start` up to `end` to send."""
        if not self.line.since <= now < self.line.until:
            return self.close(now)
        if self.link is None and now >= self.retry:
            self.link, self.opened = socket.socket(), now
            self.link.setblocking(False)
            self.link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.link.connect_ex(self.feed[self.node])
        if self.link is None:
            return None
        try:
            with contextlib.suppress(BlockingIOError):
                if not self.link.recv(1):
                    raise ConnectionResetError(errno.EPIPE, "sent away")
            if not self.named:
                self.link.send(b"\x1a\xe4" + _uuid(self.row).encode())
                self.named, self.first, self.moved = True, start, now
                self.written = int(self.stream.offsets[start])
            if not any(since <= now < until for since, until in self.line.stalls):
                self.written += self.link.send(
                    self.stream.data[self.written : self.stream.offsets[end]]
                )
            self.moved = now
        except BlockingIOError:
            if now - max(self.moved, self.opened) > self.STUCK_S:
                self._move_on(start, end, now)
        except OSError:
            self._move_on(start, end, now)
        return None

    def _move_on(self, start: int, end: int, now: float) -> None:
        was_up = self.named
        self.close(now)
        self.node, self.retry = (self.node + 1) % len(self.feed), now + (0 if was_up else 0.05)
        if was_up:
            self.flush(start, end, now)

    def close(self, now: float) -> None:
        if self.link and self.named:
            end = int(np.searchsorted(self.stream.offsets, self.written, "right")) - 1
            session = {"receiver": f"r{self.row}", "node": f"ingest-{self.node}", "closed": now}
            self.sessions.append(
                session | {"opened": self.opened, "first": self.first, "last": end - 1}
            )
        if self.link:
            self.link.close()
        self.link, self.named = None, False


def _feed(
    sky: Sky, streams: list[_Stream], rows: range, feed: list[str], start: float, folder: Path
) -> None:
    addresses = [(each.rpartition(":")[0], int(each.rpartition(":")[2])) for each in feed]
    feeders = [
        _Feeder(row, line, streams[row], addresses)
        for row in rows
        for line in sky.receivers[row].lines
    ]
    flushes = []
    for index, feeder in enumerate(feeders):
        due, first, count = np.unique(feeder.stream.due, return_index=True, return_counts=True)
        flushes.append(np.stack([due, np.full(len(due), index), first, first + count], 1))
    plan, behind_s = np.vstack(flushes), 0.0
    for due, index, first, end in map(Array.tolist, plan[np.argsort(plan[:, 0], kind="stable")]):
        if (now := time.time() - start) < due:
            time.sleep(due - now + 0.002)
            now = time.time() - start
        behind_s = max(behind_s, now - due)
        feeders[int(index)].flush(int(first), int(end), now)
    sessions = []
    for feeder in feeders:
        feeder.close(time.time() - start)
        sessions += [each | {"behind_s": behind_s} for each in feeder.sessions]
    pq.write_table(pa.Table.from_pylist(sessions), folder / f"sessions-{rows.start}.parquet")


# ---------------------------------------------------------------- operators


class _Client(threading.Thread):
    """Follows one stream, and resumes on the next gateway after 1.5 s of silence."""

    def __init__(self, cluster: "Cluster", route: str, operator: str, gateway: int, out: TextIO):
        super().__init__(daemon=True)
        self.cluster, self.route, self.gateway, self.out = cluster, route, gateway, out
        self.label = {"client": f"{operator}@{gateway}", "operator": operator}
        self.token, self.last_id = cluster.token(operator), "0" if route == "alerts" else ""
        self.count, self.well_since, self.done = 0, np.inf, False

    def run(self) -> None:
        while not self.done:
            with contextlib.suppress(OSError, http.client.HTTPException):
                self._follow()
            self.gateway, self.well_since = self.gateway + 1, np.inf
            time.sleep(0.05)

    def finish(self) -> None:
        self.done = True
        self.join()

    def _follow(self) -> None:
        with contextlib.closing(self.cluster.connect(self.gateway, 1.5)) as link:
            headers = {"Authorization": f"Bearer {self.token}"}
            headers |= {"Last-Event-ID": self.last_id} if self.last_id else {}
            link.request("GET", f"/v1/{self.route}", headers=headers)
            fields: dict[str, str] = {}
            for line in link.getresponse():
                if self.done or not line.endswith(b"\n"):
                    return
                if line.strip():
                    name, _, value = line.decode().rstrip().partition(": ")
                    fields[name] = value
                elif "data" in fields:
                    self._note(fields)
                    fields = {}

    def _note(self, fields: dict[str, str]) -> None:
        self.last_id, self.count = fields.get("id", self.last_id), self.count + 1
        head = self.label | {"at": time.time(), "n": self.count, "event": fields["event"]}
        self.out.write(f'{json.dumps(head)[:-1]}, "data": {fields["data"]}}}\n')
        if fields["event"] == "status":
            status = json.loads(fields["data"])
            well = not (status["delayed"] or status["partial"])
            self.well_since = min(self.well_since, time.time()) if well else np.inf


# ---------------------------------------------------------------- clusters


class Cluster:
    """`skywatch up`, on loopback."""

    tls: ssl.SSLContext | None = None
    outside = "127.0.0.1"  # where the nodes reach this process
    start = np.inf  # of feeding

    def __init__(self, folder: Path) -> None:
        self.folder, self.dir = folder, folder / "cluster"
        self.inputs = [
            "--receivers",
            folder / "receivers.csv",
            "--operators",
            folder / "operators.geojson",
        ]
        self.processes: list[subprocess.Popen[bytes]] = []
        self.nodes: list[dict[str, Any]] = []
        self._tokens: dict[str, str] = {}

    def launch(self) -> None:
        self._spawn(SKYWATCH, "up", "--dir", self.dir, "--no-restart", *self.inputs)

    def _spawn(self, *command: Any) -> subprocess.Popen[bytes]:
        with (self.folder / "cluster.log").open("a") as log:
            self.processes.append(
                subprocess.Popen(
                    list(map(str, command)),
                    stdin=subprocess.PIPE,
                    stdout=log,
                    stderr=log,
                    process_group=0,
                )
            )
        return self.processes[-1]

    def command(self, *words: Any, machine: str | None = None) -> subprocess.CompletedProcess[str]:
        command = [SKYWATCH, *map(str, words), "--dir", str(self.dir_of(machine))]
        return subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)

    def dir_of(self, machine: str | None) -> Path:
        return self.dir

    def must(self, *words: Any) -> str:
        if (result := self.command(*words)).returncode:
            raise SetupError(f"skywatch {words}: {result.stderr[-1000:]}")
        return result.stdout

    def token(self, operator: str) -> str:
        if operator not in self._tokens:
            self._tokens[operator] = self.must("token", operator).strip()
        return self._tokens[operator]

    def connect(self, gateway: int, timeout_s: float) -> http.client.HTTPConnection:
        address = urlsplit(self.api[gateway % len(self.api)]).netloc
        if self.tls:
            return http.client.HTTPSConnection(address, timeout=timeout_s, context=self.tls)
        return http.client.HTTPConnection(address, timeout=timeout_s)

    def look(self) -> bool:
        """Whether `status` passes. Notes the nodes' pids."""
        result = self.command("status", "--json")
        with contextlib.suppress(ValueError):
            status = json.loads(result.stdout)
            self.nodes, self.feed, self.api = status["nodes"], status["feed"], status["api"]
        return not result.returncode

    def wait_until_well(self, seconds: float) -> bool:
        deadline = time.time() + seconds
        while not self.look():
            if time.time() > deadline or any(each.poll() is not None for each in self.processes):
                return False
            time.sleep(2)
        return True

    def named(self, target: str) -> list[dict[str, Any]]:
        names = set(target.split("+"))
        return [node for node in self.nodes if {node["name"], node["machine"]} & names]

    def signal(self, nodes: list[dict[str, Any]], number: int) -> None:
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                if node["pid"]:
                    os.kill(node["pid"], number)

    def harm(self, fault: Fault) -> list[str]:
        """Returns once it is repaired, with the names of the nodes that it touched."""
        if fault.kind == "reshard":
            self.must("reshard", fault.target)
            time.sleep(fault.seconds)
            self.look()
            return []
        if not (nodes := self.named(fault.target)):
            raise SetupError(f"no node or machine is named {fault.target}")
        if fault.kind in CUTS:
            self.cut(fault)
        elif fault.kind == "stutter":
            until = time.time() + fault.seconds
            while time.time() < until:
                for number, seconds in ((signal.SIGSTOP, 1.4), (signal.SIGCONT, 0.8)):
                    self.signal(nodes, number)
                    time.sleep(seconds)
        elif fault.kind == "pause":
            self.signal(nodes, signal.SIGSTOP)
            try:
                time.sleep(fault.seconds)
            finally:
                self.signal(nodes, signal.SIGCONT)
        else:
            self.signal(nodes, {"kill": signal.SIGKILL, "stop": signal.SIGTERM}[fault.kind])
            time.sleep(fault.seconds)
            _in_parallel([lambda node=node: self._restart(node) for node in nodes])
            self.look()
        return [node["name"] for node in nodes]

    def _restart(self, node: dict[str, Any]) -> None:
        while node["pid"] and Path(f"/proc/{node['pid']}").exists():
            time.sleep(0.1)
        self.command("start", node["name"], machine=node["machine"])

    def cut(self, fault: Fault) -> None:
        raise SetupError("only `Machines` can be cut")

    def close(self) -> None:
        for process in self.processes:
            process.terminate()
        for process in self.processes:
            try:
                process.wait(40)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)


class Machines(Cluster):
    """`init` and three `serve`s, each in a network namespace. Needs root, `ip` and `nsenter`.

    This process leaves the host's network for good. `cores` gives each machine a `taskset` list.
    """

    HOSTS: ClassVar = {f"m{i}": f"10.16.0.{i}" for i in (1, 2, 3)}
    outside = "10.16.0.9"

    def __init__(self, folder: Path, cores: Sequence[str] = ()) -> None:
        super().__init__(folder)
        self.cores, self._pids = list(cores), dict[str, int]()

    def dir_of(self, machine: str | None) -> Path:
        return self.dir / (machine or "m3")

    def launch(self) -> None:
        if ctypes.CDLL(None).unshare(0x40000000):  # CLONE_NEWNET
            raise SetupError("cuts need root: try `unshare -r`")
        for words in (
            "link set lo up",
            "link add hub up type bridge",
            "address add 10.16.0.9/24 dev hub",
        ):
            self._ip(None, words)
        hosts = [f"{name}={host}:26000" for name, host in self.HOSTS.items()]
        init = [SKYWATCH, "init", "--out", self.dir, *self.inputs, *hosts]
        subprocess.run(list(map(str, init)), check=True, capture_output=True)
        self.tls = ssl.create_default_context(cafile=self.dir_of(None) / "tls/ca.pem")
        for index, (name, host) in enumerate(self.HOSTS.items()):
            pinned = ["taskset", "-c", self.cores[index]] if self.cores else []
            serve = [*pinned, SKYWATCH, "serve", "--dir", self.dir / name, "--no-restart"]
            process = self._spawn("unshare", "-n", "sh", "-c", 'read go; exec "$@"', "sh", *serve)
            self._pids[name] = process.pid
            while Path(f"/proc/{process.pid}/ns/net").samefile("/proc/self/ns/net"):
                time.sleep(0.01)
            self._ip(
                None, f"link add {name} up master hub type veth peer name eth0 netns {process.pid}"
            )
            for words in ("link set lo up", "link set eth0 up", f"address add {host}/24 dev eth0"):
                self._ip(name, words)
            assert process.stdin
            process.stdin.write(b"\n")
            process.stdin.flush()

    def _ip(self, machine: str | None, words: str) -> None:
        inside = ["nsenter", "-t", str(self._pids[machine]), "-n"] if machine else []
        subprocess.run([*inside, "ip", *words.split()], check=True)

    def cut(self, fault: Fault) -> None:
        """Packets between machines vanish. Feeders and clients still reach all three."""
        targets, drops = fault.target.split("+"), CUTS[fault.kind]
        paths = [
            (a, b) for a, b in permutations(self.HOSTS, 2) if drops(a in targets, b in targets)
        ]
        for a, b in paths:
            self._ip(
                a,
                f"neighbour replace {self.HOSTS[b]} dev eth0 lladdr 02:00:00:00:00:01 nud permanent",
            )
        time.sleep(fault.seconds)
        for a, b in paths:
            self._ip(a, f"neighbour del {self.HOSTS[b]} dev eth0")


def _in_parallel(jobs: Sequence[Callable[[], Any]]) -> None:
    errors: list[Exception] = []

    def guarded(job: Callable[[], Any]) -> None:
        try:
            job()
        except Exception as error:
            errors.append(error)

    threads = [threading.Thread(target=guarded, args=(job,), daemon=True) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if errors:
        raise errors[0]


# ---------------------------------------------------------------- a run


def record(
    sky: Sky,
    folder: Path,
    faults: Sequence[Fault] = (),
    *,
    cluster: Callable[[Path], Cluster] = Cluster,
    clients: Sequence[tuple[str, int]] = (("all", 0),),
    periods_meet_at: Sequence[float] = (),
    replays: int = 0,
    quiet_s: float = 6.0,
    patience_s: float = 120.0,
    beside: Callable[[Cluster], contextlib.AbstractContextManager[Any]] | None = None,
) -> Record:
    """Run the plan, wait until the streams have been well for `quiet_s`, export, and stop.

    `beside` is entered before feeding begins, and left after the exports.
    """
    streams, running, done = sky.write(folder), cluster(folder), list[dict[str, Any]]()
    with contextlib.ExitStack() as stack:
        stack.callback(running.close)
        running.launch()
        if not running.wait_until_well(240):
            raise SetupError(
                "the cluster did not start: " + (folder / "cluster.log").read_text()[-1500:]
            )
        listeners = [
            _Client(running, route, operator, gateway, stack.enter_context(path.open("w")))
            for operator, gateway in clients
            for route in ("verdicts", "alerts")
            for path in [folder / f"{route}-{operator}-{gateway}.jsonl"]
        ]
        if beside:
            stack.enter_context(beside(running))
        start = running.start = time.time() + 2.0
        feeding, parts = [], 1 + len(streams) // _RECEIVERS_PER_PROCESS
        for part in range(parts):
            arguments = sky, streams, range(part, len(streams), parts), running.feed, start, folder
            feeding.append(
                multiprocessing.get_context("fork").Process(target=_feed, args=arguments)
            )
            feeding[-1].start()
            stack.callback(feeding[-1].kill)
        for listener in listeners:
            listener.start()
            stack.callback(listener.finish)

        def inflict(fault: Fault) -> None:
            time.sleep(max(start + fault.at - time.time(), 0))
            began, nodes = time.time() - start, running.harm(fault)
            done.append(
                asdict(fault) | {"began": began, "ended": time.time() - start, "nodes": nodes}
            )

        _in_parallel([lambda fault=fault: inflict(fault) for fault in faults])
        for process in feeding:
            process.join()
            if process.exitcode:
                raise SetupError("the feeders failed")
        fed = time.time()
        while time.time() < fed + patience_s:
            if time.time() - max(fed, *(each.well_since for each in listeners[::2])) > quiet_s:
                break
            time.sleep(0.2)
        well = running.wait_until_well(max(fed + patience_s - time.time(), 0))
        exports = [("receptions", "exported", ()), ("verdicts", "stored", ())]
        edges = [
            start - 1000,
            *(start + each for each in sorted(set(periods_meet_at))),
            start + 1e5,
        ]
        for index in range(len(edges) - 1 if periods_meet_at else 0):
            period = "--since", repr(edges[index]), "--until", repr(edges[index + 1])
            exports.append(("receptions", f"period-{index:03}", period))
        for first in range(0, len(exports), 3):
            _in_parallel(
                [
                    lambda k=kind, n=name, p=period: running.must(
                        "export", k, "--out", folder / f"{n}.parquet", *p
                    )
                    for kind, name, period in exports[first : first + 3]
                ]
            )
        replay = running.command("replay", "--sample", replays) if replays else None
        for listener in listeners:
            listener.finish()
        facts = {
            "start": start,
            "faults": done,
            "seconds": sky.seconds,
            "listened_s": time.time() - start,
            "well": well,
            "replay_error": replay.stderr[-1000:] if replay and replay.returncode else None,
            "two_connections": [
                f"r{i}" for i, each in enumerate(sky.receivers) if len(each.lines) > 1
            ],
            "regions": REGIONS,
        }
        (folder / "run.json").write_text(json.dumps(facts, indent=1))
    return Record(folder)


def main(trial: Callable[[Path, bool], list[str]]) -> NoReturn:
    """Run `trial(folder, control)`, which returns what it found broken. KEEP=1 keeps the folder."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = Path(tempfile.mkdtemp(prefix="skywatch-"))
    try:
        broken = trial(folder, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        if os.environ.get("KEEP"):
            print("kept", folder)
        else:
            shutil.rmtree(folder, ignore_errors=True)
    print("\n".join(f"BROKEN: {each}" for each in broken) or "the promise held")
    sys.exit(1 if broken else 0)
