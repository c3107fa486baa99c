"""The radio channel: which radios decode a message, when, and how strongly."""

import math
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from skywatch.base.jit import Array, Record, inner, jit
from skywatch.simulator.chance import heavy, mix, normal, uniform, wobble
from skywatch.simulator.crowd import SECTORS, Flaw
from skywatch.simulator.earth import RADIUS_M, cartesian

_FURTHEST_M = 560e3
_SLACK_M = 100e3  # from a square's centre to its corner, and a moving receiver's wanderings
_HILLTOP_HORIZON_M = 130e3

HEARD = np.dtype(
    [("time_s", "f8"), ("message", "i4"), ("radio", "i4"), ("margin_db", "f4"), ("echo_s", "f4")],
    align=True,
)


class Neighbours(NamedTuple):
    """For each square degree, the radios that might hear an aircraft over it, nearest first."""

    first: Array
    radio: Array
    distance_m: Array


def find_neighbours(radios: Array, rows: Array) -> Neighbours:
    lat, lon = np.mgrid[-89.5:90, -179.5:180].reshape(2, -1)
    squares = KDTree(np.column_stack(cartesian(lat, lon, 0.0)))
    sites = KDTree(np.column_stack([radios[axis][rows] for axis in "xyz"]))
    pairs = squares.sparse_distance_matrix(sites, _FURTHEST_M + _SLACK_M, output_type="ndarray")
    pairs = pairs.take(np.argsort(pairs["i"] * 1e6 + pairs["v"]))
    first = np.searchsorted(pairs["i"], np.arange(len(lat) + 1))
    return Neighbours(first, rows[pairs["j"]].astype("i4"), pairs["v"].astype("f4"))


@jit
def hear(messages: Array, radios: Array, neighbours: Neighbours, fading_db: float) -> Array:
    """HEARD rows, in the order of the messages."""
    room = 0
    for message in messages:
        square = _square(message)
        room += neighbours.first[square + 1] - neighbours.first[square]
    heard = np.empty(room, HEARD)
    count = 0
    for index in range(len(messages)):
        count = _spread(messages[index], index, radios, neighbours, fading_db, heard, count)
    return heard[:count]


@inner
def _square(message: Record) -> int:
    return int(message.true_lat + 90) * 360 + int(message.true_lon + 180) % 360


@inner
def _spread(
    message: Record,
    index: int,
    radios: Array,
    neighbours: Neighbours,
    fading_db: float,
    heard: Array,
    count: int,
) -> int:
    alt_m = max(message.true_alt_m, 1.0)
    x, y, z = cartesian(message.true_lat, message.true_lon, message.true_alt_m)
    reach_m = min(4300 * math.sqrt(alt_m) + _HILLTOP_HORIZON_M, _FURTHEST_M)
    refractivity = 315e-6 * 7350 / alt_m * (1 - math.exp(-alt_m / 7350))  # mean along the path
    slowness_s_m = (1 + refractivity) / 299_792_458
    instant = mix(message.key, int(message.time * 1000))
    square = _square(message)
    for i in range(neighbours.first[square], neighbours.first[square + 1]):
        if neighbours.distance_m[i] > reach_m + _SLACK_M:
            break
        row = neighbours.radio[i]
        radio, key, copy = radios[row], mix(instant, row), heard[count]
        dx, dy, dz = x - radio.x, y - radio.y, z - radio.z
        range_m = math.sqrt(dx * dx + dy * dy + dz * dz)
        luck = uniform(key, 0)
        if range_m > reach_m or luck > _survival(radio, math.inf):
            continue
        margin_db, copy.echo_s = _path(radio, dx, dy, dz, range_m)
        if radio.flaw == Flaw.INVENTS:
            margin_db, copy.echo_s = 20 * uniform(key, 1) - 6, 1e-3 * uniform(key, 2)
        elif margin_db < -5 * fading_db - 6:
            continue
        else:
            margin_db += message.power_db + fading_db * _fade(message, row, key)
        if margin_db + 0.3 * radio.gain_db < normal(key, 3) or luck > _survival(radio, margin_db):
            continue
        copy.time_s = message.time + range_m * slowness_s_m
        copy.message, copy.radio, copy.margin_db = index, row, margin_db
        count += 1
    return count


@inner
def _survival(radio: Record, margin_db: float) -> float:
    """The chance of escaping other transponders' replies. The stronger signal tends to win."""
    strength = min(margin_db / 16 - 0.5, 0.5)
    return float(radio.reliability * (1 + (1 - radio.reliability) * strength))


@inner
def _path(radio: Record, dx: float, dy: float, dz: float, range_m: float) -> tuple[float, float]:
    """Decibels above the decoding threshold before fading, and the delay from multipath."""
    axes = radio.axes
    east = axes[0, 0] * dx + axes[0, 1] * dy
    north = axes[1, 0] * dx + axes[1, 1] * dy + axes[1, 2] * dz
    up = axes[2, 0] * dx + axes[2, 1] * dy + axes[2, 2] * dz
    elevation = up / range_m + range_m / (8 * RADIUS_M)  # its sine; the air bends rays down
    lean = north / (abs(east) + abs(north) + 1e-3)  # stands in for the bearing, and is cheaper
    sector = (1 - lean if east > 0 else 3 + lean) * (SECTORS / 4)
    hidden = _between(radio.skyline, sector) - elevation
    shadow_db = min(max(hidden + 0.002, 0.0) * 2500, 60.0)  # 5 dB when grazing
    if shadow_db == 60.0:
        return -math.inf, 0.0
    off_beam_db = radio.null_db * max(elevation, 0.0) / (0.25 + abs(elevation))
    gain_db = _between(radio.pattern_db, sector) - off_beam_db - shadow_db
    return 8.686 * math.log(radio.range_m / range_m) + gain_db, _between(radio.echo_s, sector)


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
