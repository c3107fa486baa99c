"""Reads a decoder into the spool, and sends the spool to whichever ingest node takes it."""

import asyncio
import contextlib
import ipaddress
import itertools
import random
import sqlite3
import ssl
import time
from collections.abc import AsyncIterator, Sequence
from typing import Final, NamedTuple

import structlog

from skywatch.base.errors import SkywatchError
from skywatch.core.intake.beast import parse
from skywatch.live.relay.spool import Spool
from skywatch.live.relay.wire import PIECE_BYTES, Ack, Hello, Piece, Welcome, receive, send, within

PIECE_S: Final = 0.2
ANSWER_S: Final = 3.0
"""A node that records nothing for this long is left for another."""
GIVE_UP_S: Final = 86_400.0
"""Pieces that a node has not answered for in this time go to another, and so may be repeated."""

_WINDOW = 32  # pieces sent and not yet recorded
_DECODER_SILENCE_S = 150.0  # idle decoders send a heartbeat every minute
_LONGEST_PAUSE_S = 5.0

_log = structlog.get_logger()


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def is_loopback(self) -> bool:
        with contextlib.suppress(ValueError):
            return ipaddress.ip_address(self.host).is_loopback
        return self.host == "localhost"


class Feeder:
    def __init__(
        self, uuid: str, spool: Spool, targets: Sequence[Address], tls: ssl.SSLContext | None
    ) -> None:
        self._hello = Hello(uuid, spool.id)
        self._spool = spool
        self._targets = random.sample(targets, len(targets))
        self._tls = tls
        self._node: str | None = None  # the one that new pieces go to
        self._full = False
        self._changed = asyncio.Event()

    async def run(self, decoder: Address) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                for job in (self._listen(decoder), self._forward(), self._settle()):
                    group.create_task(job)
        except* sqlite3.Error as errors:
            raise SkywatchError(f"cannot write the spool: {errors.exceptions[0]}") from errors

    async def _listen(self, decoder: Address) -> None:
        told = None  # a decoder may be off for days, and volunteers log to SD cards
        while True:
            try:
                async with _connection(decoder, None) as (reader, _):
                    _log.info("reading the decoder", address=str(decoder))
                    told = None
                    await self._spool_from(reader)
            except OSError as error:
                if (cause := _cause(error)) != told:
                    _log.warning("no decoder", address=str(decoder), cause=cause)
                told = cause
            await asyncio.sleep(1.0)

    async def _spool_from(self, reader: asyncio.StreamReader) -> None:
        tail, warned = b"", False
        while read := await within(reader.read(PIECE_BYTES), _DECODER_SILENCE_S):
            data = tail + read
            frames, tail = parse(data)
            if len(frames):
                self._keep(data[: len(data) - len(tail)])
            elif not warned and b"\x1a" not in data and b"\n" in data:
                _log.error("the decoder sends text: give its Beast output port, usually 30005")
                warned = True
            await asyncio.sleep(PIECE_S if len(read) < PIECE_BYTES else 0)
            self._spool.save()
        raise ConnectionError("the connection was closed")

    def _keep(self, data: bytes) -> None:
        was_full, self._full = self._full, not self._spool.add(data, time.time())
        if self._full and not was_full:
            _log.error("the spool is full, so new frames are being dropped")
        self._changed.set()

    async def _forward(self) -> None:
        pause_s = 0.0
        for target in itertools.cycle(self._targets):
            try:
                async with self._session(target) as (reader, writer, welcome):
                    self._node, pause_s = welcome.node, 0.0
                    _log.info("feeding", address=str(target), spooled_bytes=self._spool.bytes)
                    await self._send(reader, writer, welcome, bind=True)
            except OSError as error:
                _log.warning("cannot feed", address=str(target), cause=_cause(error))
            self._node = None
            await asyncio.sleep(pause_s)
            pause_s = min(2 * pause_s + 0.1, _LONGEST_PAUSE_S)

    async def _settle(self) -> None:
        """Go back to the nodes that we left with pieces unanswered."""
        while True:
            await asyncio.sleep(2.0)
            if not self._node or self._spool.bound_nodes() <= {self._node}:
                continue
            for target in self._targets:
                with contextlib.suppress(OSError):
                    async with self._session(target) as (reader, writer, welcome):
                        if welcome.node != self._node:
                            await self._send(reader, writer, welcome, bind=False)
            for node in self._spool.bound_nodes() - {self._node} if self._node else ():
                if count := self._spool.release(node, time.time() - GIVE_UP_S):
                    _log.warning("resending pieces that may be recorded", node=node, count=count)
                    self._changed.set()

    @contextlib.asynccontextmanager
    async def _session(
        self, target: Address
    ) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter, Welcome]]:
        async with _connection(target, self._tls) as (reader, writer):
            send(writer, self._hello)
            welcome = await within(receive(reader, Welcome), ANSWER_S)
            if welcome.refusal:
                raise ConnectionError(welcome.refusal)
            self._spool.recorded(welcome.node, welcome.recorded)
            yield reader, writer, welcome

    async def _send(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, to: Welcome, *, bind: bool
    ) -> None:
        """Send a window of pieces and wait until it is recorded, again and again."""
        recorded = to.recorded
        while True:
            self._changed.clear()
            now = time.time()
            if pieces := self._spool.take(to.node, recorded, _WINDOW, now, bind=bind):
                for piece in pieces:
                    send(writer, Piece(piece.number, abs(now - piece.time), piece.data))
                while recorded < pieces[-1].number:
                    recorded = (await within(receive(reader, Ack), ANSWER_S)).recorded
                    self._spool.recorded(to.node, recorded)
            elif bind:
                await self._changed.wait()
            else:
                return


@contextlib.asynccontextmanager
async def _connection(
    address: Address, tls: ssl.SSLContext | None
) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
    reader, writer = await within(asyncio.open_connection(*address, ssl=tls), ANSWER_S)
    try:
        yield reader, writer
    finally:
        writer.transport.abort()


def _cause(error: OSError) -> str:
    return str(error) or "no answer in time"
