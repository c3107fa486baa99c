"""The receipts that this node has made, until no other node has a use for them.

They are filed by when their receptions were heard, which two nodes agree on however late either
read them. While some node is behind they are on the disk, so that a long cut costs no memory and
they outlast a restart. Nothing is synced: a receipt that is lost only leaves both copies.
"""

import asyncio
import contextlib
import functools
import shutil
from collections import defaultdict
from pathlib import Path
from typing import Final

import numpy as np
import zstandard

from skywatch.base.jit import Array
from skywatch.base.records import dealt, join
from skywatch.live.ingest.recording.holding import AT_ONCE_BYTES
from skywatch.live.ingest.recording.receipts import RECEIPT

STRETCH = np.dtype([("receiver", "i4"), ("first", "i8"), ("last", "i8")], align=True)
"""Of a receiver's stream, by the whole seconds in which it was heard."""

BEHIND_S: Final = 10.0
"""A node is behind unless it says that it has recorded what was heard so long ago."""
LATE_FEED_S: Final = 60.0
"""Receipts are kept for this much longer, since a node cannot tell of what it has yet to read."""
LEAST_FREE_BYTES: Final = 1 << 30
"""The disk's last room is for what cannot be done without."""
MOST_FOUND: Final = 250_000
"""So many fit in a message."""

_PAGE_S: Final = 4
_OPEN_PAGES: Final = 48  # of about 1 MB. Each of six nodes asks for the same few, step after step.


class Ledger:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._in_memory: defaultdict[int, list[Array]] = defaultdict(list)  # by page
        self._on_disk: set[int] = set()
        self._open = functools.lru_cache(_OPEN_PAGES)(_open_page)
        with contextlib.suppress(OSError):
            self._on_disk = {int(each.name) for each in folder.iterdir() if each.name.isdecimal()}

    def __bool__(self) -> bool:
        return bool(self._in_memory or self._on_disk)

    def add(self, receipts: Array) -> None:
        pages, which = np.unique(receipts["second"] // _PAGE_S, return_inverse=True)
        for page, part in zip(pages.tolist(), dealt(receipts, which, len(pages)), strict=True):
            self._in_memory[page].append(part.copy())

    async def find(self, stretches: Array) -> bytes:
        """Returns the receipts of runs that begin in them, for `unpack_receipts`."""
        known = np.array([*self._in_memory, *self._on_disk], np.int64)
        begun = np.sort(stretches["first"] // _PAGE_S).searchsorted(known, "right")
        ended = np.sort(stretches["last"] // _PAGE_S).searchsorted(known, "left")
        pages = {*known[begun > ended].tolist()}
        parts = [part for page in pages for part in self._in_memory.get(page, ())]
        return await asyncio.to_thread(self._find, stretches, parts, self._on_disk & pages)

    async def tidy(self, needed_from: float, now: float) -> None:
        """`needed_from` is the earliest hearing that another node may still have to record."""
        first_kept = (min(needed_from, now) - LATE_FEED_S) // _PAGE_S
        is_awaited = needed_from < now - BEHIND_S
        pages = self._in_memory
        done = {
            n: [*pages[n]] for n in pages if is_awaited and first_kept <= n < now // _PAGE_S - 1
        }
        gone = {page for page in self._on_disk if page < first_kept}
        if done or gone:
            self._on_disk = (self._on_disk - gone) | {*done}
            await asyncio.to_thread(self._file, done, gone)
        if not is_awaited:
            self._open.cache_clear()
        for page in [*pages]:
            del pages[page][: len(done.get(page, ()))]
            if page < first_kept or not pages[page]:
                del pages[page]

    def _file(self, done: dict[int, list[Array]], gone: set[int]) -> None:
        with contextlib.suppress(OSError):
            for page in gone:
                (self._folder / str(page)).unlink(missing_ok=True)
            self._folder.mkdir(mode=0o700, exist_ok=True)
            if shutil.disk_usage(self._folder).free > LEAST_FREE_BYTES:
                for page, parts in done.items():
                    with (self._folder / str(page)).open("ab") as file:
                        file.write(pack_receipts(join(parts)))

    def _find(self, stretches: Array, parts: list[Array], pages: set[int]) -> bytes:
        first, last = np.zeros((2, stretches["receiver"].max(initial=0) + 2), np.int64)
        first[stretches["receiver"]] = stretches["first"]
        last[stretches["receiver"]] = stretches["last"]
        found = []
        for receipts in (join(parts, RECEIPT), *map(self._read, sorted(pages))):
            rows, second = np.minimum(receipts["receiver"], len(first) - 1), receipts["second"]
            found.append(receipts.compress((first[rows] <= second) & (second <= last[rows])))
        return pack_receipts(join(found)[:MOST_FOUND])

    def _read(self, page: int) -> Array:
        with contextlib.suppress(OSError, zstandard.ZstdError, ValueError):
            return self._open(path := self._folder / str(page), path.stat().st_size)
        return np.zeros(0, RECEIPT)


def _open_page(path: Path, _size: int) -> Array:
    return unpack_receipts(path.read_bytes())


def pack_receipts(receipts: Array) -> bytes:
    """Several results may be put end to end."""
    return zstandard.ZstdCompressor(1, write_checksum=True).compress(receipts.tobytes())


def unpack_receipts(data: bytes) -> Array:
    stream = zstandard.ZstdDecompressor().decompressobj(AT_ONCE_BYTES, read_across_frames=True)
    return np.frombuffer(bytearray(stream.decompress(data)), RECEIPT)
