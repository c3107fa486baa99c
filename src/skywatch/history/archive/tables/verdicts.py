"""Verdicts and track points as archived: the API's columns, counts of evidence, and the tick."""

from collections.abc import Sequence
from typing import Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base import edition
from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.outcome import VERDICT, Outcome, with_verdicts
from skywatch.core.engine.tables import track_table, verdict_table
from skywatch.history.archive.tables.frames import Aircraft, among, from_hex, to_hex
from skywatch.migrations.verdict_columns import FROM_EDITION_3, with_every_column

NOT_IN_API: Final = ("witnesses", "unexpected", "missing", "tick")

_DIGITS: Final = {
    "time": (13, 3),
    "lat": (9, 6),
    "lon": (9, 6),
    "resolution_km": (9, 2),
    "vertical_resolution_km": (9, 2),
}
"""In all, and after the point. As decimals these take a third of the room."""


def ticks_table(ticks: Sequence[tuple[int, Outcome]], aircraft: Aircraft = None) -> pa.Table:
    """Each tick is its entry's number and its outcome."""
    outcomes = [outcome for _, outcome in ticks]
    if aircraft is not None:
        keep = among(aircraft)
        outcomes = [with_verdicts(o, np.flatnonzero(keep(o.verdicts["head"]))) for o in outcomes]
    table, rows = verdict_table(*outcomes), join([each.verdicts for each in outcomes], VERDICT)
    for name in NOT_IN_API[:-1]:
        table = table.append_column(name, [rows[name].copy()])
    numbers = np.array([number for number, _ in ticks], np.int64)
    return table.append_column("tick", [numbers.repeat([len(each.verdicts) for each in outcomes])])


def points_table(ticks: Sequence[tuple[int, Outcome]]) -> pa.Table:
    numbers = np.array([number for number, _ in ticks], np.int64)
    column = numbers.repeat([len(outcome.tracks) for _, outcome in ticks])
    return track_table(*(outcome for _, outcome in ticks)).append_column("tick", [column])


def compacted(table: pa.Table) -> pa.Table:
    """Only a late verdict's id does not follow from its other fields."""
    late_ids = pc.if_else(table["seq"].is_null(), table["id"], None)
    table = replaced(table, "frame", from_hex(table["frame"])).set_column(0, "late_id", late_ids)
    for name, digits in _DIGITS.items():
        table = replaced(table, name, _decimals(table[name], *digits))
    return table if edition.in_force >= 3 else table.drop_columns(list(FROM_EDITION_3))


def with_floats(table: pa.Table) -> pa.Table:
    for name in _DIGITS.keys() & table.column_names:
        if pa.types.is_decimal(table[name].type):
            table = replaced(table, name, _floats(table[name].combine_chunks()))
    return table


def expanded(table: pa.Table) -> pa.Table:
    table = replaced(with_floats(table), "frame", to_hex(table["frame"]))
    if "late_id" in table.column_names:
        second = pc.floor(table["issued"]).cast(pa.int64())
        fields = (table["aircraft"], table["seq"], table["revision"], second)
        usual = pc.binary_join_element_wise(*(each.cast(pa.string()) for each in fields), "-")
        table = table.set_column(0, "id", pc.coalesce(table["late_id"], usual))
    return with_every_column(table)


def replaced(table: pa.Table, name: str, column: pa.Array | pa.ChunkedArray) -> pa.Table:
    return table.set_column(table.column_names.index(name), name, column)


def _decimals(column: pa.ChunkedArray, precision: int, scale: int) -> pa.Array:
    """Or the floats as they are, unless every one of them would come back exactly."""
    floats = column.combine_chunks()
    values = floats.fill_null(0).to_numpy()
    units = np.rint(values * 10.0**scale)
    if not ((units / 10.0**scale == values) & (np.abs(units) < 10**precision)).all():
        return floats
    low = units.astype(np.int64)
    buffers = [floats.is_valid().buffers()[1], pa.py_buffer(np.stack([low, low >> 63], 1).ravel())]
    return pa.Array.from_buffers(pa.decimal128(precision, scale), len(low), buffers)


def _floats(decimals: pa.Array) -> pa.Array:
    words = np.frombuffer(decimals.buffers()[1] or b"", np.int64)[2 * decimals.offset :: 2]
    missing: Array = decimals.is_null().to_numpy(zero_copy_only=False)
    return pa.array(words[: len(decimals)] / 10.0**decimals.type.scale, mask=missing)
