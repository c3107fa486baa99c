"""Each operator's saved alerts: the newest from memory, and any other by bisecting the log."""

import asyncio
import contextlib
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from itertools import islice
from typing import Generic, NamedTuple, Self, TypeVar

from skywatch.base.packing import pack, unpack
from skywatch.formats.alerts import Delivery, Notice
from skywatch.formats.coverage import GapNotice
from skywatch.formats.steps import Watched, decode_step
from skywatch.formats.warnings import WarningNotice
from skywatch.live.delivery.dispatch import REMEMBER_CLOSED_S, Dispatcher, Incident
from skywatch.live.delivery.steps import DispatcherStep, advance, recover
from skywatch.storage.log import Bus, Log
from skywatch.storage.log.search import bisect_log

RECENT_ALERTS, RECENT_NOTICES = 5000, 500
"""Kept in memory for each operator."""
BATCH_ALERTS = 500
_SCAN_STEPS = 4096  # reading this many in a row takes about as long as two bisections
_FORMAT, _SUBJECT = "saved-step/1", "alerts.saved"
_EARLY_STEPS, _TOLD_BYTES = 32, 1 << 20  # a larger one would hold up heartbeats

Fetch = Callable[[str, int], Awaitable[list[Delivery]]]
_N = TypeVar("_N", Notice, GapNotice, WarningNotice)


async def tell_saved(bus: Bus, number: int, data: bytes) -> None:
    """Only once that entry of the alert log is committed."""
    if len(data) <= _TOLD_BYTES:
        await bus.publish(_SUBJECT, pack(_FORMAT, (number, data)))


class Counts(NamedTuple):
    """Each operator's last alert and last notices, after some step."""

    alerts: dict[str, int]
    notices: dict[str, int]
    gaps: dict[str, int]

    def alert(self, operator: str) -> int:
        return self.alerts.get(operator, 0)

    def notice(self, operator: str) -> int:
        return self.notices.get(operator, 0)

    def gap(self, operator: str) -> int:
        return self.gaps.get(operator, 0)


