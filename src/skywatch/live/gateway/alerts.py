"""One client's stream of alerts, or of notices."""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, ClassVar, Final, NamedTuple

import msgspec

from skywatch.formats.alerts import Numbered
from skywatch.live.delivery.excerpts import DELAYED_S
from skywatch.live.delivery.heartbeat import Job
from skywatch.live.gateway.events import event
from skywatch.live.gateway.gateway import Gateway

OK, STALLED = b": ok\n", b": stalled\n"
FETCH_S: Final = 0.6
"""A stream that is owed saved alerts for longer than this says that it has stalled."""


class Source(NamedTuple):
    kind: bytes  # of its events
    last: Callable[[str], int]  # an operator's last `seq`
    after: Callable[[str, int], Coroutine[Any, Any, Sequence[Numbered]]]
    job: Job | None = None  # the dispatcher's side job that makes them
    has_stalled: Callable[[], bool] = lambda: False  # for some other cause that spares alerts


class AlertStream:
    HARMLESS_S: ClassVar[float] = DELAYED_S

    def __init__(self, gateway: Gateway, source: Source, operator: str) -> None:
        self._gateway, self._operator, self._source = gateway, operator, source
        self._upcoming: asyncio.Task[Sequence[Numbered]] | None = None
        self._seq, self._start, self._news = 0, b"", asyncio.Event()
        self._served_at = gateway.node.now()  # when it last sent alerts, or was owed none
        gateway.pulse.sleepers.add(self._news)

    def begin(self, seq: int, *, tell: bool) -> None:
        """Start after `seq`. A client is told it as an event id if it cannot know it."""
        self._seq, self._start = seq, b"id: %d\n" % seq if tell else b""
        self._upcoming = self._fetch()

    def close(self) -> None:
        self._gateway.pulse.sleepers.remove(self._news)
        if self._upcoming:
            self._upcoming.cancel()

    def poll(self, behind_s: float) -> list[bytes]:
        """A comment, and any alerts that are ready."""
        assert self._upcoming
        gateway, now = self._gateway, self._gateway.node.now()
        deliveries: Sequence[Numbered] = []
        self._news.clear()
        if self._upcoming.done():
            deliveries = self._upcoming.result()
            self._seq = deliveries[-1].seqs[self._operator]
            self._upcoming = self._fetch()
        if deliveries or self._seq >= self._source.last(self._operator):
            self._served_at = now
        waiting = now - self._served_at > FETCH_S or behind_s > DELAYED_S
        stalled = waiting or gateway.alerts_delayed(self._operator) or self._source.has_stalled()
        stalled = stalled or gateway.alerts_stalled(self._source.job)
        start, self._start = self._start, b""
        comment = STALLED if stalled else OK
        return [comment, start, b"\n", *map(self._event, deliveries)]

    def stalled(self) -> bytes:
        return STALLED + b"\n"

    async def pause(self) -> None:
        """Until the next poll."""
        await self._news.wait()

    def _fetch(self) -> asyncio.Task[Sequence[Numbered]]:
        upcoming = asyncio.create_task(self._source.after(self._operator, self._seq))
        upcoming.add_done_callback(lambda _: self._news.set())
        return upcoming

    def _event(self, delivery: Numbered) -> bytes:
        alert = delivery.for_operator(self._operator)
        return event(self._source.kind, b"%d" % alert["seq"], msgspec.json.encode(alert))
