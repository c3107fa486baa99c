"""A log of versions of some named arrays. Most entries hold only what differs from the one before.

Now and then an entry is whole, for readers to start at. Its arrays are laid out byte plane by byte
plane, which compresses well.
"""

import asyncio
from collections.abc import AsyncIterator, Collection
from contextlib import aclosing, asynccontextmanager
from typing import Final, NamedTuple

import msgspec
import numpy as np

from skywatch.base.compression import compress, decompress
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.transposing import transpose, transposed
from skywatch.history.models import changes
from skywatch.history.models.source import Source
from skywatch.storage.log import Entry

FORMAT: Final = "version/3"
_EARLIER_FORMATS: Final = ("version/1", "version/2")  # their patches lack the last fields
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
    columns: Array | None = None  # which bytes of a row have a plane, unless all do
    flags: bytes | None = None  # of `Changes`. The planes then have only the bytes that changed.


class _Stored(msgspec.Struct, frozen=True, array_like=True):
    stamp: Stamp
    patches: dict[str, _Patch]


class Versions:
    """Reads any version of one log. It is quickest when asked for the one after the last.

    The arrays that are named in `without` are left out.
    """

    def __init__(self, source: Source, name: str, without: Collection[str] = ()) -> None:
        self._source, self._name, self._without = source, name, without
        self._last = NO_VERSION
        self._ahead: AsyncIterator[Entry] | None = None

    @asynccontextmanager
    async def reading_ahead(self) -> AsyncIterator[None]:
        """Meanwhile, the entries after the last version read are fetched before they are needed."""
        log = await self._source.log(self._name)
        try:
            async with aclosing(log.follow(self._last.number + 1)) as self._ahead:
                yield
        finally:
            self._ahead = None

    async def at(self, number: int) -> Version:
        version = self._last
        while self._ahead and version.number < number <= version.number + _MOST_AHEAD:
            if not (entry := await anext(self._ahead, None)):
                break  # it has met a trim
            self._last = version = await self._after(version, entry)
        if number in (0, version.number):
            return version if number else NO_VERSION
        self._ahead, log = None, await self._source.log(self._name)
        if number != version.number + 1:
            whole = decode_stamp((await log.get(number)).data).whole
            if not whole <= version.number < number:
                version = NO_VERSION._replace(number=whole - 1)
        async for entry in log.read(version.number + 1, number):
            version = await self._after(version, entry)
        self._last = version
        return version

    async def follow(self, first: int) -> AsyncIterator[Version]:
        version = await self.at(first)
        yield version
        async for entry in (await self._source.log(self._name)).follow(first + 1):
            self._last = version = await self._after(version, entry)
            yield version

    async def _after(self, last: Version, entry: Entry) -> Version:
        return await asyncio.to_thread(
            decode_version, last, entry.number, entry.data, self._without
        )


def is_whole_next(last: Version, whole_every: int) -> bool:
    return last.number + 1 - last.stamp.whole >= whole_every


def next_version(
    last: Version, arrays: dict[str, Array], whole_every: int, made: float, cells: int = 0
) -> tuple[Version, bytes]:
    """The version after `last`, and its entry."""
    number = last.number + 1
    whole = is_whole_next(last, whole_every) or arrays.keys() != last.arrays.keys()
    stamp = Stamp(max(made, last.stamp.made), number if whole else last.stamp.whole, cells)
    kept, patches = {}, {}
    for name, array in arrays.items():
        before = None if whole else last.arrays[name]
        patch = _patch(before, array)
        if before is not None and patch is None:
            kept[name] = before
        elif patch:
            patches[name] = patch
            # As bytes, since a copy of records need not keep their padding, and readers XOR that.
            kept[name] = _bytes(array).copy().reshape(-1).view(array.dtype).reshape(array.shape)
    return Version(number, stamp, kept), pack(FORMAT, _Stored(stamp, patches))


def decode_stamp(payload: bytes) -> Stamp:
    return _stored(payload).stamp


def decode_version(
    last: Version, number: int, payload: bytes, without: Collection[str] = ()
) -> Version:
    """`last` must be the version before, unless this entry is whole."""
    stored = _stored(payload)
    arrays = {} if stored.stamp.whole == number else dict(last.arrays)
    for name, patch in stored.patches.items():
        if name not in without:
            arrays[name] = _apply(patch, arrays.get(name))
    return Version(number, stored.stamp, arrays)


def _stored(payload: bytes) -> _Stored:
    earlier = (each for each in _EARLIER_FORMATS if payload[: len(each)] == each.encode())
    return unpack(next(earlier, FORMAT), payload, _Stored)


def _bytes(array: Array) -> Array:
    """A row of bytes for each row of the array."""
    flat = np.ascontiguousarray(array).reshape(-1).view(np.uint8)
    return flat.reshape(len(array), len(flat) // max(len(array), 1))


def _alike(one: Array, other: Array) -> bool:
    return bool(one.dtype == other.dtype and one.shape == other.shape)


def _patch(before: Array | None, array: Array) -> _Patch | None:
    """None if nothing has changed."""
    if before is array:
        return None
    if before is None or not _alike(before, array):
        whole = _compressed(transposed(_bytes(array)))
        return _Patch(array[:0], len(array), False, memoryview(whole))
    columns, flags, flips = changes.between(_bytes(before), _bytes(array))
    if not len(columns):
        return None
    planes = memoryview(_compressed(flips))
    return _Patch(array[:0], len(array), True, planes, columns, _compressed(flags))


def _compressed(array: Array) -> bytes:
    return compress(array.tobytes())


def _expanded(data: bytes | memoryview) -> Array:
    return np.frombuffer(bytearray(decompress(data)), np.uint8)


def _apply(patch: _Patch, before: Array | None) -> Array:
    shape = patch.rows, *patch.like.shape[1:]
    array: Array = (np.empty if patch.relative else np.zeros)(shape, patch.like.dtype)
    rows = _bytes(array)
    if not patch.relative and patch.columns is None:
        transpose(_expanded(patch.planes).reshape(rows.shape[::-1]), rows)
        return array
    old = rows if before is None or not patch.relative else _bytes(before)
    assert before is not None or not patch.relative
    if patch.flags is None or patch.columns is None:
        rows[:] = old
        planes = slice(None) if patch.columns is None else patch.columns
        rows.T[planes] ^= _expanded(patch.planes).reshape(len(rows[:0].T[planes]), patch.rows)
    else:
        flags = _expanded(patch.flags).view(np.int64).reshape(len(patch.columns), -1)
        changes.apply(changes.Changes(patch.columns, flags, _expanded(patch.planes)), old, rows)
    return array
