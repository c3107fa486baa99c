"""One dispatcher's turn of duty: from where the alert log ends, until it is deposed."""

import asyncio
import contextlib
from collections.abc import Callable

from prometheus_client import Counter

from skywatch.formats.alerts import Delivery, Notice
from skywatch.formats.tick import Tick
from skywatch.live.delivery.shards import Position, read_generation
from skywatch.live.delivery.steps import CHECKPOINT_STEPS, Step, encode_step, recover
from skywatch.storage.log import Log, Store, Writer

IDLE_STEP_S = 5.0
"""With no alert to save, the position is saved this often. A successor reads as much again."""
MAX_UNSAVED = 2000
"""Reading pauses while this many deliveries wait for the log."""

_ALERTS = Counter("skywatch_alerts", "Alerts saved", ["state"])


class Turn:
    def __init__(self, store: Store, now: Callable[[], float]) -> None:
        self._store, self._now = store, now
        self._unsaved: list[Delivery] = []
        self._notices: list[Notice] = []
        self._reached: dict[int, float] = {}  # by shard, the time of the last tick taken
        self._news, self._room = asyncio.Event(), asyncio.Event()
        self.issued = 0.0  # of the newest tick read

    async def run(self, log: Log, writer: Writer, first_shards: int) -> None:
        """`first_shards` is the number of shards in generation 0."""
        self._state, step = await recover(log, writer.last)
        self._position = step.position if step else Position(0, [0] * first_shards)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._read())
            await self._save(writer, step.time if step else 0.0)

    async def _read(self) -> None:
        while True:
            self._position = await read_generation(self._store, self._position, self._take)
            self._reached.clear()

    async def _take(self, shard: int, number: int, tick: Tick) -> None:
        while len(self._unsaved) >= MAX_UNSAVED:
            self._room.clear()
            await self._room.wait()
        self._unsaved += self._state.dispatch(tick.outcome, tick.routes)
        self._position.numbers[shard] = number
        self.issued = max(self.issued, tick.progress.issued)
        self._reached[shard] = tick.progress.issued
        if len(self._reached) == len(self._position.numbers):
            self._notices += self._state.review(min(self._reached.values()))
        if self._unsaved or self._notices:
            self._news.set()

    async def _save(self, writer: Writer, time: float) -> None:
        number = writer.last
        while True:
            # Nothing is awaited between these lines, so state, position and alerts agree.
            deliveries, self._unsaved = self._unsaved, []
            notices, self._notices = self._notices, []
            time = max(time, self._now())
            state = None if (number + 1) % CHECKPOINT_STEPS else self._state
            seqs, notice_seqs = self._state.seqs, self._state.areas.seqs
            step = Step(time, self._position, deliveries, seqs, state, notices, notice_seqs)
            data = encode_step(step)
            self._news.clear()
            self._room.set()
            number = await writer.append(data)
            for delivery in deliveries:
                _ALERTS.labels(delivery.alert.state).inc(not delivery.repeat)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(IDLE_STEP_S):
                    await self._news.wait()
