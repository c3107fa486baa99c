"""How far one receiver hears on each bearing, by what has been learned of it."""

from typing import Final

import numpy as np

from skywatch.base.sphere import travelled
from skywatch.core.coverage.prospects import silences
from skywatch.core.engine.judging.fingerprint.crowd import masts_at
from skywatch.core.learning.cells.experience import from_bytes
from skywatch.core.model.cells import SECTORS, Cells
from skywatch.core.model.sites import Sites, make_sites

BEARINGS_DEG: Final = (np.arange(SECTORS) + 0.5) * 360 / SECTORS
_RANGES_KM: Final = np.arange(10, 501, 10)


def reach_km(sites: Sites, cells: Cells, row: int, height_m: float) -> list[int | None]:
    """Returns, for each of `BEARINGS_DEG`, the farthest at which it more often hears than not.

    That is None where it has heard no aircraft, since the model there is only a guess.
    """
    own = slice(row, row + 1)
    site, count = sites.places[row], SECTORS * len(_RANGES_KM)
    lat, lon = travelled(site["lat"], site["lon"], BEARINGS_DEG[:, None], _RANGES_KM)
    places = make_sites([""] * count, lat.ravel(), lon.ravel(), height_m).places
    aircraft = np.column_stack([places[name] for name in ("x", "y", "z", "alt_m")])
    masts, coverage = masts_at(sites.places[own]).repeat(count), cells.coverage[own].repeat(count)
    pairs = np.arange(count).repeat(2).reshape(-1, 2)
    is_heard = silences(masts, coverage, aircraft, pairs).reshape(SECTORS, -1) < 0.5
    is_known = from_bytes(cells.experience[own])["heard"][0].any(axis=1)
    farthest = (is_heard * _RANGES_KM).max(axis=1).tolist()
    return [km if known else None for km, known in zip(farthest, is_known, strict=True)]
