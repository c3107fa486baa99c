"""Where volunteers say their receivers are. Rows are only ever added, so a row names a receiver."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from skywatch.base.geo import to_point
from skywatch.base.jit import Array, kernel

SITE = np.dtype([(name, "f8") for name in ("lat", "lon", "alt_m", "x", "y", "z")], align=True)


class Sites(NamedTuple):
    ids: list[str]
    places: Array  # SITE


def make_sites(ids: Sequence[str], lat: ArrayLike, lon: ArrayLike, alt_m: ArrayLike) -> Sites:
    places = np.zeros(len(ids), SITE)
    places["lat"], places["lon"], places["alt_m"] = lat, lon, alt_m
    _locate(places)
    return Sites(list(ids), places)


def first_rows(ids: Sequence[str]) -> Array:
    """For each row, the first with its id. A receiver gets a new row when its site is corrected."""
    firsts: dict[str, int] = {}
    return np.array([firsts.setdefault(id_, row) for row, id_ in enumerate(ids)], np.int32)


@kernel
def _locate(places: Array) -> None:
    for place in places:
        place.x, place.y, place.z = to_point(place.lat, place.lon, place.alt_m)
