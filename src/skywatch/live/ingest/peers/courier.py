"""Takes each receipt to the node that has its receiver's other connection.

Those that get no answer are kept, so that a node can drop its backlog when it returns. New ones do
not queue behind them, or it would meanwhile record every live copy too.
"""

import asyncio
import contextlib
import math
import operator
from bisect import insort
from collections import deque
from collections.abc import Callable
from typing import Final, NamedTuple

import numpy as np
from numpy.lib.recfunctions import require_fields

from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.records import join
from skywatch.live.ingest.peers.reports import Report
from skywatch.live.ingest.recording.receipts import (
    FIRST,
    KEPT_MINUTES,
    RECEIPT,
    SECOND,
    SHELVED_MINUTES,
    UNDATED_RECEIPT,
    UNWELL,
    receipts_for,
)
from skywatch.live.ingest.recording.spares import Spares
from skywatch.storage.log import Bus

_SUBJECTS: Final = {RECEIPT: "dated-receipts.{}", UNDATED_RECEIPT: "receipts.{}"}
_FORMAT: Final = "receipts/1"
_SPAN_S, _MOST_AT_ONCE = 3.0, 32_000  # of one delivery
_ANSWER_S: Final = 1.0
_PATIENCE_S: Final = 5.0  # links are full during a repair, and sending again would add to that
_OLD_S: Final = 2 * _PATIENCE_S  # no new delivery takes this long, so these were kept
_NOBODY: Final = -1
_MADE: Final = operator.itemgetter(0)


class _Delivery(NamedTuple):
    sender: int
    receipts: Array
    has_more: bool


class _Debt(NamedTuple):
    paid_until: float  # the latest server time of the old receipts that have come
    paid_at: float  # by the event loop's clock


