"""Large tables of wide rows, compressed as byte planes: every row's first byte, then its second.

They are cut into pieces that fit the processor's cache, so no whole copy of a table is ever made.
"""

from collections.abc import Iterator
from typing import Final

import msgspec
import numpy as np
import zstandard

from skywatch.base.compression import compress, decompress
from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import bytes_in_fields
from skywatch.base.transposing import transpose, transposed

PIECE_BYTES: Final = 512 << 10


class Planes(msgspec.Struct, frozen=True, array_like=True):
    like: Array  # empty, but of the right type
    rows: int
    pieces: list[memoryview]


def to_planes(table: Array, level: int = 1) -> Planes:
    """Padding is left out. `level` is Zstandard's."""
    return Planes(table[:0], len(table), [memoryview(each) for each in pieces_of(table, level)])


def piece_starts(table: Array) -> range:
    return range(0, len(table), max(PIECE_BYTES // table.itemsize, 1))


def pieces_of(table: Array, level: int) -> Iterator[bytes]:
    """Those of `to_planes`, one at a time."""
    rows, columns = _bytes_of(np.ascontiguousarray(table))
    for start in (starts := piece_starts(table)):
        planes = transposed(rows[start : start + starts.step])
        yield compress((planes[columns] if len(columns) < len(planes) else planes).data, level)


def from_planes(stored: Planes) -> Array:
    table = np.empty(stored.rows, stored.like.dtype)
    rows, columns = _bytes_of(table)
    for piece in stored.pieces:
        try:
            data = np.frombuffer(decompress(piece), np.uint8).reshape(len(columns), -1)
        except (zstandard.ZstdError, ValueError) as error:
            raise FormatError(f"damaged table: {error}") from error
        if (count := data.shape[1]) > len(rows):
            raise FormatError("damaged table: it has too many rows")
        planes = np.zeros((rows.shape[1], count), np.uint8)
        planes[columns] = data
        transpose(planes, rows[:count])
        rows = rows[count:]
    if len(rows):
        raise FormatError("damaged table: it has too few rows")
    return table


def _bytes_of(table: Array) -> tuple[Array, Array]:
    """A row of bytes for each row, and which of its columns are not padding."""
    return table.reshape(-1, 1).view(np.uint8), np.flatnonzero(bytes_in_fields(table.dtype))
