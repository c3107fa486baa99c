"""The radio channel: which radios decode a message, when, and how strongly.

It goes radio by radio, and sifts each one's messages in passes without branches, since most of
them are lost and a processor cannot guess which.
"""

import math
from typing import NamedTuple

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.testbed.simulator.chance import heavy, mix, normal, uniform, wobble
from skywatch.testbed.simulator.crowd import SECTORS, Flaw
from skywatch.testbed.simulator.earth import DEGREE_M, RADIUS_M, cartesian, towards
from skywatch.testbed.simulator.flight import FRAMED_M, Forgery

_LIGHT_M_S = 299_792_458
_FURTHEST_M = 560e3
_HILLTOP_HORIZON_M = 130e3
_SEARCH_DEGREES = (_FURTHEST_M + 20e3) / DEGREE_M  # with room for a receiver that moves

HEARD = np.dtype(
    [("time_s", "f8"), ("message", "i4"), ("margin_db", "f4"), ("echo_s", "f4")], align=True
)
_SOURCE = np.dtype(
    [(name, "f8") for name in ("x", "y", "z", "reach_m", "slowness_s_m")] + [("key", "i8")],
    align=True,
)
_PATH = np.dtype(
    [(name, "i8") for name in ("message", "key")]
    + [(name, "f8") for name in ("luck", "range_m", "margin_db", "echo_s")],
    align=True,
)


class Sky(NamedTuple):
    """One second's messages, by square degree."""

    messages: Array
    numbers: Array  # each one's place in the order of sending
    first: Array  # where each square's begin
    sources: Array


def sky_of(messages: Array) -> Sky:
    lat, lon = (messages["true_lat"] + 90).astype(int), (messages["true_lon"] + 180).astype(int)
    squares = (lat * 360 + lon % 360).astype(np.uint16)  # which sorts in linear time
    order = np.argsort(squares, kind="stable")
    first = np.append(0, np.bincount(squares, minlength=180 * 360).cumsum())
    sky = Sky(messages.take(order), order, first, np.empty(len(messages), _SOURCE))
    _locate_all(sky.messages, sky.sources)
    return sky


class Channel:
    def __init__(self, radios: Array, rows: Array, fading_db: float) -> None:
        self._radios, self.rows, self._fading_db = radios, rows, float(fading_db)
        self._heard = np.empty(100 * len(rows) + 1, HEARD)

    def hear(self, sky: Sky) -> tuple[Array, Array]:
        """HEARD rows by radio and then by time, and where those of each of `rows` begin."""
        edges, room = np.zeros(len(self.rows) + 1, int), len(sky.messages) + 1
        scratch = np.empty(room, _PATH), np.empty(room, int)
        while not _hear(
            *sky, self._radios, self.rows, self._fading_db, *scratch, self._heard, edges
        ):
            self._heard = np.empty(2 * len(self._heard), HEARD)
        return self._heard[: edges[-1]], edges


@kernel
def _hear(
    messages: Array,
    numbers: Array,
    first: Array,
    sources: Array,
    radios: Array,
    rows: Array,
    fading_db: float,
    paths: Array,
    slots: Array,
    heard: Array,
    edges: Array,
) -> bool:
    """False if `heard` is too short."""
    for i, row in enumerate(rows):
        radio = radios[row]
        count = _in_reach(radio, first, sources, paths)
        count = _not_garbled(radio, row, sources, paths, count)
        count = _in_view(radio, sources, fading_db, paths, count)
        count = _decoded(radio, row, messages, fading_db, paths, count)
        edges[i + 1] = edges[i] + count
        if edges[i + 1] > len(heard):
            return False
        _in_time_order(messages, numbers, sources, paths[:count], slots, heard[edges[i] :])
    return True


@kernel
def _locate_all(messages: Array, sources: Array) -> None:
    for i in range(len(messages)):
        _locate(messages[i], sources[i])


