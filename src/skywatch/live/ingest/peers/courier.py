"""Takes receipts to the nodes that have their receivers' other connections.

Each is sent once, for live copies. A node that has a backlog asks for those of each stretch as it
gets there, so it stores none, and neither a lost message nor its restart costs it any.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
import zstandard
from numpy.lib.recfunctions import require_fields

from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.live.ingest.peers.reports import Report
from skywatch.live.ingest.recording.ledger import MOST_FOUND, Ledger
from skywatch.live.ingest.recording.receipts import RECEIPT, receipts_for
from skywatch.live.ingest.recording.sifting import MARGIN_S
from skywatch.live.ingest.recording.spares import Spares
from skywatch.storage.log import Bus, Message

LONGEST_CUT_S: Final = 3600.0
"""Receipts are kept for a node that has been silent for up to this long."""
LONGEST_KEPT_S: Final = 2 * LONGEST_CUT_S
WAITING_SHARE: Final = 0.1
"""Of a stretch's age, that it waits for receipts. A long backlog has the most to gain by them."""

_DELIVERIES: Final = "dated-receipts.{}"
_ASKS: Final = "kept-receipts.{}"
_FORMAT, _ASK_FORMAT = "receipts/1", "stretches/1"
_ANSWER_S: Final = 5.0  # links are full during a repair, and asking again would add to that
_LEAST_WAIT_S, _MOST_WAIT_S = 0.5, 15.0
_SECONDS_ASKED, _MOST_PARTS = MOST_FOUND // 5, 16  # a receiver has up to five receipts a second
_NOBODY: Final = -1


class _Delivery(NamedTuple):
    sender: int
    receipts: Array
    has_more: bool = False  # only ever from 0.6, which sends its old receipts unasked


@dataclass
class _Peer:
    """As it last reported."""

    attached: Array | None  # a bit for each receiver; None if it may have any
    holds_from: float
    has_receipts: bool
    heard_at: float  # by the event loop's clock


