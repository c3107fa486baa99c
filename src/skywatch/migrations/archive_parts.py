"""Reads the parts of `archive/1`.

A part of receptions has the tables `entries`, `receptions` and `beats` (the uptimes), for a stretch
of time in every reception log. A part of verdicts has `entries` and `verdicts`, for one shard. In
both, `entry` is a row of `entries`.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import LOST, VERDICT, Outcome, Verdict
from skywatch.core.intake.records import RECEPTION
from skywatch.history.archive.tables.contents import Contents
from skywatch.history.archive.tables.entries import Row, rows_of
from skywatch.history.archive.tables.frames import Aircraft, among, heads_and_bodies
from skywatch.history.archive.tables.records import records_of, with_entries
from skywatch.history.archive.tables.verdicts import ticks_table

_LABELS = pa.array([verdict.name.lower() for verdict in sorted(Verdict)])
_NOT_FIELDS = ("verdict", "route_lat", "route_lon")


def decode(tables: dict[str, pa.Table], aircraft: Aircraft) -> Contents:
    """`entries` is needed, and any other table may be left out."""
    rows = rows_of(tables["entries"])
    contents = Contents(rows)
    if (table := tables.get("receptions")) is not None:
        table = _only(table, aircraft)
        receptions = _with_frames(table, RECEPTION)
        order = np.argsort(receptions["id"], kind="stable")
        contents = contents._replace(receptions=receptions.take(order))
    if (table := tables.get("beats")) is not None:
        uptimes = with_entries(table.drop_columns("entry"), rows, table["entry"].to_numpy())
        contents = contents._replace(others={"uptimes": uptimes})
    if (table := tables.get("verdicts")) is not None:
        contents = contents._replace(verdicts=ticks_table(_ticks(_only(table, aircraft), rows)))
    return contents


def _only(table: pa.Table, aircraft: Aircraft) -> pa.Table:
    if aircraft is None:
        return table
    return table.filter(among(aircraft)(heads_and_bodies(table["frame"])[0]))


def _with_frames(table: pa.Table, dtype: np.dtype[np.void]) -> Array:
    records = records_of(table, dtype)
    records["head"], records["body"] = heads_and_bodies(table["frame"])
    return records


def _ticks(table: pa.Table, rows: list[Row]) -> list[tuple[int, Outcome]]:
    table = table.sort_by([("entry", "ascending"), ("place", "ascending")])
    verdicts = _with_frames(table.drop_columns(list(_NOT_FIELDS)), VERDICT)
    verdicts["verdict"] = pc.index_in(table["verdict"].cast(pa.string()), _LABELS).to_numpy()
    verdicts["used"] = pc.list_value_length(table["receptions"]).to_numpy()
    entries, starts, counts = np.unique(table["entry"], return_index=True, return_counts=True)
    ticks = []
    for entry, start, count in zip(entries, starts, counts, strict=True):
        issued, model = table["issued"][start].as_py(), table["model"][start].as_py()
        used = pc.list_flatten(table["receptions"].slice(start, count)).to_numpy()
        outcome = Outcome(issued, model, verdicts[start:][:count], used, np.zeros(0, LOST), [])
        ticks.append((rows[entry].number, outcome))
    return ticks