class SavedAlerts:
    """Never ahead of the log, but it may be behind. `catch_up` ends that doubt."""

    def __init__(
        self, log: Log, number: int, state: Dispatcher, step: DispatcherStep | None
    ) -> None:
        self.log, self.number, self.state = log, number, state
        self.step = step  # the newest
        self._recent: dict[str, deque[Delivery]] = defaultdict(lambda: deque(maxlen=RECENT_ALERTS))
        self.events = SavedNotices(self, state.areas.seqs, lambda s: (s.notices, s.notice_seqs))
        self.gaps = SavedNotices(self, state.gaps.seqs, lambda s: (s.gaps, s.gap_seqs))
        self.warnings = SavedNotices(
            self, state.warnings.seqs, lambda s: (s.warnings, s.warning_seqs)
        )
        self._early: dict[int, bytes] = {}  # steps that wait for one before them
        self._counts = {0: Counts({}, {}, {})}
        self.grown = asyncio.Event()

    @classmethod
    async def load(cls, log: Log) -> Self:
        number = await log.last_hint()
        return cls(log, number, *await recover(log, number))

    @property
    def time(self) -> float:
        return self.step.time if self.step else 0.0

    @property
    def watched(self) -> Watched | None:
        return self.step.watched if self.step else None

    async def follow(self) -> None:
        async for entry in self.log.follow(self.number + 1):
            self._offer(entry.number, entry.data)

    async def listen(self, bus: Bus) -> None:
        """Run this beside `follow`, to have each step from its dispatcher too.

        If a lane's leader dies, no replica shows its last entry until another has been elected.
        """
        async with bus.subscribe(_SUBJECT) as inbox:
            async for message in inbox:
                self._offer(*unpack(_FORMAT, message.data, tuple[int, bytes]))

    def _offer(self, number: int, data: bytes) -> None:
        if self.number < number <= self.number + _EARLY_STEPS:
            self._early[number] = data
        while self.number + 1 in self._early:
            self._take(decode_step(self._early.pop(self.number + 1)))

    def _take(self, step: DispatcherStep) -> None:
        advance(self.state, step)
        self.events.take(step)
        self.gaps.take(step)
        self.warnings.take(step)
        for delivery in step.deliveries:
            for operator in delivery.seqs:
                self._recent[operator].append(delivery)
        self.number, self.step = self.number + 1, step
        grown, self.grown = self.grown, asyncio.Event()
        grown.set()

    async def catch_up(self) -> None:
        """Return once everything that was saved before the call is known here."""
        await self.reach(await self.log.last())

    async def reach(self, number: int) -> None:
        while self.number < number:
            await self.grown.wait()

    def last_seq(self, operator: str) -> int:
        return self.state.seqs.get(operator, 0)

    async def seqs_at(self, number: int) -> Counts:
        """For the few steps that the registry names."""
        if number not in self._counts:
            step = decode_step((await self.log.get(number)).data)
            self._counts[number] = Counts(step.seqs, step.notice_seqs, step.gap_seqs)
        return self._counts[number]

    def current(self, operator: str) -> dict[str, Incident]:
        """The operator's incidents that are open, or that closed in the last few minutes."""
        since = self.time - REMEMBER_CLOSED_S
        closed = {
            name: each for name, each in self.state.closed.items() if each.latest.issued > since
        }
        return {
            name: each
            for name, each in (closed | self.state.open).items()
            if operator in each.operators
        }

    def current_events(self, operator: str) -> list[str]:
        """The area events of those incidents, and those that it was told of, until as lately."""
        names = {each.latest.area_event for each in self.current(operator).values()}
        events, since = self.state.areas.events, self.time - REMEMBER_CLOSED_S
        for name, event in events.items():
            is_recent = not event.ended or event.ended.issued > since
            if is_recent and not event.summary.merged_into and operator in (event.told or ()):
                names.add(name)
        return [name for name in events if name in names]

    async def after(self, operator: str, seq: int, older: Fetch | None = None) -> list[Delivery]:
        """The next few alerts after `seq`. Waits until there is one.

        `older` is a quicker way than `search` to those that are no longer in memory.
        """
        while self.last_seq(operator) <= seq:
            await self.grown.wait()
        recent = self._recent[operator]
        if recent and recent[0].seqs[operator] <= seq + 1:
            skip = bisect_right(recent, seq, key=lambda delivery: delivery.seqs[operator])
            return list(islice(recent, skip, skip + BATCH_ALERTS))
        return await (older or self.search)(operator, seq)

    async def search(self, operator: str, seq: int) -> list[Delivery]:
        """The next few alerts, of which there must be one, from the log."""
        first = await self.first_step(lambda step: step.seqs.get(operator, 0) > seq)
        found: list[Delivery] = []
        last = min(first + _SCAN_STEPS, self.number)
        async with contextlib.aclosing(self.log.read(first, last)) as entries:
            async for entry in entries:
                found += (
                    d for d in decode_step(entry.data).deliveries if d.seqs.get(operator, 0) > seq
                )
                if len(found) >= BATCH_ALERTS:
                    break
        return found

    async def first_step(self, reached: Callable[[DispatcherStep], bool]) -> int:
        return await bisect_log(self.log.get, 1, self.number, lambda d: reached(decode_step(d)))


class SavedNotices(Generic[_N]):
    """Of one kind. They are few, so only each operator's newest are kept in memory."""

    def __init__(
        self,
        alerts: SavedAlerts,
        seqs: dict[str, int],
        in_step: Callable[[DispatcherStep], tuple[list[_N], dict[str, int]]],
    ) -> None:
        """`seqs` are the state's own. `in_step` gives a step's notices, and the seqs after it."""
        self._alerts, self._seqs = alerts, seqs
        self._in_step: Callable[[DispatcherStep], tuple[list[_N], dict[str, int]]] = in_step
        self._newest: dict[str, deque[_N]] = defaultdict(lambda: deque(maxlen=RECENT_NOTICES))

    def take(self, step: DispatcherStep) -> None:
        for notice in self._in_step(step)[0]:
            for operator in notice.seqs:
                self._newest[operator].append(notice)

    def last(self, operator: str) -> int:
        return self._seqs.get(operator, 0)

    async def after(self, operator: str, seq: int) -> list[_N]:
        """The next few after `seq`. Waits until there is one."""
        alerts, in_step = self._alerts, self._in_step
        while self.last(operator) <= seq:
            await alerts.grown.wait()
        if (newest := self._newest[operator]) and newest[0].seqs[operator] <= seq + 1:
            return [notice for notice in newest if notice.seqs[operator] > seq]
        number = await alerts.first_step(lambda step: in_step(step)[1].get(operator, 0) > seq)
        notices, _ = in_step(decode_step((await alerts.log.get(number)).data))
        return [notice for notice in notices if notice.seqs.get(operator, 0) > seq]