class Courier:
    def __init__(
        self,
        bus: Bus,
        ingest: int,
        spares: Spares,
        ledger: Ledger,
        machine_of: Callable[[int], str],
    ) -> None:
        self._bus, self._ingest, self._machine_of = bus, ingest, machine_of
        self._spares, self._ledger = spares, ledger
        self._peers: dict[int, _Peer] = {}  # the last that was heard comes last
        self._others: Array = np.zeros(0, np.int16)  # by receiver: the other node that it feeds
        self._unanswered_from: dict[int, float] = {}  # by node
        self._tasks, self._now = asyncio.TaskGroup(), asyncio.get_running_loop().time

    def expect(self, nodes: Iterable[int]) -> None:
        """Until each is heard it may have receipts, and may need those that an earlier run kept."""
        attached, holds_from = (None, 0.0) if self._ledger else (np.zeros(0, np.uint8), math.inf)
        for node in {*nodes} - {self._ingest}:
            self._peers[node] = _Peer(attached, holds_from, True, self._now())

    async def run(self) -> None:
        """Until it is cancelled. Start it before the first `send`."""
        async with self._tasks, self._bus.subscribe(_ASKS.format(self._ingest)) as asks:
            self._tasks.create_task(self._listen())
            self._tasks.create_task(self._tidy())
            async for message in asks:
                self._tasks.create_task(self._answer(message))

    @property
    def has_receipts(self) -> bool:
        """Or may have by the time that it is asked."""
        return bool(self._ledger) or bool(np.any(self._others != _NOBODY))

    @property
    def may_get_receipts(self) -> bool:
        return any(each.has_receipts for each in self._peers.values())

    def are_shared(self, receivers: Array) -> Array:
        """Whether each feeds another node too, or did when that was last heard."""
        return np.asarray(np.append(self._others, _NOBODY).take(receivers, mode="clip") != _NOBODY)

    def hear(self, reports: list[Report], own: Array) -> None:
        """`own` are the receivers that feed this node. A silent node keeps those that it had."""
        for each in (each for each in reports if each.ingest != self._ingest):
            self._peers.pop(each.ingest, None)
            told = each.attached, each.holds_from, each.has_receipts
            self._peers[each.ingest] = _Peer(*told, self._now())
        since = self._now() - LONGEST_CUT_S
        self._peers = {node: each for node, each in self._peers.items() if each.heard_at > since}
        more = max(int(own.max(initial=-1)) + 1 - len(self._others), 0)
        others = self._others = np.pad(self._others, (0, more), constant_values=_NOBODY)
        others[own] = _NOBODY
        for node, peer in self._peers.items():
            bits = peer.attached
            others[
                own if bits is None else own[np.unpackbits(bits, count=len(others))[own] > 0]
            ] = node

    def send(self, recorded: Array) -> None:
        """Call it only once these receptions are committed."""
        if not (shared := self._others != _NOBODY).any():
            return
        receipts = receipts_for(recorded, shared, self._spares.missed)
        nodes = self._others[receipts["receiver"]]
        receipts["rank"] = self._spares.ranks(receipts, _leads(self._ingest, nodes, receipts))
        self._ledger.add(receipts)
        for node in np.flatnonzero(np.bincount(nodes)).tolist():
            answers = self._unanswered_from.setdefault(node, self._now()) > self._now() - _ANSWER_S
            self._tasks.create_task(
                self._deliver(node, receipts.compress((nodes == node) & answers))
            )

    async def ask(self, stretches: Array) -> bytes:
        """Returns, packed, the receipts that other nodes have for them and give in time."""
        if not len(stretches):
            return b""
        age_s = self._spares.through - float(np.median(stretches["first"] + MARGIN_S))
        wait_s = min(max(WAITING_SHARE * age_s, _LEAST_WAIT_S), _MOST_WAIT_S)
        seconds = int(np.sum(stretches["last"] + 1 - stretches["first"]))
        parts = np.array_split(stretches, min(1 + seconds // _SECONDS_ASKED, _MOST_PARTS))
        asks = [zstandard.compress(pack(_ASK_FORMAT, part), 1) for part in parts]
        nodes = [node for node, each in self._peers.items() if each.has_receipts]
        answers = (self._ask(node, data, wait_s) for data in asks for node in nodes)
        return b"".join(await asyncio.gather(*answers))

    async def _ask(self, node: int, data: bytes, wait_s: float) -> bytes:
        """One that does not answer is left out until it is heard again."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(wait_s + self._bus.round_trip_s):
                while (answer := await self._request(_ASKS, node, data)) is None:
                    await asyncio.sleep(_LEAST_WAIT_S / 2)  # it may have failed at once
                return answer
        if peer := self._peers.get(node):
            peer.has_receipts = False
        return b""

    async def _answer(self, message: Message) -> None:
        stretches = unpack(_ASK_FORMAT, zstandard.decompress(message.data), np.ndarray)
        await self._bus.publish(message.reply, await self._ledger.find(stretches))

    async def _tidy(self) -> None:
        while True:
            await asyncio.sleep(1.0)
            if now := self._spares.through:
                needed = min((each.holds_from for each in self._peers.values()), default=now)
                await self._ledger.tidy(max(needed, now - LONGEST_KEPT_S), now)

    async def _listen(self) -> None:
        async with self._bus.subscribe(_DELIVERIES.format(self._ingest)) as inbox:
            async for message in inbox:
                sender, receipts, _ = unpack(_FORMAT, message.data, _Delivery)
                receipts = require_fields(receipts, RECEIPT)
                self._spares.hear(receipts, _leads(sender, self._ingest, receipts))
                if not self._bus.slow:  # or more would come over a link that is full
                    await self._bus.publish(message.reply, b"")

    async def _deliver(self, node: int, receipts: Array) -> None:
        data = pack(_FORMAT, _Delivery(self._ingest, receipts))
        if await self._request(_DELIVERIES, node, data) is not None:
            self._unanswered_from.pop(node, None)

    async def _request(self, subject: str, node: int, data: bytes) -> bytes | None:
        wait_s, machine = _ANSWER_S + self._bus.round_trip_s, self._machine_of(node)
        with contextlib.suppress(TimeoutError):
            return await self._bus.request(subject.format(node), data, wait_s, at=machine)
        return None


def _leads(node: int, others: Array | int, receipts: Array) -> Array:
    """Each of two nodes is first for half of the receivers that they share."""
    return np.asarray((others > node) == (receipts["receiver"] % 2 == 1))
