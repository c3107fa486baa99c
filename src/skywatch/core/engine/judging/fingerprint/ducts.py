"""Tells a spoofed aircraft from an honest one that a duct brings in from beyond the horizon.

A spoofed aircraft is heard as any other is, and so fits its true place. A duct picks its own
hearers, and fits no place.
"""

from typing import Final

from skywatch.base.geo import Point, distance_m
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.fingerprint.crowd import Crowd
from skywatch.core.engine.judging.fingerprint.locate import search
from skywatch.core.engine.judging.fingerprint.panel import Scratch, Witness

_LONGEST_M: Final = 1.2e6

# Fits are in nats for each hearer.
_DUCTED_FIT: Final = -3.5
_ON_THE_WAY_M, _ON_THE_WAY_FIT = 20e3, -2.9
"""A duct that reaches only the nearest receivers half fits a place between them and the claim."""
_LOW_HEIGHTS_KM: Final = (0.4, 1.5)  # at which an aircraft may be, whatever it claims
_EXTRA_IF_LOW: Final = 1.0  # since a low place explains a duct's silent receivers too


@inner
def is_beyond_horizon(hearers: Rows[Witness], from_hearers_m: float) -> bool:
    """For most of them, and within a duct's reach. It is of the place last aimed at."""
    beyond = 0
    for witness in hearers:
        beyond += witness.band <= 0 or witness.sight <= 1
    return 2 * beyond > len(hearers) and from_hearers_m < _LONGEST_M


@inner
def spare_fit(
    scratch: Scratch, hearers: int, size: int, claim: Point, centre: Point, crowd: Crowd
) -> float:
    """By how much the place last fitted, or else a low one, fits better than any would a duct."""
    place = scratch.places[0]
    nearer_m = distance_m(claim, centre) - distance_m(claim, (place.x, place.y, place.z))
    best = place.fit / hearers
    for low_km in _LOW_HEIGHTS_KM:
        low = search(scratch, hearers, size, centre, low_km, crowd)[2]
        best = max(best, low / hearers - _EXTRA_IF_LOW)
    return best - (_ON_THE_WAY_FIT if nearer_m > _ON_THE_WAY_M else _DUCTED_FIT)
