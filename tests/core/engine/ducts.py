"""A small invented sky in three dimensions, and a run of `skywatch score` on it."""

import math
import random
import subprocess
import sys
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

START = 1_760_011_200.0  # a noon, UTC
LIGHT_M_S = 299_792_458.0 / 1.0003
Json = dict[str, Any]
Place = tuple[float, float, float]  # degrees, degrees, metres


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
        self.centre, self.chance = centre, random.Random(seed)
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


def opened(folder: Path, sky: Sky, table: pa.Table) -> list[Json]:
    """The alerts that open an incident when this recording is scored."""
    pq.write_table(table, path := folder / "recording.parquet")
    receivers = sky.write_receivers(folder / "receivers.csv")
    words = "score", path, "--receivers", receivers, "--out", folder
    subprocess.run([sys.executable, "-m", "skywatch", *words], check=True, timeout=900)
    alerts = pq.read_table(folder / "alerts.parquet").to_pylist()
    return [alert for alert in alerts if alert["state"] == "opened"]
