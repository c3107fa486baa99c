"""One client's alert stream."""

import asyncio
from typing import Final

import msgspec

from skywatch.formats.alerts import Delivery
from skywatch.live.delivery.saved import Fetch
from skywatch.live.gateway.events import event
from skywatch.live.gateway.gateway import Gateway

OK, STALLED = b": ok\n\n", b": stalled\n\n"
HEARTBEAT_S: Final = 0.25
"""A sign of life is promised each second. The slack covers TCP's 0.2 s to resend a packet."""
FETCH_S: Final = 0.6
"""A stream that is owed saved alerts for longer than this says that it has stalled."""


class AlertStream:
    def __init__(self, gateway: Gateway, older: Fetch, operator: str, seq: int | None) -> None:
        """Starts after `seq`, or else after the last alert acknowledged."""
        self._gateway, self._operator, self._seq = gateway, operator, seq
        self._older = older
        self._upcoming = asyncio.create_task(self._fetch())
        self._served_at = gateway.node.now()  # when it last sent alerts, or was owed none

    def close(self) -> None:
        self._upcoming.cancel()

    def poll(self) -> bytes:
        """A comment, and any alerts that are ready."""
        gateway, now = self._gateway, self._gateway.node.now()
        deliveries = []
        if self._upcoming.done():
            deliveries = self._upcoming.result()
            self._seq = deliveries[-1].seqs[self._operator]
            self._upcoming = asyncio.create_task(self._fetch())
        owed = self._seq is None or self._seq < gateway.alerts.last_seq(self._operator)
        if deliveries or not owed:
            self._served_at = now
        waiting = now - self._served_at > FETCH_S
        stalled = waiting or gateway.alerts_stalled() or gateway.feed.stalled()
        return b"".join([STALLED if stalled else OK, *map(self._event, deliveries)])

    async def pause(self) -> None:
        """Until the next poll. All idle streams wake together."""
        rest_s = HEARTBEAT_S - self._gateway.node.now() % HEARTBEAT_S
        await asyncio.wait([self._upcoming], timeout=rest_s)

    async def _fetch(self) -> list[Delivery]:
        if self._seq is None:
            self._seq = await self._gateway.acks.get(self._operator) or 0
        return await self._gateway.alerts.after(self._operator, self._seq, self._older)

    def _event(self, delivery: Delivery) -> bytes:
        alert = delivery.for_operator(self._operator)
        return event(b"alert", b"%d" % alert["seq"], msgspec.json.encode(alert))
