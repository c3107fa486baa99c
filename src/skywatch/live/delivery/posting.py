"""One POST to an endpoint, whose status line decides, whatever follows it.

aiohttp gives a status only once its strict parser has accepted every header. So the status line
is also read as it passes, and aiohttp's result is needed only for `Retry-After`.
"""

import asyncio
import contextlib
import re
from typing import Any, Final, NamedTuple
from urllib.parse import quote, urlsplit

import aiohttp
from aiohttp.connector import Connection
from yarl import URL

ATTEMPT_S: Final = 15.0
_HEADERS_S: Final = 0.25  # after a 2xx, for the rest of the head, which keeps the connection
_HEAD_BYTES: Final = 1 << 20
_STATUS: Final = re.compile(
    rb"(?:\s*HTTP/1\.\d +1\d\d\b.*?\n\r?\n)*+\s*HTTP/1\.\d +([2-9]\d\d)\s", re.DOTALL
)
"""After any interim answers."""
_BARE_PERCENT: Final = re.compile(r"%(?![0-9a-fA-F]{2})")


class Reply(NamedTuple):
    status: int
    retry_after: str = ""


def exact_url(address: str) -> URL:
    """Only what may not be sent is escaped. A signed address is refused in any other spelling."""
    parts = urlsplit(address)
    path, query = (
        quote(_BARE_PERCENT.sub("%25", each), safe="%/?:@!$&'()*+,;=[]")
        for each in (parts.path, parts.query)
    )
    host = URL(address).raw_authority
    return URL.build(
        scheme=parts.scheme, authority=host, path=path, query_string=query, encoded=True
    )


class Endpoint:
    """For one request at a time."""

    def __init__(self, address: str) -> None:
        self._address, self._connector = address, _Connector()
        self._http = aiohttp.ClientSession(
            connector=self._connector, cookie_jar=aiohttp.DummyCookieJar()
        )

    async def aclose(self) -> None:
        await self._http.close()

    async def post(self, text: str, headers: dict[str, str]) -> Reply:
        """Raises `ClientError`, `TimeoutError` or `ValueError` if no status line comes."""
        seen = self._connector.status = asyncio.get_running_loop().create_future()
        try:
            async with asyncio.timeout(ATTEMPT_S) as limit:
                seen.add_done_callback(lambda _: _hurry(limit, seen.result()))
                async with self._http.post(
                    exact_url(self._address), data=text, headers=headers, allow_redirects=False
                ) as reply:
                    return Reply(reply.status, reply.headers.get("Retry-After", ""))
        except (aiohttp.ClientError, TimeoutError, ValueError):
            if not seen.done():
                raise
            return Reply(seen.result())


def _hurry(limit: asyncio.Timeout, status: int) -> None:
    if status < 300:
        with contextlib.suppress(RuntimeError):  # the attempt is over
            limit.reschedule(asyncio.get_running_loop().time() + _HEADERS_S)


class _Connector(aiohttp.TCPConnector):
    status: asyncio.Future[int]

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        connection = await super().connect(*arguments, **options)
        if connection.transport and connection.protocol is not None:
            connection.transport.set_protocol(_Tap(connection.protocol, self.status))
        return connection


class _Tap(asyncio.Protocol):
    """Passes everything on to aiohttp."""

    def __init__(self, inner: asyncio.Protocol, status: asyncio.Future[int]) -> None:
        self._inner, self._status, self._head = inner, status, b""

    def data_received(self, data: bytes) -> None:
        if not self._status.done() and len(self._head) < _HEAD_BYTES:
            self._head += data
            if match := _STATUS.match(self._head):
                self._status.set_result(int(match[1]))
        self._inner.data_received(data)

    def eof_received(self) -> bool | None:
        return self._inner.eof_received()

    def connection_lost(self, error: Exception | None) -> None:
        self._inner.connection_lost(error)

    def pause_writing(self) -> None:
        self._inner.pause_writing()

    def resume_writing(self) -> None:
        self._inner.resume_writing()
