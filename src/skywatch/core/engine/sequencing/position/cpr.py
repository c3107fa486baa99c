"""Compact Position Reporting and altitude in an airborne position message (ICAO Doc 9871, C.2.6).

The 56-bit body holds, from the top: type code 5, status 3, altitude 12, time flag 1, parity of
the format 1, latitude 17, longitude 17. Nothing here doubts a position: a jump decodes as sent.
"""

import math

import numpy as np

from skywatch.base.jit import inner
from skywatch.core.intake.frames import has_position as has_position

FOOT_M = 0.3048
_ZONE = 1 / (1 << 17)

# The widest containment radius of each type code (DO-260B, table 2-14), up to 10 km. Beyond that
# a position is checked whatever the aircraft says, or a spoof could hide behind "unknown".
_DECLARED_M = np.zeros(32)
_DECLARED_M[[13, 14, 15]] = 1111.2, 1852.0, 3704.0
_DECLARED_M[[16, 17, 18, 22]] = 10_000.0

# The latitudes above which the count of longitude zones falls below 59, 58, ... 2.
_EDGES = np.round(
    [
        math.degrees(math.acos(math.sqrt(ratio)))
        for zones in range(59, 1, -1)
        for ratio in [(1 - math.cos(math.pi / 30)) / (1 - math.cos(2 * math.pi / zones))]
    ]
    + [math.inf],
    8,
)
_EDGES_BELOW_DEGREE = np.searchsorted(_EDGES, np.arange(91))


@inner
def is_odd(body: int) -> int:
    return body >> 34 & 1


@inner
def type_code(body: int) -> int:
    return body >> 51


@inner
def declared_error_m(body: int) -> float:
    """How far out the type code says that the position may be, if that is unusually far."""
    return float(_DECLARED_M[type_code(body)])


@inner
def decode_near(body: int, lat: float, lon: float) -> tuple[float, float]:
    """The position nearest to a reference. It is the claim only if that is within 330 km."""
    odd = is_odd(body)
    lat = _nearest(lat, (body >> 17 & 0x1FFFF) * _ZONE, 360.0 / (60 - odd))
    if abs(lat) > 90.0 or not has_position(body):
        return math.nan, math.nan
    lon = _nearest(lon, (body & 0x1FFFF) * _ZONE, 360.0 / max(_zones(lat) - odd, 1))
    return lat, _wrapped(lon)


@inner
def decode_pair(body: int, other: int) -> tuple[float, float]:
    """The position of `body`, given a message of the other parity sent within 5 km of it."""
    if not has_position(body) or not has_position(other):
        return math.nan, math.nan
    odd = is_odd(body)
    even_body, odd_body = (other, body) if odd else (body, other)
    even_y, odd_y = (even_body >> 17 & 0x1FFFF) * _ZONE, (odd_body >> 17 & 0x1FFFF) * _ZONE
    row = math.floor(59 * even_y - 60 * odd_y + 0.5)
    even_lat = _wrapped(360.0 / 60 * (row % 60 + even_y))
    odd_lat = _wrapped(360.0 / 59 * (row % 59 + odd_y))
    if max(abs(even_lat), abs(odd_lat)) > 90.0 or _zones(even_lat) != _zones(odd_lat):
        return math.nan, math.nan
    zones = _zones(even_lat)
    even_x, odd_x = (even_body & 0x1FFFF) * _ZONE, (odd_body & 0x1FFFF) * _ZONE
    column = math.floor(even_x * (zones - 1) - odd_x * zones + 0.5)
    zones = max(zones - odd, 1)
    lon = 360.0 / zones * (column % zones + (odd_x if odd else even_x))
    return (odd_lat if odd else even_lat), _wrapped(lon)


@inner
def altitude_m(body: int) -> float:
    """NaN if the message gives none."""
    code = body >> 36 & 0xFFF
    if code & 0x10:
        return (((code & 0xFE0) >> 1 | code & 0xF) * 25 - 1000) * FOOT_M
    # Gillham code, C1 A1 C2 A2 C4 A4 B1 Q B2 D2 B4 D4: two Gray codes, of 500 ft and of 100 ft.
    five_hundreds = hundreds = 0
    for bit in (2, 0, 10, 8, 6, 5, 3, 1):
        five_hundreds = five_hundreds << 1 | (five_hundreds ^ code >> bit) & 1
    for bit in (11, 9, 7):
        hundreds = hundreds << 1 | (hundreds ^ code >> bit) & 1
    if hundreds == 0 or hundreds == 5 or hundreds == 6:
        return math.nan
    hundreds = min(hundreds, 5)
    if five_hundreds & 1:
        hundreds = 6 - hundreds
    return (five_hundreds * 500 + hundreds * 100 - 1300) * FOOT_M


@inner
def _zones(lat: float) -> int:
    passed = _EDGES_BELOW_DEGREE[int(abs(lat))]
    while abs(lat) > _EDGES[passed]:
        passed += 1
    return int(59 - passed)


@inner
def _nearest(reference: float, fraction: float, zone: float) -> float:
    return zone * (math.floor(reference / zone - fraction + 0.5) + fraction)


@inner
def _wrapped(degrees: float) -> float:
    return degrees - 360.0 * math.floor(degrees / 360.0 + 0.5)