class Courier:
    def __init__(
        self, bus: Bus, ingest: int, spares: Spares, machine_of: Callable[[int], str]
    ) -> None:
        self._bus, self._ingest, self._spares, self._machine_of = bus, ingest, spares, machine_of
        self._others: Array = np.zeros(0, np.int16)  # by receiver: the other node that it feeds
        self._unsent: dict[int, deque[tuple[float, Array]]] = {}  # by node, with when each was made
        self._silent: set[int] = set()  # nodes, which get only knocks
        self._deliveries = asyncio.TaskGroup()
        self._owing: dict[int, _Debt] = {}  # of the nodes that last said that they had more
        self._older: dict[int, bool] = {}  # by node: whether it knows only undated receipts
        self._heard = asyncio.Event()

    async def run(self) -> None:
        """Until it is cancelled. Start it before the first `send`."""
        async with self._deliveries:
            for subject in _SUBJECTS.values():
                self._deliveries.create_task(self._listen(subject.format(self._ingest)))
            await asyncio.Future()

    async def _listen(self, subject: str) -> None:
        async with self._bus.subscribe(subject) as inbox:
            async for message in inbox:
                sender, receipts, has_more = unpack(_FORMAT, message.data, _Delivery)
                receipts = require_fields(receipts, RECEIPT)
                self._spares.hear(receipts, _leads(sender, self._ingest, receipts))
                self._note_debt(sender, receipts, has_more=has_more)
                self._heard.set()
                if not self._bus.slow:  # or more would come over a link that is full
                    await self._bus.publish(message.reply, b"")

    def _note_debt(self, sender: int, receipts: Array, *, has_more: bool) -> None:
        latest = float(receipts["time"].max(initial=0.0))
        is_old = len(receipts) > 0 and latest < self._spares.through - _OLD_S
        now = asyncio.get_running_loop().time()
        if not has_more:
            self._owing.pop(sender, None)
        elif is_old or sender not in self._owing:
            self._owing[sender] = _Debt(latest * is_old, now)

    @property
    def owed_from(self) -> float:
        """More receipts are coming for what this node read after then."""
        since = asyncio.get_running_loop().time() - _PATIENCE_S
        debts = (each for each in self._owing.values() if each.paid_at > since)
        return min((each.paid_until for each in debts), default=math.inf)

    async def catch_up(self) -> None:
        """Give the receipts that were kept for this node a moment to come."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_ANSWER_S):
                while self._owing:
                    self._heard.clear()
                    await self._heard.wait()

    def hear(self, reports: list[Report], own: Array) -> None:
        """`own` are the receivers that feed this node. A silent node keeps those that it had."""
        more = max(int(own.max(initial=-1)) + 1 - len(self._others), 0)
        others = self._others = np.pad(self._others, (0, more), constant_values=_NOBODY)
        for report in reports:
            self._older[report.ingest] = report.time is None
            if report.ingest != self._ingest and report.attached is not None:
                others[others == report.ingest] = _NOBODY
                bits = np.unpackbits(report.attached)
                named = own[own < len(bits)]
                others[named[bits[named] > 0]] = report.ingest

    def send(self, recorded: Array) -> None:
        """Call it only once these receptions are committed."""
        if not (shared := self._others != _NOBODY).any():
            return
        receipts = receipts_for(recorded, shared, self._spares.missed)
        nodes = self._others[receipts["receiver"]]
        leads = _leads(self._ingest, nodes, receipts)
        receipts["rank"] = np.where(leads, FIRST, SECOND) if self._spares.is_well else UNWELL
        for node in np.flatnonzero(np.bincount(nodes)).tolist():
            self._deliveries.create_task(self._deliver(node, receipts.compress(nodes == node)))

    async def _deliver(self, node: int, receipts: Array) -> None:
        made = asyncio.get_running_loop().time()
        if node in self._silent or not await self._hand_over(node, receipts, node in self._unsent):
            self._silent.add(node)
            if node not in self._unsent:
                self._unsent[node] = deque()
                self._deliveries.create_task(self._deliver_unsent(node))
            insort(self._unsent[node], (made, receipts), key=_MADE)

    async def _deliver_unsent(self, node: int) -> None:
        unsent, now = self._unsent[node], asyncio.get_running_loop().time
        answered = now()
        while unsent and answered > now() - 60 * KEPT_MINUTES:
            if unsent[0][0] < now() - 60 * SHELVED_MINUTES:
                unsent.popleft()
                continue
            if node in self._silent:
                knock = self._deliveries.create_task(self._knock(node))
                await asyncio.wait([knock], timeout=_ANSWER_S)
                await asyncio.sleep(_ANSWER_S / 4 * (node in self._silent))  # it may fail at once
                continue
            parts = [unsent.popleft() for _ in _oldest(unsent)]
            if await self._hand_over(node, join([each for _, each in parts]), bool(unsent)):
                answered = now()
            else:
                self._silent.add(node)
                for part in parts:
                    insort(unsent, part, key=_MADE)
        self._silent.discard(node)
        if self._unsent.pop(node):
            self._others[self._others == node] = _NOBODY

    async def _knock(self, node: int) -> None:
        if await self._hand_over(node, np.zeros(0, RECEIPT), has_more=True):
            self._silent.discard(node)

    async def _hand_over(self, node: int, receipts: Array, has_more: bool) -> bool:
        """Returns whether the node answered."""
        kind = UNDATED_RECEIPT if self._older[node] else RECEIPT
        data = pack(_FORMAT, _Delivery(self._ingest, require_fields(receipts, kind), has_more))
        subject, wait_s = _SUBJECTS[kind].format(node), _PATIENCE_S + self._bus.round_trip_s
        try:
            await self._bus.request(subject, data, wait_s, at=self._machine_of(node))
        except TimeoutError:
            return False
        return True


def _leads(node: int, others: Array | int, receipts: Array) -> Array:
    """Each of two nodes is first for half of the receivers that they share."""
    return np.asarray((others > node) == (receipts["receiver"] % 2 == 1))


def _oldest(unsent: deque[tuple[float, Array]]) -> list[Array]:
    parts, count = [], 0
    for made, receipts in unsent:
        if made > unsent[0][0] + _SPAN_S or count > _MOST_AT_ONCE:
            break
        parts.append(receipts)
        count += len(receipts)
    return parts
