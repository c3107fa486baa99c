"""The far side of `skywatch feed`: takes each piece once, and says when it is recorded."""

import asyncio
import contextlib
import math
from collections.abc import Callable
from typing import Final, TypeAlias

from skywatch.base.packing import pack, unpack
from skywatch.live.ingest.door import HANDSHAKE_S, MOST_HANDSHAKES, REFUSED, UNKNOWN_UUID
from skywatch.live.ingest.sweep import CONNECTIONS_PER_RECEIVER, MOST_READ_BYTES, SWEEP_BYTES
from skywatch.live.relay.wire import Ack, Hello, Piece, Welcome, receive, send, within

FORMAT: Final = "relayed/1"
_UNREAD_BYTES = 4096  # of acknowledgements, before a feeder that reads none is dropped

Places: TypeAlias = dict[int, dict[int, int]]
"""By receiver and then spool, oldest first: the number of the last piece taken."""


class Relays:
    def __init__(
        self, name: str, row_of: Callable[[str], int | None], recorded: bytes, held: bytes
    ) -> None:
        """The places are from the log's last entry, and from the last batch on its way there."""
        self._name, self._row_of = name, row_of
        self._taken, self._recorded = _decode(held), _decode(recorded)
        self._relayed, self._recorded_as = held, recorded
        self._pieces: list[tuple[int, Piece]] = []
        self._bytes = 0
        self._swept = asyncio.Event()
        self._strangers: dict[asyncio.StreamWriter, None] = {}
        self._open: dict[int, dict[asyncio.StreamWriter, int]] = {}  # each connection's spool

    def has(self, receiver: int) -> bool:
        return bool(self._open.get(receiver))

    @property
    def receivers(self) -> set[int]:
        return {receiver for receiver, writers in self._open.items() if writers}

    def sweep(self) -> tuple[list[tuple[int, Piece]], bytes]:
        """The pieces taken since last time with their receivers, and the places that they reach."""
        pieces, self._pieces, self._bytes = self._pieces, [], 0
        self._swept.set()
        self._swept = asyncio.Event()
        if pieces:
            self._relayed = pack(FORMAT, self._taken)
        return pieces, self._relayed

    def acknowledge(self, relayed: bytes) -> None:
        """An entry that holds these places is committed."""
        if relayed == self._recorded_as:
            return
        before, self._recorded, self._recorded_as = self._recorded, _decode(relayed), relayed
        for receiver, writers in self._open.items():
            for writer, spool in writers.items():
                number = _place(self._recorded, receiver, spool)
                if writer.transport.get_write_buffer_size() > _UNREAD_BYTES:
                    writer.transport.abort()
                elif number != _place(before, receiver, spool) and not writer.is_closing():
                    send(writer, Ack(number))

    def close(self, which: Callable[[int], bool] | None = None) -> None:
        """Some receivers' connections, or every connection."""
        writers = [w for row, each in self._open.items() if not which or which(row) for w in each]
        for writer in writers + ([] if which else list(self._strangers)):
            writer.transport.abort()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            hello = await self._greet(reader, writer)
            if (receiver := self._row_of(hello.uuid)) is None:
                REFUSED.labels(UNKNOWN_UUID).inc()
                return send(writer, Welcome(self._name, refusal=UNKNOWN_UUID))
            writers = self._open.setdefault(receiver, {})
            if len(writers) >= CONNECTIONS_PER_RECEIVER:
                next(iter(writers)).transport.abort()
            writers[writer] = hello.spool
            try:
                send(writer, Welcome(self._name, _place(self._recorded, receiver, hello.spool)))
                await self._read(reader, writer, receiver, hello.spool)
            finally:
                del writers[writer]
        return None

    async def _greet(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> Hello:
        if len(self._strangers) >= MOST_HANDSHAKES:
            next(iter(self._strangers)).transport.abort()
        self._strangers[writer] = None
        try:
            return await within(receive(reader, Hello), HANDSHAKE_S)
        finally:
            del self._strangers[writer]

    async def _read(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, receiver: int, spool: int
    ) -> None:
        """At most as much in each sweep as a plain feeder may send."""
        swept, size = self._swept, 0
        while not writer.is_closing():
            piece = await receive(reader, Piece)
            if not 0.0 <= piece.age_s < math.inf:
                return
            self._take(receiver, spool, piece)
            size = len(piece.data) + 64 + (size if swept is self._swept else 0)
            swept = self._swept
            if size >= MOST_READ_BYTES or self._bytes >= SWEEP_BYTES:
                await swept.wait()

    def _take(self, receiver: int, spool: int, piece: Piece) -> None:
        if piece.number <= _place(self._taken, receiver, spool):
            return
        spools = self._taken.setdefault(receiver, {})
        spools.pop(spool, None)
        spools[spool] = piece.number
        if len(spools) > CONNECTIONS_PER_RECEIVER:
            del spools[next(iter(spools))]
        self._pieces.append((receiver, piece))
        self._bytes += len(piece.data)


def _decode(relayed: bytes) -> Places:
    return unpack(FORMAT, relayed, Places) if relayed else {}


def _place(places: Places, receiver: int, spool: int) -> int:
    return places.get(receiver, {}).get(spool, 0)
