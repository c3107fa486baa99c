"""Reads a segment's files from whichever shelf has them sound: on this machine, or over the bus."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Final, TypeAlias

import msgspec
import pyarrow as pa

from skywatch.archive.parts import (
    File,
    Manifest,
    Part,
    Tables,
    decode_manifest,
    decode_table,
)
from skywatch.archive.shelf import MANIFEST, Shelf
from skywatch.base.errors import FormatError, SkywatchError
from skywatch.log import Bus

_CHUNK_BYTES: Final = 1 << 20  # small enough not to hold up a commit on the same connection
_ASK_S: Final = 2.0
_CHUNK_S: Final = 10.0

Read: TypeAlias = Callable[[str], Awaitable[bytes]]
"""A file of one segment on one shelf, by name. Empty if it cannot be had."""


class Unavailable(SkywatchError):
    def __init__(self, name: str) -> None:
        super().__init__(f"no archiver within reach has a sound copy of segment {name}")


class _Request(msgspec.Struct, frozen=True):
    segment: str
    file: str
    offset: int


async def serve(bus: Bus, archiver: str, shelf: Shelf) -> None:
    async with bus.subscribe(_subject(archiver)) as inbox:
        async for message in inbox:
            request = msgspec.msgpack.decode(message.data, type=_Request)
            place = request.segment, request.file, request.offset
            await bus.publish(
                message.reply, await asyncio.to_thread(shelf.read, *place, _CHUNK_BYTES)
            )


class Sources:
    def __init__(self, bus: Bus, shelves: Sequence[Shelf], archivers: Sequence[str]) -> None:
        self._bus = bus
        self._shelves = shelves
        self._archivers = list(archivers)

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

    async def stage(self, name: str, shelf: Shelf) -> None:
        """Copy a segment, each file from any shelf that has it sound."""
        for read in self._readers(name):  # one shelf's copy may be thinned, and another's not
            with contextlib.suppress(FormatError, Unavailable):
                manifest = await read(MANIFEST)
                for file in decode_manifest(manifest).files:
                    if not await asyncio.to_thread(shelf.has_staged, name, file):
                        contents = {file.name: await self.file(name, file)}
                        await asyncio.to_thread(shelf.stage, name, contents)
                return await asyncio.to_thread(shelf.stage, name, {MANIFEST: manifest})
        raise Unavailable(name)

    def _readers(self, name: str) -> list[Read]:
        near: list[Read] = [partial(_read_shelf, each, name) for each in self._shelves]
        return near + [partial(self._download, each, name) for each in self._archivers]

    async def _download(self, archiver: str, name: str, file: str) -> bytes:
        chunks: list[bytes] = []
        try:
            while not chunks or len(chunks[-1]) == _CHUNK_BYTES:
                request = msgspec.msgpack.encode(_Request(name, file, len(chunks) * _CHUNK_BYTES))
                wait_s = _CHUNK_S if chunks else _ASK_S
                chunks.append(await self._bus.request(_subject(archiver), request, wait_s))
        except TimeoutError:
            self._archivers.sort(key=archiver.__eq__)  # ask the others first from now on
        return b"".join(chunks)


async def _read_shelf(shelf: Shelf, name: str, file: str) -> bytes:
    return await asyncio.to_thread(shelf.read, name, file)


def _subject(archiver: str) -> str:
    return f"archive.read.{archiver}"
