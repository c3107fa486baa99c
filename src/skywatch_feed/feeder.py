"""Sends the spool to whichever ingest node takes it."""

import asyncio
import itertools
import logging
import math
import random
import secrets
import ssl
from collections import deque
from collections.abc import Callable, Sequence
from typing import Final, NamedTuple

from skywatch_feed.decoder import PIECE_S, listen
from skywatch_feed.network import CONNECT_S, Address, cause_of, connection
from skywatch_feed.segments import Held
from skywatch_feed.spool import Spool
from skywatch_feed.wire import Ack, Hello, Piece, Welcome, encode, receive

ACK_S: Final = 0.5
ANSWER_S: Final = 2.0
"""A node that owes an Ack for this long is left for another. The time doubles until a piece
is recorded, or resends would add to whatever slows the whole cluster."""
WINDOW_PIECES: Final = 496
"""Sent and not yet recorded. So is at most `WINDOW_BYTES`, give or take one write."""
WINDOW_BYTES: Final = 256 * 1024
SAVE_S: Final = 1.0
"""How often pieces are written to the disk, while some have waited longer than ANSWER_S."""

_LONGEST_PAUSE_S, _LONGEST_ANSWER_S, _LONGEST_LOOKUP_S = 5.0, 30.0, 120.0

_log = logging.getLogger(__name__)


class Credentials(NamedTuple):
    uuid: str
    tls: ssl.SSLContext | None


class Feeder:
    def __init__(
        self, credentials: Callable[[], Credentials], spool: Spool, targets: Sequence[Address]
    ) -> None:
        """`credentials` is called for each dial, so that new ones need no restart."""
        self._credentials = credentials
        self._run_id = secrets.randbits(63)
        self._spool = spool
        self._targets = random.sample(targets, len(targets))
        self._full = False
        self._changed = asyncio.Event()

    async def run(self, decoder: Address) -> None:
        async with asyncio.TaskGroup() as group:
            for job in (listen(decoder, self._keep), self._forward(), self._save()):
                group.create_task(job)

    def _keep(self, data: bytes) -> None:
        was_full, self._full = self._full, not self._spool.add(data)
        if self._full and not was_full:
            _log.error("the spool is full, so new frames are being dropped")
        self._changed.set()

    async def _save(self) -> None:
        while True:
            await asyncio.sleep(SAVE_S)
            if self._spool.waited_s() > ANSWER_S + PIECE_S:
                self._spool.save()
                self._changed.set()  # a file that could not be read is tried again

    async def _forward(self) -> None:
        """A slow lookup is left for the next name, with twice the patience, as all may be slow."""
        pause_s, lookup_s, told = 0.0, CONNECT_S / 2, dict[Address, str]()
        session, last_used = _Session(self._spool, self._changed), dict[object, float]()
        for target in itertools.cycle(self._targets):
            lookup_s = min(2 * lookup_s, _LONGEST_LOOKUP_S)
            uuid, tls = self._credentials()
            try:
                async with connection(target, tls, lookup_s, last_used) as (reader, writer):
                    sent_s = self._spool.clock.now().uptime_s
                    writer.write(encode(Hello(uuid, self._run_id, ack_s=ACK_S, sent_s=sent_s)))
                    async with asyncio.timeout(CONNECT_S):
                        if refusal := (await receive(reader, Welcome)).refusal:
                            raise ConnectionError(refusal)
                    _log.info("feeding %s, with %d bytes spooled", target, self._spool.bytes)
                    pause_s, lookup_s, told = 0.0, CONNECT_S / 2, {}
                    await session.run(reader, writer)
            except* OSError as errors:
                if (cause := cause_of(errors.exceptions[0])) != told.get(target):
                    _log.warning("cannot feed %s: %s", target, cause)
                told[target] = cause
            await asyncio.sleep(pause_s / len(self._targets))
            pause_s = longer_pause(pause_s)


def longer_pause(pause_s: float) -> float:
    """For a round of all addresses, after each dial that was not welcomed."""
    return min(2 * pause_s + 0.1, _LONGEST_PAUSE_S)


class _Session:
    """One connection at a time. Each begins with the oldest piece that no node has acknowledged."""

    def __init__(self, spool: Spool, changed: asyncio.Event) -> None:
        self._spool, self._changed = spool, changed
        self._sent: deque[tuple[int, int]] = deque()  # the number and size of each piece in flight
        self._answer_s = ANSWER_S / 2
        self._node_lead_s = -math.inf  # of the node's clock over this one's uptime, or more

    async def run(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._sent.clear()
        self._node_lead_s = -math.inf
        self._answer_s = min(2 * self._answer_s, _LONGEST_ANSWER_S)
        async with asyncio.timeout(None) as self._patience, asyncio.TaskGroup() as group:
            group.create_task(self._send(writer))
            group.create_task(self._hear(reader))

    async def _send(self, writer: asyncio.StreamWriter) -> None:
        number = 0
        while True:
            self._changed.clear()
            has_room = sum(size for _, size in self._sent) < WINDOW_BYTES
            has_room &= len(self._sent) < WINDOW_PIECES
            if has_room and (pieces := self._spool.after(number, 16)):
                if not self._sent:
                    self._expect_ack(True)
                number = pieces[-1].number
                self._sent += ((piece.number, len(piece.data)) for piece in pieces)
                writer.write(b"".join(map(self._encode, pieces)))
            else:
                await self._changed.wait()

    def _encode(self, held: Held) -> bytes:
        clock = self._spool.clock
        now = clock.now()
        age_s, is_sure = clock.age_s(held.heard, now), held.heard.boot == now.boot
        sent_after = max(now.uptime_s + self._node_lead_s, 0.0)
        return encode(Piece(held.number, age_s, held.data, now.uptime_s, sent_after, is_sure))

    async def _hear(self, reader: asyncio.StreamReader) -> None:
        while True:
            ack = await receive(reader, Ack)
            self._node_lead_s = ack.time - self._spool.clock.now().uptime_s
            while self._sent and self._sent[0][0] <= ack.recorded:
                self._sent.popleft()
                self._answer_s = ANSWER_S
            self._spool.recorded(ack.recorded)
            self._expect_ack(bool(self._sent))
            self._changed.set()

    def _expect_ack(self, expected: bool) -> None:
        if not self._patience.expired():
            now = asyncio.get_running_loop().time()
            self._patience.reschedule(now + self._answer_s if expected else None)
