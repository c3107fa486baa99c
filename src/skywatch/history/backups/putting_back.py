"""Adds a backup's own entries to a segment that the cluster thinned before it could be copied.

Thinning keeps all of some aircraft and nothing of the rest. So the rest can follow as further
parts, and a second attempt finds nothing to add.
"""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.cluster import logs
from skywatch.history.archive.manifest import Manifest, Part
from skywatch.history.archive.shelf import Shelf, put
from skywatch.history.archive.tables import contents
from skywatch.history.archive.tables.contents import Contents
from skywatch.history.archive.tables.entries import Row, ranges_of
from skywatch.history.archive.tables.frames import from_hex, heads_and_bodies, heads_of
from skywatch.history.archive.tables.parts import decode_part, encode_part

_ADDRESS = 0xFFFFFF


def put_back(
    shelf: Shelf, name: str, number: int, rows: dict[str, list[Row]], receivers: Sequence[str]
) -> None:
    """`rows` are entries of that segment, by log."""
    manifest = shelf.manifest(name)
    assert manifest
    files = {file.name: shelf.read(name, file.name) for file in manifest.files}
    kept = [np.zeros(0, np.uint32)]
    for part in (part for part in manifest.parts if part.kind == "traffic"):
        tables = {table: files[file.name] for table, file in part.files.items()}
        kept += _heads(decode_part((part, tables)))
    parts = list(manifest.parts)
    for part, lacking in _lacking(manifest, rows, np.concatenate(kept) & _ADDRESS):
        encoded, data = encode_part(part, (number, len(parts)), lacking, receivers)
        parts += [encoded] if data else []
        files |= data
    if parts != manifest.parts:
        put(shelf, name, Manifest(parts, True, manifest.suspects), files.__getitem__)


def _lacking(
    manifest: Manifest, rows: dict[str, list[Row]], kept: Array
) -> Iterator[tuple[Part, Contents]]:
    heard = [row for log in rows if logs.is_reception_log(log) for row in rows[log]]
    ticks = [row for log in rows if logs.is_shard_log(log) for row in rows[log]]
    # A part has one shard's ticks, since readers pick them by number. The first has the receptions.
    for index, own in enumerate([rows[log] for log in rows if logs.is_shard_log(log)] or [[]]):
        traffic = contents.traffic([] if index else heard, own, 0, 1)
        yield Part("traffic", ranges_of(own)), _without(traffic, kept)
    if not any("uptimes" in part.files for part in manifest.parts):
        yield Part("index", ranges_of(heard)), Contents(others=contents.index(heard, []).others)
    whole = {log for part in manifest.parts if part.kind == "whole" for log in part.ranges}
    for log in sorted(rows.keys() - whole - {row.log for row in heard + ticks}):
        yield Part("whole", ranges_of(rows[log])), Contents(rows[log])


def _heads(traffic: Contents) -> list[Array]:
    heads = [traffic.receptions["head"]]
    if traffic.verdicts:
        heads.append(_verdict_heads(traffic.verdicts))
    return heads + [heads_of(table) for table in traffic.others.values()]


def _verdict_heads(verdicts: pa.Table) -> Array:
    return heads_and_bodies(from_hex(verdicts["frame"]))[0]


def _without(traffic: Contents, aircraft: Array) -> Contents:
    def others(heads: Array) -> Array:
        return ~np.isin(heads & _ADDRESS, aircraft)

    verdicts = traffic.verdicts
    if verdicts:
        verdicts = verdicts.filter(others(_verdict_heads(verdicts)))
    tables = {name: table.filter(others(heads_of(table))) for name, table in traffic.others.items()}
    return Contents((), traffic.receptions[others(traffic.receptions["head"])], verdicts, tables)
