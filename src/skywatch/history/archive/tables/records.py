"""Arrays of records as tables, with a column for each field."""

from collections.abc import Collection, Sequence
from typing import Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.cache import prefetch
from skywatch.base.jit import Array, kernel
from skywatch.base.records import join
from skywatch.history.archive.tables.entries import Row

_BLOCK_ROWS: Final = 8192  # few enough to stay in the cache while their fields are taken apart
_AHEAD: Final = 16  # rows


def columns_of(records: Array, order: Array, without: Collection[str] = ()) -> dict[str, Array]:
    """In this order of rows. The field `receiver` is the column `receiver_row`."""
    names = [name for name in records.dtype.names or () if name not in without]
    columns = {_column_name(name): np.empty(len(order), records.dtype[name]) for name in names}
    room = np.empty(min(len(order), _BLOCK_ROWS), records.dtype)
    source, target = (_words(each) for each in (np.ascontiguousarray(records), room))
    for start in range(0, len(order), _BLOCK_ROWS):
        _gather(source, rows := order[start : start + _BLOCK_ROWS], target)
        for name, column in zip(names, columns.values(), strict=True):
            column[start : start + _BLOCK_ROWS] = room[name][: len(rows)]
    return columns


def _words(records: Array) -> Array:
    return records.view(np.uint64).reshape(-1, records.itemsize // 8)


@kernel
def _gather(source: Array, rows: Array, target: Array) -> None:
    for place, row in enumerate(rows):
        prefetch(source[rows[min(place + _AHEAD, len(rows) - 1)]], 0, 1)
        for word in range(source.shape[1]):
            target[place, word] = source[row, word]


def records_of(table: pa.Table, dtype: np.dtype[np.void]) -> Array:
    """A field that the table lacks is zero."""
    records = np.zeros(len(table), dtype)
    names = [name for name in dtype.names or () if _column_name(name) in table.column_names]
    columns = [table[_column_name(name)].to_numpy() for name in names]
    for start in range(0, len(table), _BLOCK_ROWS):
        block = records[start : start + _BLOCK_ROWS]
        for name, column in zip(names, columns, strict=True):
            block[name] = column[start : start + _BLOCK_ROWS]
    return records


def by_receiver(records: Array) -> Array:
    """An order that keeps each receiver's rows together, and in their order."""
    receivers = records["receiver"].astype(np.int64)
    counts, order = np.bincount(receivers), np.empty(len(records), np.int64)
    _line_up(receivers, counts.cumsum() - counts, order)
    return order


@kernel
def _line_up(receivers: Array, ends: Array, order: Array) -> None:
    for row, receiver in enumerate(receivers):
        order[ends[receiver]] = row
        ends[receiver] += 1


def entry_table(rows: Sequence[Row], arrays: Sequence[Array], key: str) -> pa.Table:
    """Each entry's records, sorted by `receiver` or `head`, with the columns `log` and `entry`."""
    records = join(arrays)
    if key == "receiver":
        order = by_receiver(records)
    else:  # an aircraft's frames of all kinds stay in their order, for replay
        order = np.argsort(records[key] & 0xFFFFFF, kind="stable")
    places = np.repeat(np.arange(len(rows)), list(map(len, arrays)))[order]
    return with_entries(pa.table(columns_of(records, order)), rows, places)


def with_entries(table: pa.Table, rows: Sequence[Row], places: Array) -> pa.Table:
    logs = pa.array([row.log for row in rows], pa.string()).dictionary_encode()
    numbers = np.array([row.number for row in rows], np.int64)
    return table.append_column("log", logs.take(places)).append_column("entry", [numbers[places]])


def with_receiver_ids(table: pa.Table, ids: Sequence[str]) -> pa.Table:
    """For people who read the files. Skywatch itself reads `receiver_row`."""
    rows = table["receiver_row"].combine_chunks()
    least, most = (each.as_py() for each in pc.min_max(rows).values())
    names = pa.array(ids[least : most + 1], pa.string())
    named = pa.DictionaryArray.from_arrays(rows.to_numpy() - np.int32(least), names)
    return table.add_column(0, "receiver", named)


def _column_name(field: str) -> str:
    return "receiver_row" if field == "receiver" else field