@inner
def _locate(message: Record, source: Record) -> None:
    source.x, source.y, source.z = cartesian(message.true_lat, message.true_lon, message.true_alt_m)
    alt_m = max(message.true_alt_m, 1.0)
    source.reach_m = min(4300 * math.sqrt(alt_m) + _HILLTOP_HORIZON_M, _FURTHEST_M)
    refractivity = 315e-6 * 7350 / alt_m * (1 - math.exp(-alt_m / 7350))  # mean along the path
    source.slowness_s_m = (1 + refractivity) / _LIGHT_M_S
    source.key = mix(message.key, int(message.time * 1000))


@inner
def _in_reach(radio: Record, first: Array, sources: Array, paths: Array) -> int:
    x, y, z, count = radio.x, radio.y, radio.z, 0
    narrowing = math.cos(math.radians(min(abs(radio.lat) + _SEARCH_DEGREES, 88.0)))
    half_width = _SEARCH_DEGREES / narrowing
    west, width = math.floor(radio.lon + 180 - half_width) % 360, int(2 * half_width) + 2
    south, north = int(radio.lat + 90 - _SEARCH_DEGREES), int(radio.lat + 91 + _SEARCH_DEGREES)
    for band in range(360 * max(south, 0), 360 * min(north, 180), 360):
        for begin, end in ((west, min(west + width, 360)), (0, max(west + width - 360, 0))):
            for i in range(first[band + begin], first[band + end]):
                source = sources[i]
                squared_m2 = (source.x - x) ** 2 + (source.y - y) ** 2 + (source.z - z) ** 2
                paths[count].message = i
                count += squared_m2 <= source.reach_m**2
    return count


@inner
def _not_garbled(radio: Record, row: int, sources: Array, paths: Array, count: int) -> int:
    """Keep those that would survive at any strength."""
    kept, best = 0, _survival(radio, math.inf)
    for i in range(count):
        path = paths[kept]
        path.message = paths[i].message
        path.key = mix(sources[path.message].key, row)
        path.luck = uniform(path.key, 0)
        kept += path.luck <= best
    return kept


@inner
def _in_view(radio: Record, sources: Array, fading_db: float, paths: Array, count: int) -> int:
    """Keep those that fading could lift over the threshold."""
    for path in paths[:count]:
        source = sources[path.message]
        dx, dy, dz = source.x - radio.x, source.y - radio.y, source.z - radio.z
        path.range_m = math.sqrt(dx * dx + dy * dy + dz * dz)
        path.margin_db, path.echo_s = path_to(radio, dx, dy, dz, path.range_m)
        if radio.flaw == Flaw.INVENTS:
            path.margin_db, path.echo_s = 20 * uniform(path.key, 1) - 6, 1e-3 * uniform(path.key, 2)
    kept = 0
    for path in paths[:count]:
        paths[kept] = path
        kept += path.margin_db >= -5 * fading_db - 6
    return kept


@inner
def _decoded(
    radio: Record, row: int, messages: Array, fading_db: float, paths: Array, count: int
) -> int:
    for path in paths[: count * (radio.flaw != Flaw.INVENTS)]:
        message = messages[path.message]
        path.margin_db += message.power_db + fading_db * _fade(message, row, path.key)
        if message.forgery:
            _forge(radio, message, path)
    kept = 0
    for path in paths[:count]:
        paths[kept] = path
        loud = path.margin_db + 0.3 * radio.gain_db >= normal(path.key, 3)
        kept += loud & (path.luck <= _survival(radio, path.margin_db))
    return kept


@inner
def _forge(radio: Record, message: Record, path: Record) -> None:
    forges = radio.flaw == Flaw.FORGES
    if message.forgery == Forgery.INVENTED and not forges:
        path.margin_db = -math.inf
    elif message.forgery == Forgery.FRAMED and forges:
        bearing = math.tau * uniform(message.key, 11)
        lat, lon = towards(message.true_lat, message.true_lon, bearing, FRAMED_M)
        x, y, z = cartesian(lat, lon, message.true_alt_m)
        range_m = math.sqrt((x - radio.x) ** 2 + (y - radio.y) ** 2 + (z - radio.z) ** 2)
        path.echo_s += (range_m - path.range_m) / _LIGHT_M_S


