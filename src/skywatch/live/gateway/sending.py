"""What both streams do: open, send while the client may be served, and end.

A stream that is in doubt, about its token or about where it starts, only says that it has stalled.
So a client still learns of an outage, and one whose access was revoked learns nothing else.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import ClassVar, Protocol

from aiohttp import web
from prometheus_client import Gauge

from skywatch.live.gateway.events import Text
from skywatch.live.gateway.gateway import GATEWAY, STREAM_HEADER, bearer
from skywatch.live.gateway.line import Line
from skywatch.live.gateway.pulse import HEARTBEAT_S
from skywatch.storage.log import Trimmed

MAX_STREAMS = 256
"""For each operator, on each gateway."""
CHECK_S = 0.5
"""A refusal that takes longer ends the stream instead, and the client's next try is told why."""

_STREAMS = Gauge("skywatch_streams", "Streams that are open", ["path"])


class Stream(Protocol):
    HARMLESS_S: ClassVar[float]
    """A wait in the line that is no longer than this need not be known exactly."""

    def poll(self, behind_s: float) -> Sequence[Text]: ...
    def stalled(self) -> bytes: ...
    async def pause(self) -> None: ...


async def stream_operator(request: web.Request) -> str:
    """Whose token it is. A known one need not wait for a proof, since `Sender` does."""
    gateway = request.app[GATEWAY]
    known = gateway.node.registry.operator_of(bearer(request))
    return (known or await gateway.operator(request)).id


class Sender:
    def __init__(self, request: web.Request, operator: str) -> None:
        self._request, self._gateway, self._token = request, request.app[GATEWAY], bearer(request)
        self._operator, self._send_offs = operator, self._gateway.rivals.send_offs
        self.response = web.StreamResponse(
            headers={
                "Content-Type": "text/event-stream",
                "X-Accel-Buffering": "no",
                STREAM_HEADER: self._gateway.stream_name(operator),
            }
        )

    async def run(
        self, stream: Stream, settle: Callable[[], Awaitable[None]]
    ) -> web.StreamResponse:
        """`settle` raises an HTTP error if the stream must not start."""
        with self._counted():
            settling = asyncio.create_task(self._admit(settle))
            try:
                await asyncio.wait([settling], timeout=0 if self._should_move() else CHECK_S)
                if settling.done():
                    settling.result()
                # If the log is trimmed under the stream, the client's resume gets a 410.
                with contextlib.suppress(ConnectionError, Trimmed, web.HTTPException):
                    await self.response.prepare(self._request)
                    # As a task, so that no poll has to pass through aiohttp's handlers.
                    await asyncio.create_task(self._send_all(stream, settling))
            finally:
                if not settling.cancel():
                    settling.exception()
        return self.response

    async def _admit(self, settle: Callable[[], Awaitable[None]]) -> None:
        await self._gateway.lease.hold()
        self._gateway.token_of(self._token)
        await settle()

    async def _send_all(self, stream: Stream, settling: asyncio.Task[None]) -> None:
        gateway, line = self._gateway, Line(self._request)
        registry, token, version = gateway.node.registry, gateway.token_of(self._token), -1
        while not self._should_move():
            if version != registry.version or token.has_expired(gateway.node.now()):
                token, version = gateway.token_of(self._token), registry.version
            if not settling.done():
                await line.send([stream.stalled()])
                await asyncio.wait([settling], timeout=HEARTBEAT_S)
            elif not gateway.lease.held():
                await line.send([stream.stalled()])
                await asyncio.sleep(HEARTBEAT_S)
            else:
                settling.result()
                await line.send(stream.poll(line.behind_s(stream.HARMLESS_S)))
                await stream.pause()
        await line.send([stream.stalled()])

    def _should_move(self) -> bool:
        """Whether the client would do better at another gateway."""
        cut_off = self._gateway.cut_off() and not self._gateway.rivals.are_no_better()
        return self._gateway.rivals.send_offs != self._send_offs or cut_off

    @contextlib.contextmanager
    def _counted(self) -> Iterator[None]:
        streams = self._gateway.streams
        if streams[self._operator] >= MAX_STREAMS:
            raise web.HTTPTooManyRequests(text=f"this operator has {MAX_STREAMS} streams open here")
        streams[self._operator] += 1
        try:
            with _STREAMS.labels(self._request.path).track_inprogress():
                yield
        finally:
            streams[self._operator] -= 1
