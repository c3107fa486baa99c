"""Reads a segment's files from whichever shelf has them sound: on this machine, or over the bus."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial
from typing import Final, TypeAlias

import pyarrow as pa

from skywatch.base.errors import FormatError, SkywatchError
from skywatch.cluster.config import NodeSpec
from skywatch.storage.archive.donors import MOST_CHUNKS, Donor
from skywatch.storage.archive.parts import (
    File,
    Manifest,
    Part,
    Tables,
    decode_manifest,
    decode_table,
)
from skywatch.storage.archive.shelf import MANIFEST, Shelf
from skywatch.storage.log import Bus

_FILES_AT_ONCE: Final = MOST_CHUNKS + 4  # some are being checked and synced

Read: TypeAlias = Callable[[str], Awaitable[bytes]]
"""A file of one segment on one shelf, by name. Empty if it cannot be had."""


class Unavailable(SkywatchError):
    def __init__(self, name: str) -> None:
        super().__init__(f"no archiver within reach has a sound copy of segment {name}")


class Sources:
    def __init__(
        self,
        bus: Bus,
        shelves: Sequence[Shelf],
        archivers: Sequence[NodeSpec],
        patience_s: float = 1.0,
    ) -> None:
        self._shelves = shelves
        self._donors = [Donor(bus, spec, patience_s) for spec in archivers]
        self._copies = asyncio.Semaphore(_FILES_AT_ONCE)

    async def manifest(self, name: str) -> Manifest:
        for read in self._readers(name):
            with contextlib.suppress(FormatError):
                return decode_manifest(await read(MANIFEST))
        raise Unavailable(name)

    async def file(self, name: str, file: File) -> bytes:
        for read in self._readers(name):
            if await asyncio.to_thread(file.matches, data := await read(file.name)):
                return data
        raise Unavailable(name)

    async def table(self, name: str, file: File) -> pa.Table:
        return await asyncio.to_thread(decode_table, await self.file(name, file))

    async def tables(self, name: str, part: Part) -> Tables:
        return {table: await self.table(name, file) for table, file in part.files.items()}

    async def stage(self, name: str, shelf: Shelf) -> int:
        """Copy a segment, each file from any shelf that has it sound. Returns its size."""
        for read in self._readers(name):  # one shelf's copy may be thinned, and another's not
            with contextlib.suppress(FormatError, Unavailable):
                manifest = await read(MANIFEST)
                files = decode_manifest(manifest).files
                await self.stage_files(name, files, shelf)
                await asyncio.to_thread(shelf.stage, name, {MANIFEST: manifest})
                return sum(file.size for file in files)
        raise Unavailable(name)

    async def stage_files(self, name: str, files: list[File], shelf: Shelf) -> None:
        """None is still being written when this raises."""
        copies = (self._copy(name, file, shelf) for file in files)
        for error in filter(None, await asyncio.gather(*copies, return_exceptions=True)):
            raise error

    async def _copy(self, name: str, file: File, shelf: Shelf) -> None:
        async with self._copies:
            if not await asyncio.to_thread(shelf.has_staged, name, file):
                await asyncio.to_thread(shelf.stage, name, {file.name: await self.file(name, file)})

    def _readers(self, name: str) -> Iterator[Read]:
        yield from (partial(_read_shelf, shelf, name) for shelf in self._shelves)
        yield from (partial(donor.read, name) for donor in sorted(self._donors, key=Donor.rank))


async def _read_shelf(shelf: Shelf, name: str, file: str) -> bytes:
    return await asyncio.to_thread(shelf.read, name, file)
