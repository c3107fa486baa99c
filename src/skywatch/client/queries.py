"""The filters that the client's searches take."""

from collections.abc import Collection, Mapping
from typing import TypedDict
from urllib.parse import urlencode


class Period(TypedDict, total=False):
    since: float  # Unix seconds
    until: float


class _Flights(Period, total=False):
    aircraft: str | Collection[str]


class Export(_Flights, total=False):
    bbox: tuple[float, float, float, float]  # west, south, east, north
    incident: str
    area_event: str


class Spells(_Flights, total=False):
    callsign: str | Collection[str]
    area_event: str
    limit: int  # of each page


def query_of(wanted: Mapping[str, object]) -> str:
    """Several values of one filter are joined with commas."""
    return urlencode({name: _joined(value) for name, value in wanted.items()})


def _joined(value: object) -> object:
    if isinstance(value, Collection) and not isinstance(value, str):
        return ",".join(map(str, value))
    return value
