"""Turns logs' entries into parts on one shelf, on threads."""

import asyncio
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import Final, Self, TypeVar

import msgspec

from skywatch.base.background import to_background
from skywatch.cluster.node import Node
from skywatch.formats.receptions import decode_header
from skywatch.storage.archive import receptions
from skywatch.storage.archive.parts import File, Kind, Part, Row, Tables, encode_part
from skywatch.storage.archive.shelf import Shelf

WRITTEN_SUBJECT: Final = "archive.written"

_PART_RECEPTIONS: Final = 500_000
_PART_ROWS_PER_RECEIVER: Final = 20  # each receiver's run of rows costs time and bytes
_T = TypeVar("_T")


class Share(msgspec.Struct, frozen=True):
    """One archiver's stretch of a segment's receptions."""

    segment: str
    place: int
    places: int  # its files are numbered `place`, then on in steps of this
    ranges: dict[str, tuple[int, int]]  # by log: the first entry and the last
    threads: int
    overdue: bool = False  # the archive is too far behind to give way to verdicts


class Written(msgspec.Struct, frozen=True):
    """Tells the other archivers that a segment is under way, and what they can copy already."""

    writer: str
    segment: str
    files: list[File]


async def announce(node: Node, segment: str, files: list[File]) -> None:
    written = msgspec.msgpack.encode(Written(node.name, segment, files))
    await node.store.bus.publish(WRITTEN_SUBJECT, written)


class Writing:
    """On leaving it, no thread is still writing, and `parts` is whole."""

    def __init__(self, node: Node, shelf: Shelf, share: Share) -> None:
        self._node, self._shelf, self._share = node, shelf, share
        self._tasks: list[asyncio.Task[Part]] = []
        self._threads = asyncio.Semaphore(share.threads)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await asyncio.gather(*self._tasks, return_exceptions=True)

    @property
    def parts(self) -> list[Part]:
        return [task.result() for task in self._tasks]

    async def add_receptions(self) -> None:
        sources = [read_rows(self._node, log, *ends) for log, ends in self._share.ranges.items()]
        merged = receptions.merge_by_time(sources, lambda row: decode_header(row.data).through)
        registry = self._node.registry
        size = max(_PART_RECEPTIONS, _PART_ROWS_PER_RECEIVER * len(registry.receivers))
        async for rows in groups(merged, size, lambda row: decode_header(row.data).count):
            ids = [receiver.id for receiver in registry.receivers]
            await self.add("receptions", partial(receptions.to_tables, rows, ids))

    async def add(self, kind: Kind, tables: Callable[[], Tables]) -> None:
        """Start writing a part, as soon as a thread is free."""
        node, segment = self._node, self._share.segment

        def encode(index: int) -> Part:
            part, contents = encode_part(kind, index, tables())
            self._shelf.stage(segment, contents)
            return part

        async def write(index: int) -> Part:
            run = asyncio.to_thread if self._share.overdue else to_background
            part = await run(partial(encode, index))
            await announce(node, segment, list(part.files.values()))
            return part

        await self._threads.acquire()
        await node.way.give(unless=lambda: self._share.overdue)
        index = self._share.place + self._share.places * len(self._tasks)
        self._tasks.append(asyncio.create_task(write(index)))
        self._tasks[-1].add_done_callback(lambda _: self._threads.release())


async def write_share(node: Node, shelf: Shelf, share: Share) -> list[Part]:
    async with Writing(node, shelf, share) as writing:
        await writing.add_receptions()
    return writing.parts


async def read_rows(node: Node, log: str, first: int, last: int) -> AsyncIterator[Row]:
    async for entry in (await node.store.log(log)).read(first, last):
        yield Row(log, entry.number, entry.data)


async def groups(
    source: AsyncIterator[_T], size: int, size_of: Callable[[_T], int]
) -> AsyncIterator[list[_T]]:
    rows, total = [], 0
    async for row in source:
        rows.append(row)
        if (total := total + size_of(row)) >= size:
            yield rows
            rows, total = [], 0
    if rows:
        yield rows
