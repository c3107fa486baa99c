"""Coverage as it really was: how many messages got each verdict, by cell and band of levels."""

import asyncio
from collections.abc import AsyncIterator
from typing import Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base import hexagons
from skywatch.formats.reports import BAND_FLOORS_FL

_KEYS: Final = ["cell", "floor_fl"]
_VERDICTS: Final = "clean", "suspect", "insufficient_coverage"
_PLACE_DEGREES: Final = 0.02  # positions are rounded to this, so that few need their cell found
_SCHEMA: Final = pa.schema(
    [
        *((name, pa.int64()) for name in (*_KEYS, *_VERDICTS)),
        ("coarsest_clean_km", pa.float64()),
    ]
)


async def by_cell(verdicts: AsyncIterator[pa.Table]) -> pa.Table:
    """A suspect counts where the crowd put it, and not at all if that is unknown."""
    parts = [await asyncio.to_thread(_counted, table) async for table in verdicts]
    whole = _added(pa.concat_tables([_SCHEMA.empty_table(), *parts])).sort_by(
        [(name, "ascending") for name in _KEYS]
    )
    cells = whole["cell"].to_numpy()
    lat, lon = hexagons.middles(cells).round(3).T.copy()
    named = {"cell": pa.array(hexagons.names(cells), pa.string()), "lat": lat, "lon": lon}
    return pa.table(named | {name: whole[name] for name in _SCHEMA.names[1:]})


def _counted(table: pa.Table) -> pa.Table:
    table = table.filter(pc.equal(table["revision"], 0))
    verdict = table["verdict"].cast(pa.string())
    lat, lon = (
        pc.if_else(pc.equal(verdict, "suspect"), table[f"true_{name}"], table[name]).to_numpy()
        for name in ("lat", "lon")
    )
    is_placed = np.isfinite(lat)
    rounded = (lat[is_placed] / _PLACE_DEGREES).round() + 1j * (
        lon[is_placed] / _PLACE_DEGREES
    ).round()
    places, rows = np.unique(rounded * _PLACE_DEGREES, return_inverse=True)
    level = table["altitude_ft"].cast(pa.float64()).to_numpy()[is_placed] / 100
    floors = np.array(BAND_FLOORS_FL)[np.searchsorted(BAND_FLOORS_FL[1:], level, "right")]
    columns = [
        hexagons.cells_at(places.real, places.imag)[rows],
        pa.array(floors, mask=np.isnan(level)),
        *(pc.equal(verdict, name).filter(is_placed).cast(pa.int64()) for name in _VERDICTS),
        table["resolution_km"].filter(is_placed).cast(pa.float64()),
    ]
    return _added(pa.table(columns, schema=_SCHEMA))


def _added(table: pa.Table) -> pa.Table:
    totals = [*((name, "sum") for name in _VERDICTS), ("coarsest_clean_km", "max")]
    added = table.group_by(_KEYS).aggregate(totals)
    return added.select([*_KEYS, *map("_".join, totals)]).rename_columns(_SCHEMA.names)
