"""In a large network the archivers share a segment's receptions, each writing a stretch of time.

Stretches keep a message's copies together, which a split by log would not. Help is only ever a
saving: the author writes whatever share does not come back.
"""

import asyncio
import contextlib
from collections.abc import Mapping
from typing import Final

import msgspec
from msgspec.structs import replace

from skywatch.archive.mirror import Mirror
from skywatch.archive.parts import Part
from skywatch.archive.shelf import Shelf
from skywatch.archive.writing import Share, write_share
from skywatch.cluster.node import Node
from skywatch.log import Trimmed

RECEIVERS_PER_WRITER: Final = 12_500

_ROLL_CALL_S: Final = 1.0
_GRACE_S: Final = 15.0  # for a helper, once the author has finished
_LONGEST_S: Final = 3600.0


class Crew:
    """The archivers that write one segment. The first share is the author's."""

    def __init__(self, node: Node, shelf: Shelf) -> None:
        self._node, self._shelf = node, shelf
        self._asked: list[tuple[Share, asyncio.Task[bytes]]] = []

    async def share_out(self, segment: str, ranges: Mapping[str, tuple[int, int]]) -> Share:
        """Set to work those that are needed and free. Returns the author's share."""
        node = self._node
        wanted = len(node.registry.receivers) // RECEIVERS_PER_WRITER
        others = [spec.name for spec in node.group if wanted and spec.name != node.name]
        free = await asyncio.gather(*map(self._is_free, others))
        helpers = [name for name, answered in zip(others, free, strict=True) if answered][:wanted]
        count = 1 + len(helpers)
        own, *shares = (
            Share(segment, place, 2 * count, _stretch(ranges, place, count), 1 + min(wanted, 2))
            for place in range(count)
        )
        for helper, share in zip(helpers, shares, strict=True):
            asking = node.store.bus.request(
                _subject(helper), msgspec.msgpack.encode(share), _LONGEST_S
            )
            self._asked.append((share, asyncio.create_task(asking)))
        return own

    async def gather(self) -> list[Part]:
        """The parts of the other shares, in order."""
        parts = []
        for share, asking in self._asked:
            answer = b""
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_GRACE_S):
                    answer = await asking
            if answer:
                parts += msgspec.msgpack.decode(answer, type=list[Part])
            else:  # under other names, since the helper may yet be writing
                again = replace(share, place=share.place + share.places // 2)
                parts += await write_share(self._node, self._shelf, again)
        return parts

    def close(self) -> None:
        for _, asking in self._asked:
            asking.cancel()

    async def _is_free(self, helper: str) -> bool:
        with contextlib.suppress(TimeoutError):
            return bool(await self._node.store.bus.request(_subject(helper), b"", _ROLL_CALL_S))
        return False


async def help_authors(node: Node, shelf: Shelf, mirror: Mirror) -> None:
    async with node.store.bus.subscribe(_subject(node.name)) as inbox:
        async for message in inbox:
            answer = await _help(node, shelf, mirror, message.data) if message.data else b"free"
            await node.store.bus.publish(message.reply, answer)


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
    def edge(first: int, last: int, place: int) -> int:
        return first + (last + 1 - first) * place // count

    return {log: (edge(*ends, place), edge(*ends, place + 1) - 1) for log, ends in ranges.items()}


def _subject(archiver: str) -> str:
    return f"archive.write.{archiver}"
