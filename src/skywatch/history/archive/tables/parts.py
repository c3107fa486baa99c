"""A part's contents as Parquet files, and back."""

from collections.abc import Callable, Iterator, Sequence
from itertools import chain
from typing import Final

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from skywatch.base.jit import Array
from skywatch.history.archive.manifest import File, Part
from skywatch.history.archive.sources import Fetched
from skywatch.history.archive.tables.contents import Contents
from skywatch.history.archive.tables.entries import entries_table, rows_of
from skywatch.history.archive.tables.frames import Aircraft, among, heads_of
from skywatch.history.archive.tables.linking import link, unlink, with_lists
from skywatch.history.archive.tables.records import with_receiver_ids
from skywatch.history.archive.tables.verdicts import compacted, expanded, ticks_table, with_floats
from skywatch.migrations import archive_parts

_ROWS: Final = 1 << 26  # long row groups and pages, for what is only ever read whole
_VERDICT_ROWS: Final = 1 << 16  # one aircraft's are together, and can be read alone
_PAGE_BYTES: Final = 8 << 20
_LINKED: Final = frozenset({"receptions", "verdicts"})
_SPARSE: Final = ("first_id", "lag_floor", "own_lag_s", "message", "own_frame")
_WITH_IDS: Final = ("receptions", "uptimes", "unplaced")
_REPEATING: Final = ("first_id", "lag_floor", "connection")  # in short runs, far apart in value
_ENCODINGS: Final = {
    "DELTA_BINARY_PACKED": (
        *("id", "receiver_row", "number", "entry"),
        *("tick", "seq", "receptions.list.element"),
    ),
    "BYTE_STREAM_SPLIT": (
        *("clock", "clock_step", "signal", "message", "lag_s", "own_lag_s", "stamp"),
        *("since", "through"),
        *("time", "lat", "lon", "resolution_km", "vertical_resolution_km", "altitude_ft"),
    ),
    "PLAIN": ("data", "frame", "flags", "used", "head", "body", *_REPEATING),
}
"""By column. Any other gets a dictionary. journal/archive-segments.md has each one's size."""
_NOISE: Final = ("clock", "clock_step", "signal", "frame", "data", *_REPEATING)
"""Effort gains nothing on these."""


def encode_part(
    part: Part, place: tuple[int, int], contents: Contents, receivers: Sequence[str]
) -> tuple[Part, dict[str, bytes]]:
    """The part with its files listed, and their bytes by name.

    `place` is the segment's number and the part's, which make each `message` unique in the archive.
    """
    whole = {"entries": entries_table(list(contents.entries)), **contents.others}
    files, data = {}, {}

    def add(name: str, pieces: Iterator[pa.Table]) -> None:
        pieces = filter(len, pieces)
        if name in _WITH_IDS:
            pieces = (with_receiver_ids(piece, receivers) for piece in pieces)
        if encoded := _parquet(name, pieces):
            files[name] = File.of(f"{name}-{place[1]}.parquet", encoded)
            data[files[name].name] = encoded

    for name, table in whole.items():
        add(name, iter([table]))
    if len(contents.receptions) or contents.verdicts:
        first_message = (place[0] % (1 << 22) << 40) + (place[1] << 32)
        receptions, verdicts = link(
            contents.receptions, compacted(contents.verdicts or ticks_table([])), first_message
        )
        add("verdicts", iter([verdicts]))
        del verdicts
        add("receptions", receptions)
    times = contents.times()
    return msgspec.structs.replace(part, files=files, times=times, times_have_others=True), data


def decode_part(
    fetched: Fetched,
    aircraft: Aircraft = None,
    receivers: frozenset[int] | None = None,
    judged: bool = True,
) -> Contents:
    """Only these aircraft's records. Receptions and verdicts must be fetched together.

    Other receivers' receptions may be left out, and so may the verdicts unless it is `judged`.
    """
    part, files = fetched
    if is_first_format(part):
        return archive_parts.decode(
            {name: table_of(data) for name, data in files.items()}, aircraft
        )
    tables = {name: table_of(data) for name, data in files.items() if name not in _LINKED}
    contents = Contents(rows_of(tables.pop("entries")) if "entries" in tables else ())
    if files.keys() & _LINKED:
        verdicts = stored_verdicts(files, aircraft, None if judged else ["frame", "message"])
        unlinked = unlink(stored_receptions(files), verdicts, aircraft, receivers=receivers)
        order = np.argsort(unlinked.receptions["id"], kind="stable")
        verdicts = _finished(with_lists(verdicts, unlinked)) if judged else None
        contents = contents._replace(receptions=unlinked.receptions.take(order), verdicts=verdicts)
    for name in ("squitters", "unplaced", "tracks"):
        if aircraft is not None and (table := tables.get(name)):
            tables[name] = table.filter(among(aircraft)(heads_of(table)))
    return contents._replace(others=tables)


