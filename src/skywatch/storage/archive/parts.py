"""A part: some entries of some logs, as a few Parquet files that are written and read together.

Receptions, uptimes and verdicts get tables of their own. The `entries` table has a row for each
entry, holding whatever is left of it, so that the entry can be put together again.
"""

import hashlib
from typing import Final, Literal, NamedTuple, TypeAlias

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from skywatch.base.errors import FormatError

Kind: TypeAlias = Literal["receptions", "verdicts", "whole"]
Tables: TypeAlias = dict[str, pa.Table]

_COUNTING: Final = ("id", "number", "entry", "seq", "receptions.list.element")
_ROWS = 1 << 26  # one row group and long pages, since a part is only ever read whole


class Row(NamedTuple):
    log: str
    number: int
    data: bytes


class File(msgspec.Struct, frozen=True):
    name: str
    size: int
    sha256: str

    def matches(self, data: bytes) -> bool:
        return hashlib.sha256(data).hexdigest() == self.sha256


class Part(msgspec.Struct, frozen=True):
    kind: Kind
    ranges: dict[str, tuple[int, int]]  # by log: the first entry and the last
    files: dict[str, File]  # by table


class Manifest(msgspec.Struct, frozen=True):
    """Lists a segment's files."""

    parts: list[Part]
    thinned: bool = False  # only what incidents need is left
    format: Literal["archive/1"] = "archive/1"

    @property
    def files(self) -> list[File]:
        return [file for part in self.parts for file in part.files.values()]


class _Sealed(msgspec.Struct):
    sha256: str
    manifest: msgspec.Raw


def encode_manifest(manifest: Manifest) -> bytes:
    text = msgspec.json.encode(manifest)
    return msgspec.json.encode(_Sealed(hashlib.sha256(text).hexdigest(), msgspec.Raw(text)))


def decode_manifest(data: bytes) -> Manifest:
    try:
        sealed = msgspec.json.decode(data, type=_Sealed)
        if hashlib.sha256(sealed.manifest).hexdigest() != sealed.sha256:
            raise FormatError("damaged manifest: its checksum is wrong")
        return msgspec.json.decode(sealed.manifest, type=Manifest)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise FormatError(f"damaged manifest: {error}") from error


def entries_table(rows: list[Row]) -> pa.Table:
    logs, numbers, data = zip(*rows, strict=True)
    return pa.table({"log": logs, "number": numbers, "data": pa.array(data, pa.large_binary())})


def rows_of(entries: pa.Table) -> list[Row]:
    return list(map(Row, *(entries[name].to_pylist() for name in Row._fields)))


def encode_part(kind: Kind, index: int, tables: Tables) -> tuple[Part, dict[str, bytes]]:
    """The part, and its files' contents by name. Each log's entries must be in order."""
    ranges: dict[str, tuple[int, int]] = {}
    entries = tables["entries"]
    for log, number in zip(entries["log"].to_pylist(), entries["number"].to_pylist(), strict=True):
        ranges[log] = ranges.get(log, (number,))[0], number
    files, contents = {}, {}
    for name, table in tables.items():
        data = _parquet(table)
        files[name] = File(f"{name}-{index}.parquet", len(data), hashlib.sha256(data).hexdigest())
        contents[files[name].name] = data
    return Part(kind, ranges, files), contents


def decode_table(data: bytes) -> pa.Table:
    return pq.ParquetFile(pa.py_buffer(data)).read(use_threads=False)


def _parquet(table: pa.Table) -> bytes:
    """Uses only encodings that every Parquet reader knows."""
    encodings = dict.fromkeys(_COUNTING, "DELTA_BINARY_PACKED") | {"data": "PLAIN"}
    for field in table.schema:
        if pa.types.is_floating(field.type) and field.name not in ("server_time", "issued"):
            encodings[field.name] = "BYTE_STREAM_SPLIT"
        elif pa.types.is_fixed_size_binary(field.type):
            encodings[field.name] = "PLAIN"
    sink = pa.BufferOutputStream()
    pq.write_table(
        table,
        sink,
        compression="zstd",
        compression_level=3,
        column_encoding=encodings,
        use_dictionary=[name for name in table.column_names if name not in encodings],
        dictionary_pagesize_limit=1 << 28,
        row_group_size=_ROWS,
        max_rows_per_page=_ROWS,
        write_statistics=["server_time", "time", "aircraft", "id"],
    )
    return bytes(sink.getvalue())
