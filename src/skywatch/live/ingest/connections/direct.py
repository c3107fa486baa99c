"""Reads many sockets into one buffer in a compiled loop.

Python's own cost for each read is as large as the kernel's. See journal/socket-reads.md.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple, Self

import numpy as np
from numba import types

from skywatch.base.jit import Array, kernel

_MANY = 5000  # sockets, which take 30 ms. Giving half to another core costs about 8% more.
_HELPER = ThreadPoolExecutor(1)
_recv = types.ExternalFunction("recv", types.intp(types.intc, types.intp, types.intp, types.intc))


class Reads(NamedTuple):
    data: Array
    starts: Array
    sizes: Array  # 0 at the end of a stream, and -1 if nothing came. An error ends the stream.

    @classmethod
    def joined(cls, parts: list[bytes]) -> Self:
        sizes = np.array([*map(len, parts)], np.int64)
        return cls(np.frombuffer(bytearray().join(parts), np.uint8), sizes.cumsum() - sizes, sizes)

    def of(self, index: int) -> bytes:
        start = self.starts[index]
        return self.data[start : start + max(self.sizes[index], 0)].tobytes()


class DirectReader:
    def __init__(self, most_bytes: int) -> None:
        """That many from each socket."""
        self._most_bytes = most_bytes
        self._buffer = np.empty(0, np.uint8)

    def read(self, files: Array) -> Reads:
        """One read of each non-blocking socket, but none for -1. The next call overwrites it."""
        if (room := len(files) * self._most_bytes) > len(self._buffer):
            self._buffer = np.empty(2 * room, np.uint8)  # only the pages that are used cost memory
        starts, sizes = np.empty((2, len(files)), np.int64)

        def read_part(first: int, end: int) -> None:
            at, buffer = first * self._most_bytes, self._buffer.ctypes.data
            _read(files[first:end], buffer, at, self._most_bytes, starts[first:], sizes[first:])

        half = len(files) // 2 if np.count_nonzero(files >= 0) > _MANY else 0
        offered = _HELPER.submit(read_part, 0, half) if half else None
        read_part(half, len(files))
        if offered and offered.cancel():  # no core was free for it
            read_part(0, half)
        elif offered:
            offered.result()
        return Reads(self._buffer, starts, sizes)


@kernel
def _read(files: Array, address: int, at: int, most: int, starts: Array, sizes: Array) -> None:
    for index, file in enumerate(files):
        starts[index] = at
        sizes[index] = _recv(file, address + at, most, 0) if file >= 0 else -1
        at += max(sizes[index], 0)