def decode_verdicts(
    fetched: Fetched,
    aircraft: Aircraft = None,
    lists: bool = True,
    keep: Callable[[pa.Table], Array] | None = None,
) -> pa.Table:
    """Without `lists`, they have no column `receptions`, and need no file of those."""
    part, files = fetched
    if is_first_format(part):
        verdicts = decode_part(fetched, aircraft).verdicts or ticks_table([])
    else:
        verdicts = with_floats(stored_verdicts(files, aircraft))
    verdicts = verdicts.filter(keep(verdicts)) if keep else verdicts
    if not is_first_format(part):
        if lists and len(verdicts):
            verdicts = with_lists(verdicts, unlink(stored_receptions(files), verdicts, frozenset()))
        verdicts = _finished(verdicts)
    return verdicts if lists else verdicts.drop_columns("receptions")


def is_first_format(part: Part) -> bool:
    return part.kind in _LINKED


def stored_receptions(files: dict[str, bytes]) -> pa.Table:
    return table_of(files["receptions"]) if "receptions" in files else _none_stored()[0]


def stored_verdicts(
    files: dict[str, bytes], aircraft: Aircraft, columns: Sequence[str] | None = None
) -> pa.Table:
    if "verdicts" not in files:
        return _none_stored()[1]
    file = pq.ParquetFile(pa.py_buffer(files["verdicts"]))
    if aircraft is None:
        return _nullable(file.read(columns, use_threads=False))
    names, found = pa.array([f"{each:06x}" for each in aircraft], pa.string()), []
    coded = pq.ParquetFile(pa.py_buffer(files["verdicts"]), read_dictionary=["aircraft"])
    for group in range(file.num_row_groups):
        column = coded.read_row_group(group, ["aircraft"], use_threads=False)["aircraft"]
        if pc.any(wanted := pc.is_in(column, names)).as_py():
            found.append(file.read_row_group(group, columns, use_threads=False).filter(wanted))
    none = file.schema_arrow.empty_table()
    return _nullable(
        pa.concat_tables(found) if found else none.select(columns or none.column_names)
    )


def table_of(data: bytes) -> pa.Table:
    file = pq.ParquetFile(pa.py_buffer(data))
    wanted = [name for name in file.schema_arrow.names if name != "receiver"]
    return _nullable(file.read(wanted, use_threads=False))


def _nullable(table: pa.Table) -> pa.Table:
    return pa.table(table.columns, names=table.column_names)


def _finished(verdicts: pa.Table) -> pa.Table:
    order = np.argsort(verdicts["tick"].to_numpy(), kind="stable")
    return expanded(verdicts.drop_columns("message").take(order))


def _none_stored() -> tuple[pa.Table, pa.Table]:
    receptions, verdicts = link(Contents().receptions, compacted(ticks_table([])), 0)
    return next(receptions), verdicts


def _parquet(name: str, pieces: Iterator[pa.Table]) -> bytes:
    """Empty if there are none. Columns that can have no nulls are quicker if declared so."""
    if (first := next(pieces, None)) is None:
        return b""
    encodings = {column: encoding for encoding, names in _ENCODINGS.items() for column in names}
    names, sink = first.column_names, pa.BufferOutputStream()
    schema = pa.schema(
        field.with_nullable(field.name in _SPARSE or first[field.name].null_count > 0)
        for field in first.schema
    )
    with pq.ParquetWriter(
        sink,
        schema,
        compression="zstd",
        compression_level={column: 1 if column in _NOISE else 3 for column in names},
        write_batch_size=1 << 14,
        column_encoding=encodings,
        use_dictionary=[column for column in names if column not in encodings],
        dictionary_pagesize_limit=1 << 28,
        data_page_size=_PAGE_BYTES,
        max_rows_per_page=_ROWS,
        store_decimal_as_integer=True,
        write_statistics=["server_time", "time", "issued", "message"],
    ) as writer:
        for piece in chain([first], pieces):
            group_rows = _VERDICT_ROWS if name == "verdicts" else _ROWS
            writer.write_table(pa.table(piece.columns, schema=schema), group_rows)
    return bytes(sink.getvalue())
