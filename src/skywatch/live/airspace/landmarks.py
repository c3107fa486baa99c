"""Aerodromes and towns. The first call of each reads its data, so make it in a thread."""

import functools
import re
import statistics
from pathlib import Path
from typing import Any, Final, NamedTuple

import airportsdata
import msgspec
import numpy as np
import shapely

from skywatch.base.jit import Array
from skywatch.base.sphere import KM_PER_NM, apart_km, course

MOST_AERODROMES: Final = 20

_TOWNS: Final = Path(__file__).parents[1] / "console/vendor/geonames/towns.json"
_POINTS: Final = "north north-east east south-east south south-west west north-west".split()  # noqa: SIM905
_TOLD: Final = "icao", "iata", "name", "lat", "lon"
_ONE_LETTER_STATES: Final = "CKY"
_OFFSHORE_DEGREES: Final = 5.0  # an oceanic FIR may hold no aerodrome
_IN_TOWN_KM: Final = 10.0
_FARTHEST_TOWN_KM: Final = 500.0
_AS_NEAR: Final = 1.5  # a larger town is better known, if it is no more than this times as far


class _Places(NamedTuple):
    rows: list[Any]
    lat: Array
    lon: Array


def aerodromes_within(lat: float, lon: float, radius_km: float) -> list[dict[str, Any]]:
    """Returns the nearest that have an IATA code, which leaves out most airstrips."""
    aerodromes = _aerodromes()
    distances_km = apart_km(lat, lon, aerodromes.lat, aerodromes.lon)
    inside = np.flatnonzero(distances_km <= radius_km)
    nearest = (aerodromes.rows[row] for row in inside[distances_km[inside].argsort()])
    return [{name: it[name] for name in _TOLD} for it in nearest if it["iata"]][:MOST_AERODROMES]


def state_of(code: str, within: shapely.Geometry | None = None) -> str | None:
    """Of the aerodromes whose codes are most like a FIR's. `within` asks that one be near there.

    Two letters do not tell: UM is Belarus and Kaliningrad, and India has four pairs.
    """
    for letters in (1,) if code[0] in _ONE_LETTER_STATES else (3, 2):
        alike = [each for each in _aerodromes().rows if each["icao"].startswith(code[:letters])]
        places = shapely.points(np.reshape([(it["lon"], it["lat"]) for it in alike], (-1, 2)))
        if alike and (not within or shapely.dwithin(within, places, _OFFSHORE_DEGREES).any()):
            return str(statistics.mode(each["country"] for each in alike))
    return None


def aerodrome_named(code: str) -> dict[str, Any] | None:
    """By its ICAO or IATA code."""
    return _by_code().get(code.strip().upper())


def place_in_words(lat: float, lon: float) -> str | None:
    """Returns such as "25 NM north-east of Tallinn", or None far from any town."""
    towns = _towns()
    distances_km = apart_km(lat, lon, towns.lat, towns.lon)
    if distances_km.min() > _FARTHEST_TOWN_KM:
        return None
    row = np.argmax(distances_km <= max(_AS_NEAR * distances_km.min(), _IN_TOWN_KM))
    if distances_km[row] <= _IN_TOWN_KM:
        return f"over {towns.rows[row]}"
    point = _POINTS[round(course(towns.lat[row], towns.lon[row], lat, lon) / 45) % 8]
    return f"{distances_km[row] / KM_PER_NM:.0f} NM {point} of {towns.rows[row]}"


@functools.cache
def _aerodromes() -> _Places:
    """The table makes a code up for one that has none, and those are not four letters."""
    every = map(dict[str, Any], airportsdata.load("ICAO").values())
    coded = (each for each in every if re.fullmatch("[A-Z]{4}", each["icao"]))
    rows = [{name: each[name] for name in (*_TOLD, "country")} for each in coded]
    return _Places(rows, *np.array([(each["lat"], each["lon"]) for each in rows]).T)


@functools.cache
def _by_code() -> dict[str, dict[str, Any]]:
    rows = [*map(dict[str, Any], airportsdata.load("IATA").values()), *_aerodromes().rows]
    return {each[code]: each for each in rows for code in ("iata", "icao") if each[code]}


@functools.cache
def _towns() -> _Places:
    """The largest come first."""
    names, lat, lon = zip(*msgspec.json.decode(_TOWNS.read_bytes()), strict=True)
    return _Places([*names], np.array(lat), np.array(lon))
