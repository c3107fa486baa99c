"""Writing recordings and other long tables a piece at a time."""

import contextlib
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq

from skywatch.base.jit import Array
from skywatch.core.intake.records import FRAME
from skywatch.offline.files.overlap import in_background

_GROUP_ROWS = 1 << 19


@contextlib.contextmanager
def table_writer(path: Path, schema: pa.Schema) -> Iterator[Callable[[pa.Table], None]]:
    """Write CSV if the name ends in .csv, else Parquet. The file appears only once it is whole."""
    unfinished = path.with_name(path.name + ".part")
    if is_csv := path.suffix.lower() == ".csv":
        schema = _for_spreadsheets(schema.empty_table()).schema
        writer = pyarrow.csv.CSVWriter(unfinished, schema)
    else:
        writer = pq.ParquetWriter(
            unfinished,
            schema,
            compression="lz4",
            store_schema=False,  # so that a dictionary of text is read as plain text
            use_dictionary=["receiver", "signal"],
            write_statistics=[f.name for f in schema if pa.types.is_primitive(f.type)],
        )
    held: list[pa.Table] = []
    rows = 0

    def write(table: pa.Table) -> None:
        nonlocal rows
        held.append(_for_spreadsheets(table) if is_csv else table)
        rows += len(table)
        if rows >= _GROUP_ROWS:
            write_group(pa.concat_tables(held))
            held.clear()
            rows = 0

    try:
        with writer, in_background(writer.write_table, 2) as write_group:
            yield write
            write_group(pa.concat_tables([schema.empty_table(), *held]))
        unfinished.replace(path)
    finally:
        unfinished.unlink(missing_ok=True)


@contextlib.contextmanager
def recording_writer(
    path: Path, ids: Sequence[str], with_id: bool = False, more: Sequence[pa.Field] = ()
) -> Iterator[Callable[..., None]]:
    """Gives a function that appends FRAME rows, whose `receiver` is an index into `ids`.

    A negative `id` is written as null. After the rows, it takes a column for each of `more`.
    """
    names = pa.array(ids, pa.string())

    def table(frames: Array, *others: pa.Array) -> pa.Table:
        columns = {"id": pa.array(frames["id"], mask=frames["id"] < 0)} if with_id else {}
        columns["receiver"] = pa.DictionaryArray.from_arrays(frames["receiver"].copy(), names)
        columns |= {name: frames[name] for name in ("server_time", "clock", "signal")}
        columns["frame"] = _frame_column(frames, path.suffix.lower() == ".csv")
        return pa.table(columns | dict(zip((each.name for each in more), others, strict=True)))

    empty = table(np.zeros(0, FRAME), *(pa.nulls(0, each.type) for each in more))
    with table_writer(path, empty.schema) as write:
        yield lambda *parts: write(table(*parts))


def as_text_cells(texts: pa.Array | pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
    """A spreadsheet would run a cell that begins as a formula does, so it gets an apostrophe."""
    return pc.replace_substring_regex(texts, r"^(\s*[=+\-@])", r"'\1")


def _for_spreadsheets(table: pa.Table) -> pa.Table:
    """A list becomes its items with spaces between them."""
    for place, (name, column) in enumerate(zip(table.column_names, table.columns, strict=True)):
        if pa.types.is_dictionary(column.type):
            column = column.cast(pa.string())
        if pa.types.is_list(column.type):
            column = pc.binary_join(column.cast(pa.list_(pa.string())), " ")
        if column.type == pa.string() and name != "frame":
            table = table.set_column(place, name, as_text_cells(column))
    return table


def _frame_column(frames: Array, as_hex: bool) -> pa.Array:
    rows, lengths = frames["data"], frames["length"]
    data = (rows if (lengths == 14).all() else rows[np.arange(14) < lengths[:, None]]).tobytes()
    offsets = np.append(0, np.cumsum(lengths, dtype=np.int64))
    kind = pa.binary()
    if as_hex:
        kind, data, offsets = pa.string(), data.hex().encode(), offsets * 2
    buffers = [None, pa.py_buffer(offsets.astype(np.int32)), pa.py_buffer(data)]
    return pa.Array.from_buffers(kind, len(frames), buffers)
