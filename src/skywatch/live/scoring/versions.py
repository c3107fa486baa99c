"""A log of versions of some named arrays. Most entries hold only what differs from the one before.

A changed array is XORed with its predecessor and laid out byte plane by byte plane, so whatever
stayed the same becomes long runs of zeros. Now and then an entry is whole, for readers to start at.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress
from typing import Final, NamedTuple

import msgspec
import numpy as np
import zstandard

from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.live.scoring.history import History
from skywatch.storage.log import Trimmed

FORMAT: Final = "version/1"
_MOST_AHEAD: Final = 60


class Stamp(msgspec.Struct, frozen=True, array_like=True):
    made: float  # from traffic up to this time
    whole: int  # the newest whole entry: this one, or the one that it builds on
    cells: int = 0  # in the calibration log: the entry of the cells log that goes with it


class Version(NamedTuple):
    number: int
    stamp: Stamp
    arrays: dict[str, Array]  # an unchanged array is the same object as in the version before


NO_VERSION: Final = Version(0, Stamp(0.0, 0), {})


class _Patch(msgspec.Struct, frozen=True, array_like=True):
    like: Array  # empty, but of the right type
    rows: int
    relative: bool
    planes: memoryview


class _Stored(msgspec.Struct, frozen=True, array_like=True):
    stamp: Stamp
    patches: dict[str, _Patch]


class Versions:
    """Reads any version of one log. It is quickest when asked for the one after the last."""

    def __init__(self, history: History, name: str) -> None:
        self._history, self._name = history, name
        self._last = NO_VERSION
        self._ahead: dict[int, bytes] = {}

    async def read_ahead(self, after: int, last: int) -> None:
        """Fetch entries that `at` is about to need in turn. Each read costs several round trips."""
        log = await self._history.log(self._name)
        with suppress(Trimmed):
            entries = log.read(after + 1, min(last, after + _MOST_AHEAD))
            self._ahead = {entry.number: entry.data async for entry in entries}

    async def at(self, number: int) -> Version:
        version = self._last
        while version.number < number and (data := self._ahead.pop(version.number + 1, None)):
            version = await asyncio.to_thread(decode_version, version, version.number + 1, data)
            self._last = version
        if number in (0, version.number):
            return version if number else NO_VERSION
        log = await self._history.log(self._name)
        if number != version.number + 1:
            whole = decode_stamp((await log.get(number)).data).whole
            if not whole <= version.number < number:
                version = NO_VERSION._replace(number=whole - 1)
        async for entry in log.read(version.number + 1, number):
            version = await asyncio.to_thread(decode_version, version, entry.number, entry.data)
        self._last = version
        return version

    async def follow(self, first: int) -> AsyncIterator[Version]:
        version = await self.at(first)
        yield version
        async for entry in (await self._history.log(self._name)).follow(first + 1):
            version = await asyncio.to_thread(decode_version, version, entry.number, entry.data)
            self._last = version
            yield version


def next_version(
    last: Version, arrays: dict[str, Array], whole_every: int, made: float, cells: int = 0
) -> tuple[Version, bytes]:
    """The version after `last`, and its entry."""
    number = last.number + 1
    whole = number - last.stamp.whole >= whole_every or arrays.keys() != last.arrays.keys()
    stamp = Stamp(max(made, last.stamp.made), number if whole else last.stamp.whole, cells)
    kept, patches = {}, {}
    for name, array in arrays.items():
        before = None if whole else last.arrays[name]
        if before is not None and _same(before, array):
            kept[name] = before
        else:
            patches[name] = _patch(before, array)
            # As bytes, since a copy of records need not keep their padding, and readers XOR that.
            kept[name] = _bytes(array).copy().reshape(-1).view(array.dtype).reshape(array.shape)
    return Version(number, stamp, kept), pack(FORMAT, _Stored(stamp, patches))


def decode_stamp(payload: bytes) -> Stamp:
    return unpack(FORMAT, payload, _Stored).stamp


def decode_version(last: Version, number: int, payload: bytes) -> Version:
    """`last` must be the version before, unless this entry is whole."""
    stored = unpack(FORMAT, payload, _Stored)
    arrays = {} if stored.stamp.whole == number else dict(last.arrays)
    for name, patch in stored.patches.items():
        arrays[name] = _apply(patch, arrays.get(name))
    return Version(number, stored.stamp, arrays)


def _bytes(array: Array) -> Array:
    """A row of bytes for each row of the array."""
    flat = np.ascontiguousarray(array).reshape(-1).view(np.uint8)
    return flat.reshape(len(array), len(flat) // max(len(array), 1))


def _alike(one: Array, other: Array) -> bool:
    return bool(one.dtype == other.dtype and one.shape == other.shape)


def _same(one: Array, other: Array) -> bool:
    return one is other or (_alike(one, other) and np.array_equal(_bytes(one), _bytes(other)))


def _patch(before: Array | None, array: Array) -> _Patch:
    rows = _bytes(array)
    relative = False
    if before is not None and _alike(before, array):
        rows, relative = rows ^ _bytes(before), True
    planes = memoryview(zstandard.compress(rows.T.tobytes(), 1))
    return _Patch(array[:0], len(array), relative, planes)


def _apply(patch: _Patch, before: Array | None) -> Array:
    array: Array = np.empty((patch.rows, *patch.like.shape[1:]), patch.like.dtype)
    rows = _bytes(array)
    rows[:] = np.frombuffer(zstandard.decompress(patch.planes), np.uint8).reshape(rows.T.shape).T
    if patch.relative:
        assert before is not None
        rows ^= _bytes(before)
    return array
