"""Large tables of wide rows, compressed as byte planes: every row's first byte, then its second.

They are cut into pieces that fit the processor's cache, so no whole copy of a table is ever made.
"""

from typing import Final

import msgspec
import numpy as np
import zstandard

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array, kernel
from skywatch.base.packing import bytes_in_fields

PIECE_BYTES: Final = 2 << 20
_BLOCK: Final = 64  # rows


class Planes(msgspec.Struct, frozen=True, array_like=True):
    like: Array  # empty, but of the right type
    rows: int
    pieces: list[memoryview]


def to_planes(table: Array, level: int = 1) -> Planes:
    """Padding is left out. `level` is Zstandard's."""
    rows, columns = _bytes_of(np.ascontiguousarray(table))
    compressor, pieces = zstandard.ZstdCompressor(level), []
    step = max(PIECE_BYTES // len(columns), 1)
    for start in range(0, len(rows), step):
        piece = rows[start : start + step]
        planes = np.empty((len(columns), len(piece)), np.uint8)
        _exchange(piece, columns, planes, False)
        pieces.append(memoryview(bytearray(compressor.compress(planes.data))))  # drops spare room
    return Planes(table[:0], len(table), pieces)


def from_planes(stored: Planes) -> Array:
    table = np.zeros(stored.rows, stored.like.dtype)
    (rows, columns), decompressor = _bytes_of(table), zstandard.ZstdDecompressor()
    for piece in stored.pieces:
        try:
            data = bytearray(decompressor.decompress(piece))
            planes = np.frombuffer(data, np.uint8).reshape(len(columns), -1)
        except (zstandard.ZstdError, ValueError) as error:
            raise FormatError(f"damaged table: {error}") from error
        if (count := planes.shape[1]) > len(rows):
            raise FormatError("damaged table: it has too many rows")
        _exchange(rows[:count], columns, planes, True)
        rows = rows[count:]
    if len(rows):
        raise FormatError("damaged table: it has too few rows")
    return table


def _bytes_of(table: Array) -> tuple[Array, Array]:
    """A row of bytes for each row, and which of its columns are not padding."""
    columns = np.flatnonzero(bytes_in_fields(table.dtype)).astype(np.uint32)
    return table.reshape(-1, 1).view(np.uint8), columns


@kernel
def _exchange(rows: Array, columns: Array, planes: Array, to_rows: bool) -> None:
    for first in range(0, len(rows), _BLOCK):
        block = rows[first : first + _BLOCK]
        for place, column in enumerate(columns):
            plane = planes[place, first : first + _BLOCK]
            if to_rows:
                for row in range(len(block)):
                    block[row, column] = plane[row]
            else:
                for row in range(len(block)):
                    plane[row] = block[row, column]
