"""Each aircraft's latest claim, where it really is, and whether it is in trouble."""

import math
from typing import Final

import numpy as np

from skywatch.base.geo import Point, distance_m, dot, moved
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.samples import DOUBTED, JUMPED, SUSPECT
from skywatch.core.intake.records import HEARSAY
from skywatch.core.learning.aircraft import NO_ROW, row_of

EARTH_M: Final = 6_371e3

_FRESH_S: Final = 20.0
_HEARD_WITHIN_M: Final = 150e3  # of the middle of its hearers, as a rule
_DISPLACED_M: Final = 10e3
_MOST_SAMPLES: Final = 16

SIGHTING = np.dtype(
    [
        ("time", "f8"),
        ("struck", "f8"),  # since when it has been suspect or has stayed where it jumped; or 0
        ("claim", "f8", 3),  # unit vectors from the Earth's centre
        ("place", "f8", 3),  # where it really is, as best known
        ("heard", "f8", 3),  # the middle of its hearers, over its last `samples`
        ("samples", "f4"),
        ("error_m", "f4"),  # how far `place` may be from that of another aircraft beside it
        ("pair", "i8"),  # names its hearers for as long as they are just two; else negative
        ("aircraft", "u4"),
        ("speed_m_s", "f4"),
        ("doubted", "?"),
        ("located", "?"),  # its place is more than the middle of its hearers
        ("displaced", "?"),  # it is known to be far from its claim
    ],
    align=True,
)


@kernel
def note(sightings: Array, messages: Array, copies: Array, places: Array) -> None:
    """What only one receiver heard is left out."""
    for message in messages:
        row = row_of(sightings, message.aircraft, message.time)
        if row == NO_ROW or message.hearers < 2:
            continue
        own = copies[message.first : message.first + message.count]
        middle, pair = _hearers(own, places)
        if pair == 0:
            continue
        sighting = sightings[row]
        if sighting.aircraft != message.aircraft or message.time - sighting.time > _FRESH_S:
            sighting.aircraft, sighting.struck, sighting.pair = message.aircraft, 0.0, pair
            sighting.samples = 0
        if pair != sighting.pair or pair < 0:
            sighting.pair = -1 - int(message.aircraft)
        sighting.samples = min(sighting.samples + 1, _MOST_SAMPLES)
        for axis in range(3):
            sighting.heard[axis] += (_unit(middle)[axis] - sighting.heard[axis]) / sighting.samples
        _describe(sighting, message)


@inner
def _hearers(copies: Array, places: Array) -> tuple[Point, int]:
    """The middle of a message's witnesses, and their `pair`: 0 if they are fewer, -1 if more."""
    total, count, lowest, highest = (0.0, 0.0, 0.0), 0, len(places), 0
    for copy in copies:
        if not copy.flags & HEARSAY:
            place = places[copy.receiver]
            total, count = moved(total, (place.x, place.y, place.z), 1.0), count + 1
            lowest, highest = min(lowest, copy.receiver), max(highest, copy.receiver)
    return total, 0 if count < 2 else -1 if count > 2 else highest << 32 | lowest


@inner
def _describe(sighting: Record, message: Record) -> None:
    claim = place = _unit((float(message.x), float(message.y), float(message.z)))
    struck, radius_m = message.standing & (SUSPECT | JUMPED), 0.0
    if struck and message.true_radius_m < _HEARD_WITHIN_M:
        true = float(message.true_x), float(message.true_y), float(message.true_z)
        place, radius_m = _unit(true), message.true_radius_m
    elif struck or message.standing & DOUBTED:
        heard = sighting.heard
        place, radius_m = _unit((heard[0], heard[1], heard[2])), _HEARD_WITHIN_M
    for axis in range(3):
        sighting.claim[axis], sighting.place[axis] = claim[axis], place[axis]
    sighting.time = message.time
    sighting.struck = (sighting.struck or message.time) if struck else 0.0
    sighting.doubted = message.standing & DOUBTED
    sighting.located = radius_m < _HEARD_WITHIN_M
    sighting.error_m = radius_m if sighting.located else radius_m / math.sqrt(sighting.samples)
    sighting.displaced = EARTH_M * distance_m(claim, place) > radius_m + _DISPLACED_M
    velocity = float(message.velocity[0]), float(message.velocity[1]), float(message.velocity[2])
    sighting.speed_m_s = math.sqrt(dot(velocity, velocity))


@inner
def _unit(point: Point) -> Point:
    return moved((0.0, 0.0, 0.0), point, 1.0 / math.sqrt(dot(point, point)))


def current(sightings: Array, now: float) -> Array:
    return sightings.compress(sightings["time"] > now - _FRESH_S)


def within(points: Array, middles: Array, radius_m: float | Array) -> Array:
    """Which unit vectors are this near to a middle; by middle first, if there are several."""
    return np.asarray(middles @ points.T >= np.cos(np.asarray(radius_m) / EARTH_M))


def independent(sightings: Array) -> int:
    """How many aircraft these are, if all that only the same two receivers heard count as one.

    So two feeders cannot make a zone between them.
    """
    return len(np.unique(sightings["pair"]))