@inner
def _in_time_order(
    messages: Array, numbers: Array, sources: Array, paths: Array, slots: Array, heard: Array
) -> None:
    """A bucket sort by the time of sending, then an insertion sort by the time of arrival."""
    count = len(paths)
    for slot in range(count + 1):
        slots[slot] = 0
    for path in paths:
        slots[numbers[path.message] * count // len(numbers) + 1] += 1
    for slot in range(count):
        slots[slot + 1] += slots[slot]
    for path in paths:
        number = numbers[path.message]
        slot = number * count // len(numbers)
        copy = heard[slots[slot]]
        slots[slot] += 1
        copy.time_s = (
            messages[path.message].time + path.range_m * sources[path.message].slowness_s_m
        )
        copy.message, copy.margin_db, copy.echo_s = number, path.margin_db, path.echo_s
    for at in range(1, count):
        while at and heard[at - 1].time_s > heard[at].time_s:
            a, b = heard[at - 1], heard[at]
            a.time_s, a.message, b.time_s, b.message = b.time_s, b.message, a.time_s, a.message
            a.margin_db, a.echo_s, b.margin_db, b.echo_s = (
                b.margin_db,
                b.echo_s,
                a.margin_db,
                a.echo_s,
            )
            at -= 1


@inner
def _survival(radio: Record, margin_db: float) -> float:
    """The chance of escaping other transponders' replies. The stronger signal tends to win."""
    strength = min(margin_db / 16 - 0.5, 0.5)
    return float(radio.reliability * (1 + (1 - radio.reliability) * strength))


@inner
def path_to(radio: Record, dx: float, dy: float, dz: float, range_m: float) -> tuple[float, float]:
    """Decibels above the decoding threshold before fading, and the delay from multipath."""
    axes = radio.axes
    east = axes[0, 0] * dx + axes[0, 1] * dy
    north = axes[1, 0] * dx + axes[1, 1] * dy + axes[1, 2] * dz
    up = axes[2, 0] * dx + axes[2, 1] * dy + axes[2, 2] * dz
    elevation = up / range_m + range_m / (8 * RADIUS_M)  # its sine; the air bends rays down
    lean = north / (abs(east) + abs(north) + 1e-3)  # stands in for the bearing, and is cheaper
    sector = (1 - lean if east > 0 else 3 + lean) * (SECTORS / 4)
    hidden = _between(radio.skyline, sector) - elevation
    shadow_db = max(hidden + 0.002, 0.0) * 2500  # 5 dB when grazing
    off_beam_db = radio.null_db * max(elevation, 0.0) / (0.25 + abs(elevation))
    gain_db = _between(radio.pattern_db, sector) - off_beam_db - shadow_db
    echo_s = _between(radio.echo_s, sector)
    if radio.reflection_edge:
        across = min(max(0.5 + (sector % 1.0 - 0.5) / radio.reflection_edge, 0.0), 0.999)
        echo_s += _between(radio.reflection_s, int(sector) + across)
    return 8.686 * math.log(radio.range_m / range_m) + gain_db, echo_s


@inner
def _between(values: Array, at: float) -> float:
    whole = int(at)
    return float(values[whole] + (values[whole + 1] - values[whole]) * (at - whole))


@inner
def _fade(message: Record, row: int, key: int) -> float:
    """Variance 1: minutes-long fading, the gap between the two antennas, flutter and noise."""
    link = mix(message.key, 100 + row)
    slow = wobble(link, message.time / 130)
    gap = 0.55 + 0.44 * wobble(mix(link, -1), message.time / 60)  # in favour of the lower one
    flutter = wobble(mix(link, -2), message.time / 3.5)
    roughness = 2.2 if link >> 10 & 7 == 0 else 0.67  # a few paths are far worse than the rest
    fade = roughness * (0.46 * slow + 0.52 * flutter) + 0.15 * heavy(key, 4)
    return float(fade - gap * message.antenna)
