"""Columns of integers, compressed.

Each column is reduced to the bits that vary in it, and cut into byte planes: every value's lowest
byte, then every value's second, and so on. Each plane is one Zstandard block, so that it gets its
own Huffman code, and a random one costs no more than its size.
"""

import threading
from typing import NamedTuple

import numpy as np
import zstandard

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array, jit

_LAYOUT = np.dtype([("least", "i8"), ("length", "u4"), ("shift", "u1"), ("planes", "u1")])
_SHORTEST_BLOCK = 256  # a shorter plane shares a block, since a code of its own would not pay


class Columns(NamedTuple):
    values: Array  # int64, a row for each column, as long as the longest
    lengths: Array  # int64


class _Contexts(threading.local):
    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(1)
        self.decompressor = zstandard.ZstdDecompressor()


_contexts = _Contexts()


def compress(columns: Columns) -> bytes:
    if not columns.lengths.any():
        return b""
    layouts = np.zeros(len(columns.lengths), _LAYOUT)
    planes, ends = _to_planes(columns.values, columns.lengths, layouts)
    stream = _contexts.compressor.compressobj(layouts.nbytes + len(planes))
    blocks, start, data = [stream.compress(layouts.tobytes())], 0, planes.data
    for end in ends.tolist():
        if end - start >= _SHORTEST_BLOCK:
            blocks.append(stream.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK))
            blocks.append(stream.compress(data[start:end]))
            start = end
    return b"".join([*blocks, stream.compress(data[start:]), stream.flush()])


def decompress(data: bytes | memoryview, count: int) -> Columns:
    """`count` is how many columns there are."""
    if not data:
        return Columns(np.zeros((count, 0), np.int64), np.zeros(count, np.int64))
    try:
        raw = _contexts.decompressor.decompress(data)
        layouts = np.frombuffer(raw, _LAYOUT, count)
        return Columns(*_from_planes(np.frombuffer(raw, np.uint8, offset=layouts.nbytes), layouts))
    except (zstandard.ZstdError, ValueError) as error:
        raise FormatError(f"damaged columns: {error}") from error


@jit
def _to_planes(values: Array, lengths: Array, layouts: Array) -> tuple[Array, Array]:
    """Fills in the layouts. Returns the planes end to end, and where each ends."""
    planes, ends = np.empty(8 * lengths.sum(), np.uint8), np.empty(8 * len(lengths), np.int64)
    at = count = 0
    for index, layout in enumerate(layouts):
        column = values[index, : lengths[index]]
        least = column.min() if len(column) else 0
        varying = shift = 0
        for value in column:
            varying |= value - least
        while varying and not varying >> shift & 1:
            shift += 1
        layout.least, layout.length, layout.shift = least, len(column), shift
        while shift < 64 and varying >> shift:
            plane = planes[at : at + len(column)]
            for row in range(len(column)):
                plane[row] = (column[row] - least) >> shift
            at, shift = at + len(column), shift + 8
            ends[count] = at
            count += 1
            layout.planes += 1
    return planes[:at], ends[:count]


@jit
def _from_planes(planes: Array, layouts: Array) -> tuple[Array, Array]:
    lengths, size, at = np.empty(len(layouts), np.int64), 0, 0
    for index, layout in enumerate(layouts):
        lengths[index] = layout.length
        size += lengths[index] * layout.planes
    if size != len(planes):
        raise ValueError("their lengths do not add up")
    values = np.empty((len(layouts), lengths.max()), np.int64)
    for index, layout in enumerate(layouts):
        column = values[index, : lengths[index]]
        column[:] = layout.least
        for number in range(layout.planes):
            plane, shift = planes[at : at + layout.length], layout.shift + 8 * number
            for row in range(len(plane)):
                column[row] += np.int64(plane[row]) << shift
            at += len(plane)
    return values, lengths
