"""Carries each region's part of the model to the node on duty, which joins and saves them.

A part goes by the bus, as its changes since the one before. If any is lost, the node on duty asks
for the newest whole. Nothing uses a part until the version that holds it has been saved.
"""

import asyncio
import math
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Final, NamedTuple

import msgspec

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.history.models.versions import NO_VERSION, Version, decode_version, next_version
from skywatch.live.learning.pool import Pool, Post

_FORMAT: Final = "part/1"
_NEVER: Final = 1 << 60
_PIECE_BYTES, _PIECE_EVERY_S = 512 << 10, 0.02  # so that verdicts on the same links do not wait
_OLD_PATIENCE: Final = 4  # times as long


class Part(NamedTuple):
    arrays: dict[str, Array]
    made: float  # from traffic up to this time


class _Piece(msgspec.Struct, frozen=True, array_like=True):
    holder: str
    post: Post
    series: int  # drawn afresh for each whole part
    number: int  # in that series, from 1
    at: int
    size: int  # of the entry
    data: bytes


class Tray:
    """The parts that wait for the next version: the newest of each region."""

    def __init__(self, pool: Pool, patience_s: float) -> None:
        self._pool, self._patience_s = pool, patience_s
        self._parts: dict[Post, Part] = {}
        self._due, self._made, self._changed = math.inf, 0.0, asyncio.Event()

    def put(self, post: Post, part: Part) -> None:
        """One that has missed its second waits longer, to go with the others' next."""
        self._parts[post] = part
        is_old = math.floor(part.made) <= self._made
        self._hasten(self._patience_s * (_OLD_PATIENCE if is_old else 1))

    def call_for_version(self, within_s: float) -> None:
        """With whatever parts there are by then."""
        self._hasten(within_s)

    async def take(self, regions: int) -> dict[Post, Part]:
        """Once every region has one, or patience has run out."""
        with suppress(TimeoutError):
            while len(self._parts) < regions:
                self._changed.clear()
                async with asyncio.timeout_at(self._due if self._due < math.inf else None):
                    await self._changed.wait()
        parts, self._parts, self._due = self._parts, {}, math.inf
        self._made = max([self._made, *(part.made for part in parts.values())])
        return parts

    async def receive(self) -> None:
        bus, role = self._pool.node.store.bus, self._pool.node.spec.role
        versions: dict[int, tuple[int, Version]] = {}  # by region, with its series
        entries: dict[int, tuple[tuple[int, int], bytearray]] = {}  # as far as they have come
        async with bus.subscribe(f"parts.{role}") as inbox:
            async for message in inbox:
                with suppress(FormatError):  # from another release
                    piece = unpack(_FORMAT, message.data, _Piece)
                    region, name = piece.post.region, (piece.series, piece.number)
                    if self._pool.holder(piece.post) != piece.holder:
                        continue
                    known, entry = entries.get(region, (name, bytearray()))
                    if (known, len(entry)) != (name, piece.at):
                        entry = bytearray()
                    if len(entry) == piece.at:
                        entry += piece.data
                        entries[region] = name, entry
                    if piece.at + len(piece.data) < piece.size:
                        continue
                    entries.pop(region, None)
                    series, last = versions.get(region, (0, NO_VERSION))
                    follows = piece.number == 1 or (series, last.number + 1) == name
                    if follows and len(entry) == piece.size:
                        last = await asyncio.to_thread(
                            decode_version, last, piece.number, bytes(entry)
                        )
                        versions[region] = piece.series, last
                        self.put(piece.post, Part(last.arrays, last.stamp.made))
                    else:
                        await bus.publish(f"parts.{role}.{region}", b"%d" % piece.series)

    def _hasten(self, within_s: float) -> None:
        self._due = min(self._due, asyncio.get_running_loop().time() + within_s)
        self._changed.set()


class Contributions:
    """One node's end."""

    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self._tray: Tray | None = None

    @contextmanager
    def collected(self, patience_s: float) -> Iterator[Tray]:
        """For a spell of duty. A version waits this long for the regions that are slower."""
        self._tray = Tray(self._pool, patience_s)
        try:
            yield self._tray
        finally:
            self._tray = None

    async def forward(self, post: Post, parts: asyncio.Queue[Part]) -> None:
        """Each of a region's parts, for as long as this node holds it."""
        node, last, series, epoch = self._pool.node, NO_VERSION, 0, 0
        async with node.store.bus.subscribe(f"parts.{node.spec.role}.{post.region}") as requests:
            while True:
                part = await parts.get()
                while not parts.empty():
                    part = parts.get_nowait()
                if self._tray:
                    self._tray.put(post, part)
                elif post.drawing:
                    is_asked = b"%d" % series in (message.data for message in requests.drain())
                    if is_asked or epoch != self._pool.deal.issue[0]:
                        last, epoch = NO_VERSION, self._pool.deal.issue[0]
                    series = series if last.number else secrets.randbits(62)
                    last, entry = await asyncio.to_thread(
                        next_version, last, part.arrays, _NEVER, part.made
                    )
                    await self._send(post, series, last.number, entry)

    async def _send(self, post: Post, series: int, number: int, entry: bytes) -> None:
        node = self._pool.node
        for at in range(0, len(entry), _PIECE_BYTES):
            await asyncio.sleep(_PIECE_EVERY_S * bool(at))
            data = entry[at : at + _PIECE_BYTES]
            piece = _Piece(node.name, post, series, number, at, len(entry), data)
            await node.store.bus.publish(f"parts.{node.spec.role}", pack(_FORMAT, piece))
