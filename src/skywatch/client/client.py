"""Streams that move to another gateway when theirs dies, freezes or falls behind."""

import asyncio
import contextlib
import itertools
import ssl
from collections.abc import AsyncGenerator, Callable, Sequence
from pathlib import Path
from typing import Any, Literal

import aiohttp
import msgspec

from skywatch.base.errors import FormatError, SkywatchError
from skywatch.base.private import write_private
from skywatch.client.events import Event, read_events

SILENCE_S = 1.5
"""A gateway speaks several times a second, so one silent for this long is frozen or unreachable."""
RETRY_S = 0.2
REQUEST_S = 15.0
_FIRST_PATIENCE, _RECOVERED_STATUSES = 2, 40


class RefusedError(SkywatchError):
    """A gateway gave an answer that trying again would not change."""


class _Stalls:
    """When to leave a stalled gateway. If moving did not help, it stays longer each time.

    Otherwise a stall of the whole cluster would set every client circling the gateways, and
    resuming them all would keep the gateways stalled.
    """

    def __init__(self) -> None:
        self._stalled = self._healthy = 0
        self._patience = _FIRST_PATIENCE

    def should_leave(self, stalled: bool) -> bool:
        """Call this for each status, of which there are two to five a second."""
        self._stalled = self._stalled + 1 if stalled else 0
        self._healthy = 0 if stalled else self._healthy + 1
        if self._healthy >= _RECOVERED_STATUSES:
            self._patience = _FIRST_PATIENCE
        if self._stalled <= self._patience:
            return False
        self._stalled, self._patience = 0, min(3 * self._patience, _RECOVERED_STATUSES)
        return True


class _Cursor(msgspec.Struct, kw_only=True):
    format: Literal["cursor/1"] = "cursor/1"
    stream: str | None = None  # the cluster and operator that `last` belongs to
    last: str | None = None  # an event id


class Client:
    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        *,
        ca: Path | None = None,
        on_trouble: Callable[[str | None], None] = lambda _trouble: None,
    ) -> None:
        """`ca` is a PEM file of authorities to trust in place of the system's.

        `on_trouble` is told why when a stream stops being live, and None when it becomes live.
        """
        if not urls:
            raise ValueError("a client needs at least one gateway")
        self._on_trouble = on_trouble
        self._live: bool | None = None
        self._urls = [url.rstrip("/") for url in urls]
        self._headers = {"Authorization": f"Bearer {token}"}
        self._tls = ssl.create_default_context(cafile=ca) if ca else True

    def verdicts(self, after: str | None = None) -> AsyncGenerator[Event, None]:
        """`verdicts`, `late`, `lost` and `status` events, from now or from after an event id.

        A `disconnected` event, whose data is the reason, marks each move to another gateway.
        """
        return self._stream("/v1/verdicts", _Cursor(last=after))

    async def alerts(
        self, cursor: Path | None = None, *, after: int | None = None
    ) -> AsyncGenerator[dict[str, Any], None]:
        """Alerts in order: after the cursor file's, else after `after`, else after the last ack.

        An alert counts as handled, and the file moves past it, when the next is asked for. So only
        an alert that was being handled when the program stopped is given again.
        """
        position = _Cursor(last=None if after is None else str(after))
        if cursor and cursor.exists():
            position = _load(cursor)
        async with contextlib.aclosing(self._stream("/v1/alerts", position)) as events:
            async for event in events:
                if event.kind == "alert":
                    yield event.data
                    if cursor:
                        write_private(cursor, msgspec.json.encode(position))

    async def ack(self, seq: int) -> None:
        """Move the operator's cursor on the cluster, where streams that bring none start."""
        await self.request("POST", "/v1/alerts/ack", {"seq": seq})

    async def request(self, method: str, path: str, body: object = None) -> Any:
        """One JSON request, put to each gateway in turn until one answers it."""
        async with self._session(aiohttp.ClientTimeout(REQUEST_S, sock_connect=SILENCE_S)) as http:
            for url in self._urls:
                try:
                    async with http.request(method, url + path, json=body) as response:
                        await _check(response)
                        return await response.json(content_type=None)
                except (aiohttp.ClientError, TimeoutError) as error:
                    reason = _reason(url, error)
                    self._demote(url)
        raise SkywatchError(f"no gateway answered; last was {reason}")

    async def _stream(self, path: str, cursor: _Cursor) -> AsyncGenerator[Event, None]:
        timeout, stalls = aiohttp.ClientTimeout(connect=SILENCE_S, sock_read=SILENCE_S), _Stalls()
        async with self._session(timeout) as http:
            for attempt in itertools.count(1):
                url, headers = self._urls[0], {"Last-Event-ID": cursor.last} if cursor.last else {}
                try:
                    async with http.get(url + path, headers=headers) as response:
                        await _check(response)
                        async for event in self._until_stalled(response, cursor, stalls):
                            yield event
                    reason = f"{url}: the stream ended or stalled"
                except (aiohttp.ClientError, TimeoutError) as error:
                    reason = _reason(url, error)
                self._demote(url)
                self._note(reason)
                yield Event("disconnected", cursor.last, msgspec.json.encode(reason))
                if attempt % len(self._urls) == 0:
                    await asyncio.sleep(RETRY_S)

    async def _until_stalled(
        self, response: aiohttp.ClientResponse, cursor: _Cursor, stalls: _Stalls
    ) -> AsyncGenerator[Event, None]:
        stream = response.headers.get("Skywatch-Stream")
        if cursor.stream not in (None, stream):
            raise RefusedError(
                f"the cursor is for {cursor.stream}, but this token reads {stream}. If the cluster "
                "was restored from a backup, delete the cursor file"
            )
        cursor.stream = stream
        async for event in read_events(response.content.iter_any()):
            cursor.last = event.id or cursor.last
            if event.kind == "comment":
                stalled = delayed = event.raw == b"stalled"
            else:
                yield event
                if event.kind != "status":
                    continue
                stalled, delayed = event.data["stalled"], event.data["delayed"]
            self._note("the cluster or this gateway is behind" if delayed else None)
            if stalls.should_leave(stalled):
                return

    def _demote(self, url: str) -> None:
        self._urls = sorted(self._urls, key=lambda each: each == url)

    def _note(self, trouble: str | None) -> None:
        if self._live != (trouble is None):
            self._live = trouble is None
            self._on_trouble(trouble)

    def _session(self, timeout: aiohttp.ClientTimeout) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(ssl=self._tls)
        return aiohttp.ClientSession(connector=connector, headers=self._headers, timeout=timeout)


async def _check(response: aiohttp.ClientResponse) -> None:
    if 400 <= response.status < 500 and response.status != 429:
        raise RefusedError(f"{response.url}: {response.status} {(await response.text()).strip()}")
    response.raise_for_status()


def _reason(url: str, error: Exception) -> str:
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        advice = "if the cluster made its own certificates, give its tls/ca.pem as the CA"
        raise RefusedError(f"cannot use {url}: {error.certificate_error}; {advice}") from error
    if isinstance(error, aiohttp.ClientSSLError):
        raise RefusedError(f"cannot use {url}: no TLS handshake ({error.os_error})") from error
    if isinstance(error, aiohttp.InvalidURL | aiohttp.NonHttpUrlClientError):
        raise RefusedError(f"cannot use {url}: it is not an http:// or https:// address") from error
    return f"{url}: {str(error) or 'timed out'}"


def _load(path: Path) -> _Cursor:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Cursor)
    except msgspec.DecodeError as error:
        raise FormatError(f"{path} is not a cursor file: {error}") from error
