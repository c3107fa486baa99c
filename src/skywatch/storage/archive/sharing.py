"""In a large network the archivers share a segment's receptions, in stretches of time.

Stretches keep a message's copies together, which a split by log would not. Whoever is free takes
the next, so a slow machine takes fewer. Help is only ever a saving: the author writes whatever
share does not come back.
"""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import Mapping
from typing import Final

import msgspec
from msgspec.structs import replace

from skywatch.cluster.node import Node
from skywatch.storage.archive.mirror import Mirror
from skywatch.storage.archive.parts import Part
from skywatch.storage.archive.shelf import Shelf
from skywatch.storage.archive.writing import Share, write_share
from skywatch.storage.log import Inbox, Trimmed

SHARED_FROM_RECEIVERS: Final = 12_500

_SHARES, _THREADS = 12, 2
_AT_ONCE: Final = 2  # shares on one archiver, so that it encodes one while it seeks the other
_ROLL_CALL_S: Final = 1.0
_GRACE_S: Final = 15.0  # for a helper, once the author has finished
_LONGEST_S: Final = 3600.0


class Crew:
    """The archivers that write one segment. Close it before discarding the segment."""

    def __init__(
        self,
        node: Node,
        shelf: Shelf,
        segment: str,
        ranges: Mapping[str, tuple[int, int]],
        *,
        overdue: bool,
    ) -> None:
        self._node, self._shelf = node, shelf
        shared = len(node.registry.receivers) >= SHARED_FROM_RECEIVERS
        count, threads = (_SHARES, _THREADS) if shared else (1, 1)
        self.rest = Share(segment, 2 * count, 2 * count + 1, {}, threads, overdue)  # the other logs
        self._shares = [
            replace(self.rest, place=place, ranges=_stretch(ranges, place, count))
            for place in range(count)
        ]
        self._waiting = deque(self._shares)
        self._parts: dict[int, list[Part]] = {}  # by place
        helpers = [spec.name for spec in node.group if shared and spec.name != node.name]
        self._helping = [asyncio.create_task(self._employ(name)) for name in helpers * _AT_ONCE]
        self._meanwhile = asyncio.create_task(self._work()) if shared else None

    async def finish(self) -> list[Part]:
        """Write the shares that are left. Returns the parts of all, in order."""
        await self._work()
        if self._meanwhile:
            await self._meanwhile
        if len(self._parts) < len(self._shares):
            await asyncio.wait(self._helping, timeout=_GRACE_S)
        await self.aclose()
        for share in self._shares:
            if share.place not in self._parts:  # under other names: the helper may yet be writing
                again = replace(share, place=share.place + len(self._shares))
                self._parts[share.place] = await write_share(self._node, self._shelf, again)
        return [part for share in self._shares for part in self._parts[share.place]]

    async def aclose(self) -> None:
        tasks = [*self._helping, *filter(None, [self._meanwhile])]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _work(self) -> None:
        while self._waiting:
            share = self._waiting.popleft()
            self._parts[share.place] = await write_share(self._node, self._shelf, share)

    async def _employ(self, helper: str) -> None:
        while self._waiting:
            if await self._is_free(helper) and self._waiting:
                share = self._waiting.popleft()
                request = msgspec.msgpack.encode(share)
                answer = await self._node.store.bus.request(_subject(helper), request, _LONGEST_S)
                if not answer:
                    return
                self._parts[share.place] = msgspec.msgpack.decode(answer, type=list[Part])

    async def _is_free(self, helper: str) -> bool:
        with contextlib.suppress(TimeoutError):
            return bool(await self._node.store.bus.request(_subject(helper), b"", _ROLL_CALL_S))
        return False


async def help_authors(node: Node, shelf: Shelf, mirror: Mirror) -> None:
    async def answer_each(inbox: Inbox) -> None:
        async for message in inbox:
            answer = await _help(node, shelf, mirror, message.data) if message.data else b"free"
            await node.store.bus.publish(message.reply, answer)

    async with node.store.bus.subscribe(_subject(node.name)) as inbox, asyncio.TaskGroup() as group:
        for _ in range(_AT_ONCE):
            group.create_task(answer_each(inbox))


async def _help(node: Node, shelf: Shelf, mirror: Mirror, request: bytes) -> bytes:
    share, answer = msgspec.msgpack.decode(request, type=Share), b""
    try:
        answer = msgspec.msgpack.encode(await write_share(node, shelf, share))
    except (OSError, Trimmed) as error:
        node.log.warning("cannot write a share", segment=share.segment, error=str(error))
    await mirror.drop_if_late(share.segment)
    return answer


def _stretch(
    ranges: Mapping[str, tuple[int, int]], place: int, count: int
) -> dict[str, tuple[int, int]]:
    """Later ones are shorter, so that the archivers finish together."""

    def edge(first: int, last: int, place: int) -> int:
        return last + 1 - round((last + 1 - first) * math.pow(1 - place / count, 1.5))

    return {log: (edge(*ends, place), edge(*ends, place + 1) - 1) for log, ends in ranges.items()}


def _subject(archiver: str) -> str:
    return f"archive.write.{archiver}"
