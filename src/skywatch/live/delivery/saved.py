"""Each operator's saved alerts: the newest from memory, and any other by bisecting the log."""

import asyncio
import contextlib
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Callable
from itertools import islice
from typing import Self

from skywatch.formats.alerts import Delivery
from skywatch.live.delivery.dispatch import REMEMBER_CLOSED_S, Dispatcher, Incident
from skywatch.live.delivery.steps import Step, decode_step, recover
from skywatch.storage.log import Log
from skywatch.storage.log.search import bisect_log

RECENT_ALERTS = 5000
"""Kept in memory for each operator."""
BATCH_ALERTS = 500
_SCAN_STEPS = 4096  # reading this many in a row takes about as long as two bisections


class SavedAlerts:
    """Never ahead of the log, but it may be behind. `catch_up` ends that doubt."""

    def __init__(self, log: Log, number: int, state: Dispatcher, time: float) -> None:
        self._log, self._number = log, number
        self._state = state
        self.time = time  # of the newest step
        self._recent: dict[str, deque[Delivery]] = defaultdict(lambda: deque(maxlen=RECENT_ALERTS))
        self._grown = asyncio.Event()

    @classmethod
    async def load(cls, log: Log) -> Self:
        number = await log.last_hint()
        state, step = await recover(log, number)
        return cls(log, number, state, step.time if step else 0.0)

    async def follow(self) -> None:
        async for entry in self._log.follow(self._number + 1):
            step = decode_step(entry.data)
            for delivery in step.deliveries:
                self._state.apply(delivery)
                for operator in delivery.seqs:
                    self._recent[operator].append(delivery)
            self._number, self.time = entry.number, step.time
            grown, self._grown = self._grown, asyncio.Event()
            grown.set()

    async def catch_up(self) -> None:
        """Return once everything that was saved before the call is known here."""
        last = await self._log.last()
        while self._number < last:
            await self._grown.wait()

    def last_seq(self, operator: str) -> int:
        return self._state.seqs.get(operator, 0)

    def current(self, operator: str) -> dict[str, Incident]:
        """The operator's incidents that are open, or that closed in the last few minutes."""
        since = self.time - REMEMBER_CLOSED_S
        closed = {
            name: each for name, each in self._state.closed.items() if each.latest.issued > since
        }
        return {
            name: each
            for name, each in (closed | self._state.open).items()
            if operator in each.operators
        }

    async def after(self, operator: str, seq: int) -> list[Delivery]:
        """The next few alerts, from `seq + 1` on. Waits until there is one."""
        while (missing := self.last_seq(operator) - seq) <= 0:
            await self._grown.wait()
        recent = self._recent[operator]
        if (skip := len(recent) - missing) >= 0:
            return list(islice(recent, skip, skip + BATCH_ALERTS))
        first = await self._first_step(lambda step: step.seqs.get(operator, 0) > seq)
        found: list[Delivery] = []
        last = min(first + _SCAN_STEPS, self._number)
        async with contextlib.aclosing(self._log.read(first, last)) as entries:
            async for entry in entries:
                found += (
                    d for d in decode_step(entry.data).deliveries if d.seqs.get(operator, 0) > seq
                )
                if len(found) >= BATCH_ALERTS:
                    break
        return found

    async def between(
        self, operator: str, since: float, until: float
    ) -> AsyncGenerator[Delivery, None]:
        """The alerts that were saved from `since` up to `until`, in cluster time."""
        seq, last = [await self._seq_before(operator, time) for time in (since, until)]
        while seq < last:
            for delivery in (await self.after(operator, seq))[: last - seq]:
                seq += 1
                yield delivery

    async def _seq_before(self, operator: str, time: float) -> int:
        if time > self.time:
            return self.last_seq(operator)
        number = await self._first_step(lambda step: step.time >= time) - 1
        return (
            decode_step((await self._log.get(number)).data).seqs.get(operator, 0) if number else 0
        )

    async def _first_step(self, reached: Callable[[Step], bool]) -> int:
        return await bisect_log(self._log.get, 1, self._number, lambda d: reached(decode_step(d)))
