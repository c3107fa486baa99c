"""A connection to one server, and how lately a probe has come through it."""

import asyncio
import secrets
from collections.abc import Callable
from typing import Final, NamedTuple

import structlog

from skywatch.storage.log.access import Access, Server
from skywatch.storage.log.bus import BULK
from skywatch.storage.log.jetstream.chatter import BURST_BYTES, FAR_S, Chatter
from skywatch.storage.log.jetstream.wire import Handler, Received, Wire, wire_to

DEAD_PROBES: Final = 50  # the connection is dropped and made anew
PROBE_S: Final = 0.1
_SILENT_PROBES: Final = 4
_PROBATION_PROBES: Final = 30  # a server that is back needs a moment for its routes and replicas
_RECONNECT_S: Final = 0.25

_log = structlog.get_logger()


class _Request(NamedTuple):
    replies: list[Received]
    is_last: Callable[[Received], bool]
    ended: asyncio.Future[None]

    def end(self) -> None:
        if not self.ended.done():
            self.ended.set_result(None)


class Link:
    """One server. Nothing here waits on a server that has gone silent."""

    def __init__(self, server: Server) -> None:
        self.server = server
        self.client: Wire | None = None
        self.unheard = DEAD_PROBES  # probes since one came back through this server
        self.unlinked = DEAD_PROBES  # and since one passed between it and another server
        self.distance_s = 0.0
        self._broken = asyncio.Event()
        self._probation = 0  # probes until it is preferred again
        self._replies = f"reply.{secrets.token_hex(8)}"
        self._requests = 0
        self._waiting: dict[str, _Request] = {}
        self._subscribed: dict[Handler, int] = {}
        self._bursts = 0  # large requests that await their answers
        self._chatter = Chatter(self._ping, self._carries_a_burst)

    @property
    def is_far(self) -> bool:
        return self.distance_s >= FAR_S

    @property
    def distance_s(self) -> float:
        """The round trip to its data centre."""
        return self._distance_s

    @distance_s.setter
    def distance_s(self, seconds: float) -> None:
        """A lost packet holds up those behind it for about two round trips."""
        self._distance_s = seconds
        self._silent_probes = _SILENT_PROBES + round(2 * seconds / PROBE_S)

    @property
    def responsive(self) -> bool:
        return self.client is not None and self.unheard < self._silent_probes

    @property
    def linked(self) -> bool:
        return self.responsive and self.unlinked < self._silent_probes

    @property
    def steady(self) -> bool:
        return self.linked and not self._probation

    @property
    def is_gone(self) -> bool:
        return self.client is None and self.unlinked >= DEAD_PROBES

    def own(self, subject: str) -> str:
        """A bulk subject has a name for each server, so that none passes it to another."""
        return f"{subject}.{self.server.machine}" if subject.endswith(BULK) else subject

    async def maintain(
        self, access: Access, subjects: dict[str, Handler], changed: Callable[[], None]
    ) -> None:
        """`changed` is called when a connection is made or lost."""
        while True:
            self._broken = asyncio.Event()
            try:
                async with wire_to(access, self.server, self._broken) as client:
                    client.subscribe(f"{self._replies}.*", self._on_reply)
                    for subject, handler in subjects.items():
                        client.subscribe(subject, handler)
                    self.client, self.unheard, self._subscribed = client, self._silent_probes, {}
                    client.on_part = self._chatter.start
                    changed()
                    await self._broken.wait()
            except OSError as error:
                if "authorization" in str(error).lower():
                    _log.error("storage refuses our password", server=self.server.machine)
            finally:
                self.client = None
                changed()
            await asyncio.sleep(_RECONNECT_S)

    def age(self) -> None:
        self.unheard += 1
        self.unlinked += 1
        if self.unlinked == self._silent_probes:
            self._probation = _PROBATION_PROBES
        elif self.linked and self._probation:
            self._probation -= 1
        if self.client and not (self.client.is_connected and self.unheard < DEAD_PROBES):
            self.client = None
            self._broken.set()
        if not self.responsive:
            for request in self._waiting.values():
                request.end()

    async def publish(
        self, subject: str, data: bytes, reply: str = "", header: bytes = b""
    ) -> bool:
        if not (self.client and self.client.is_connected):
            return False
        self.client.publish(subject, data, reply, header)
        return True

    async def ask(
        self,
        subject: str,
        data: bytes,
        timeout_s: float,
        header: bytes = b"",
        is_last: Callable[[Received], bool] = lambda _: True,
    ) -> list[Received]:
        """The replies up to the last, or until time is up or the server falls silent."""
        self._requests += 1
        reply, loop = f"{self._replies}.{self._requests}", asyncio.get_running_loop()
        if not await self.publish(subject, data, reply, header):
            return []
        request = self._waiting[reply] = _Request([], is_last, loop.create_future())
        timer, is_burst = loop.call_later(timeout_s, request.end), len(data) >= BURST_BYTES
        self._bursts += is_burst
        try:
            self._chatter.start()
            await request.ended
        finally:
            timer.cancel()
            del self._waiting[reply]
            self._bursts -= is_burst
        return request.replies

    def subscribe_to(self, wanted: dict[Handler, str]) -> None:
        if client := self.client:
            for handler in self._subscribed.keys() - wanted.keys():
                client.unsubscribe(self._subscribed.pop(handler))
            for handler in wanted.keys() - self._subscribed.keys():
                self._subscribed[handler] = client.subscribe(self.own(wanted[handler]), handler)

    def _carries_a_burst(self) -> bool:
        client = self.client
        return bool(client and self.is_far and (self._bursts or client.is_mid_message))

    def _ping(self) -> None:
        """The server answers, so both ends write."""
        if self.client:
            self.client.say(b"PING\r\n")

    def _on_reply(self, message: Received) -> None:
        self.unheard = 0
        if (request := self._waiting.get(message.subject)) and not request.ended.done():
            request.replies.append(message)
            if request.is_last(message):
                request.end()
