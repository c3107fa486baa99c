"""Streams that move to another gateway when theirs dies, freezes or falls behind."""

import asyncio
import contextlib
import itertools
import math
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from time import monotonic
from typing import Any, Literal, Unpack

import aiohttp
import msgspec

from skywatch.base.errors import FormatError, SkywatchError
from skywatch.base.private import write_private
from skywatch.client import exports, queries
from skywatch.client.events import Event, read_events
from skywatch.client.hosts import Hosts
from skywatch.client.statuses import Dating, Stalls

SILENCE_S = 1.5
"""A gateway speaks several times a second, so one silent for this long is frozen or unreachable."""
RETRY_S = 0.2
REQUEST_S = 15.0
REPLAY_S = 135.0
"""A gateway may keep a replay waiting for two minutes."""
_STREAM_HEADER = "Skywatch-Stream"
_NO_GATEWAY = "the answer is not a gateway's"
_FINAL_STATUSES = 400, 401, 410


class RefusedError(SkywatchError):
    """A gateway gave an answer that trying again would not change."""


class _Rejected(Exception):
    """An answer that may be a proxy's, which has lost its gateway."""


_FAILURES = aiohttp.ClientError, TimeoutError, _Rejected


class _Cursor(msgspec.Struct, kw_only=True):
    format: Literal["cursor/1"] = "cursor/1"
    stream: str | None = None  # the cluster and operator that `last` belongs to
    last: str | None = None  # an event id

    def headers(self) -> dict[str, str]:
        resume = {"Last-Event-ID": self.last} if self.last else {}
        return resume | {_STREAM_HEADER: self.stream or "unknown"}


class Client:
    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        *,
        ca: Path | None = None,
        on_trouble: Callable[[str | None], None] = lambda _trouble: None,
    ) -> None:
        """`ca` is a PEM file of authorities to trust in place of the system's. It is read again
        for each connection, so a new authority needs no restart.

        `on_trouble` is told why when a stream stops being live, and None when all are live.
        """
        if not urls:
            raise ValueError("a client needs at least one gateway")
        self._on_trouble = on_trouble
        self._live: bool | None = None
        self._troubled: set[int] = set()  # streams, by the ids of their cursors
        self._urls = [url.rstrip("/") for url in urls]
        self._hosts = Hosts()
        self._headers = {"Authorization": f"Bearer {token}"}
        self._ca = ca
        self._tls = ssl.create_default_context(cafile=ca) if ca else True

    def verdicts(
        self, after: str | None = None, *, within_s: float = math.inf
    ) -> AsyncGenerator[Event, None]:
        """`verdicts`, `late`, `lost`, `no_fix`, `tracks` and `status`, from now or after an id.

        A `disconnected` event, whose data is the reason, marks each move to another gateway.
        A stream that falls more than `within_s` behind skips what it has missed, and starts anew.
        """
        return self._stream("/v1/verdicts", _Cursor(last=after), within_s)

    async def alerts(
        self, cursor: Path | None = None, *, after: int | None = None
    ) -> AsyncGenerator[dict[str, Any], None]:
        """Alerts in order, after the later of the cursor file's and `after`, or else the last ack.

        An alert counts as handled, and the file moves past it, when the next is asked for. So only
        an alert that was being handled when the program stopped is given again.
        """
        position = _resume(cursor, after)
        async with contextlib.aclosing(self._numbered("/v1/alerts", position, cursor)) as alerts:
            async for alert in alerts:
                yield alert

    def area_events(
        self, cursor: Path | None = None, *, after: int | None = None
    ) -> AsyncGenerator[dict[str, Any], None]:
        """A notice as each area event opens and ends. These are numbered apart from alerts.

        With nowhere to start from, it first gives the events that are going on, with no `seq`.
        """
        return self._notices("/v1/notices", "/v1/area-events", "area_events", cursor, after)

    def gaps(
        self, cursor: Path | None = None, *, after: int | None = None
    ) -> AsyncGenerator[dict[str, Any], None]:
        """Like `area_events`, for the parts of the region that go blind."""
        return self._notices("/v1/coverage/notices", "/v1/coverage/gaps", "gaps", cursor, after)

    def warnings(
        self, cursor: Path | None = None, *, after: int | None = None
    ) -> AsyncGenerator[dict[str, Any], None]:
        """Like `area_events`, for the aircraft that are flying towards interference."""
        return self._notices("/v1/warnings/notices", "/v1/warnings", "warnings", cursor, after)

    async def _notices(
        self, stream: str, listing: str, field: str, cursor: Path | None, after: int | None
    ) -> AsyncGenerator[dict[str, Any], None]:
        position = _resume(cursor, after)
        while position.last is None:
            try:
                current = await self.request("GET", listing)
            except RefusedError:
                raise
            except SkywatchError:
                await asyncio.sleep(RETRY_S)
                continue
            for event in current[field]:
                if event.get("state") != "ended" and event.get("announced", True):
                    yield event
            position.last = str(current["seq"])
        async with contextlib.aclosing(self._numbered(stream, position, cursor)) as notices:
            async for notice in notices:
                yield notice

    async def ack(self, seq: int) -> None:
        """Move this token's cursor on the cluster, where streams that bring none start."""
        await self.request("POST", "/v1/alerts/ack", {"seq": seq})

    async def mark(
        self,
        incidents: Sequence[str],
        mark: Literal["acknowledged", "dismissed"] | None,
        note: str | None = None,
    ) -> None:
        """Give a person's word on incidents, area events or gaps. None takes it back."""
        await self.request(
            "POST", "/v1/marks", {"incidents": incidents, "mark": mark, "note": note}
        )

    async def note(self, name: str, note: str) -> None:
        """Leave a note on an incident, area event or gap. Its mark stays as it is."""
        await self.request("POST", "/v1/marks", {"incidents": [name], "note": note})

    async def spells(self, **wanted: Unpack[queries.Spells]) -> list[dict[str, Any]]:
        """Returns every matching time that an aircraft was spoofed, without a fix or degraded.

        They come oldest first, from as many pages as it takes.
        """
        found: dict[tuple[str, str, float], dict[str, Any]] = {}
        while True:
            page = await self.request("GET", f"/v1/spells?{queries.query_of(wanted)}")
            found |= {(it["aircraft"], it["effect"], it["since"]): it for it in page["spells"]}
            if page["next"] is None:
                return [*found.values()]
            wanted["since"] = page["next"]

    async def route(self, waypoints: Sequence[dict[str, Any]]) -> dict[str, Any]:
        """Returns each leg's state. A waypoint has `lat`, `lon` and `fl`, or an `aerodrome`."""
        checked: dict[str, Any] = await self.request("POST", "/v1/route", {"waypoints": waypoints})
        return checked

    async def statistics(self, **wanted: Unpack[queries.Period]) -> dict[str, Any]:
        """Returns totals by FIR, level, effect and airline: by default, for the last 31 days."""
        found: dict[str, Any] = await self.request(
            "GET", f"/v1/statistics?{queries.query_of(wanted)}"
        )
        return found

    async def audit(self) -> AsyncGenerator[dict[str, Any], None]:
        """The marks and acks of the operator's tokens so far, oldest first."""
        page = {"after": 0, "more": True}
        while page["more"]:
            page = answer = await self.request("GET", f"/v1/audit?after={page['after']}")
            for record in answer["records"]:
                yield record

    async def request(self, method: str, path: str, body: object = None) -> Any:
        """One JSON request, put to each gateway in turn until one answers it."""
        limit_s = REPLAY_S if path.endswith("/replay") else REQUEST_S
        return await self._ask(method, path, body, limit_s, _json)

    async def export(self, kind: exports.Kind, out: Path, **wanted: Unpack[queries.Export]) -> None:
        """Save one kind of the operator's past: as CSV if `out` ends in .csv."""
        path = exports.path_for(kind, out, wanted)
        await self._ask("GET", path, None, exports.EXPORT_S, partial(exports.save, out))

    async def _ask(
        self,
        method: str,
        path: str,
        body: object,
        limit_s: float,
        read: Callable[[aiohttp.ClientResponse], Awaitable[Any]],
    ) -> Any:
        refusals = dict[str, bool]()  # each reason, and whether it will last
        async with self._session(aiohttp.ClientTimeout(limit_s, sock_connect=SILENCE_S)) as http:
            for url in self._each_gateway():
                try:
                    async with (
                        _while_it_answers(http, url),
                        http.request(method, url + path, json=body) as response,
                    ):
                        await _check(response)
                        return await read(response)
                except _FAILURES as error:
                    reason, lasting = _reason(url, error)
                    refusals[reason] = lasting
                    self._demote(url)
        if all(refusals.values()):
            raise RefusedError(reason)
        raise SkywatchError(f"no gateway answered: {'; '.join(refusals)}")

    async def _numbered(
        self, path: str, position: _Cursor, cursor: Path | None
    ) -> AsyncGenerator[dict[str, Any], None]:
        saved = None
        async with contextlib.aclosing(self._stream(path, position)) as events:
            async for event in events:
                if event.kind in ("alert", "area_event", "gap", "warning"):
                    yield event.data
                if cursor and position.stream and position.last != saved:
                    write_private(cursor, msgspec.json.encode(position))
                    saved = position.last

    async def _stream(
        self, path: str, cursor: _Cursor, within_s: float = math.inf
    ) -> AsyncGenerator[Event, None]:
        """It gives up on the addresses only if all of them refuse, and none has ever served it.

        Padding gets a stream past buffering proxies, but can fill a thin line. So it is declined,
        except where the last try met silence.
        """
        silent = set[str]()
        timeout, stalls = aiohttp.ClientTimeout(connect=SILENCE_S, sock_read=SILENCE_S), Stalls()
        refusing, served, reached = set(), False, monotonic()
        async with self._session(timeout) as http, contextlib.AsyncExitStack() as ending:
            ending.callback(self._troubled.discard, id(cursor))
            for attempt in itertools.count(1):
                url, opened = self._urls[0], monotonic()
                if opened - reached > within_s:
                    cursor.last = None
                headers = cursor.headers() | ({} if url in silent else {"Skywatch-Padding": "off"})
                silent.discard(url)
                try:
                    opening = http.get(url + path, headers=headers, ssl=self._trust())
                    async with opening as response:
                        await _check(response)
                        async for event in self._until_stalled(response, cursor, stalls):
                            served = True
                            yield event
                            if event.kind == "status":
                                reached = monotonic() - event.data["lag_s"]
                                if monotonic() - max(reached, opened) > within_s:
                                    break
                    reason = f"{url}: the stream ended or stalled"
                except _FAILURES as error:
                    reason, lasting = _reason(url, error)
                    if isinstance(error, aiohttp.SocketTimeoutError):
                        silent.add(url)
                    if url in silent and not served:
                        reason += "; the gateway is frozen, or a proxy is buffering the stream"
                    if lasting and not served and url not in refusing:
                        refusing.add(url)
                        if refusing == set(self._urls):
                            raise RefusedError(reason) from error
                        self._demote(url)
                        continue
                self._demote(url)
                self._note(cursor, reason)
                yield Event("disconnected", cursor.last, msgspec.json.encode(reason))
                if attempt % len(self._urls) == 0:
                    await asyncio.sleep(max(RETRY_S, stalls.rest_s()))

    async def _until_stalled(
        self, response: aiohttp.ClientResponse, cursor: _Cursor, stalls: Stalls
    ) -> AsyncGenerator[Event, None]:
        stream = response.headers.get(_STREAM_HEADER)
        if stream is None:
            raise _Rejected(f"{response.url}: {_NO_GATEWAY}")
        if cursor.stream not in (None, stream):
            raise RefusedError(
                f"the cursor is for {cursor.stream}, but this token reads {stream}. To read "
                "another cluster or operator, delete the cursor file"
            )
        dating = Dating()
        async for sent in read_events(response.content.iter_any()):
            event = dating.dated(sent) if sent.kind == "status" else sent
            cursor.last = event.id or cursor.last
            if event.kind == "comment":
                stalled = delayed = event.raw == b"stalled"
            elif event.kind == "status":
                stalled, delayed = event.data["stalled"], event.data["delayed"]
            else:
                stalled = delayed = False
            if not stalled or (event.id and event.kind == "comment"):
                cursor.stream = stream  # a gateway that has stalled may not have checked the id
            yield event
            if event.kind not in ("comment", "status"):
                continue
            self._note(cursor, "the cluster or this gateway is behind" if delayed else None)
            if stalls.should_leave(stalled):
                return

    def _each_gateway(self) -> Iterator[str]:
        """Every URL, and then again for each further host that its name stands for."""
        yield from self._urls
        yield from [url for url in self._urls for _ in self._hosts.behind(url)[1:]]

    def _demote(self, url: str) -> None:
        self._hosts.note_failure(url)
        self._urls = sorted(self._urls, key=lambda each: each == url)

    def _note(self, cursor: _Cursor, trouble: str | None) -> None:
        (self._troubled.add if trouble else self._troubled.discard)(id(cursor))
        if self._live != (trouble is None) and (trouble or not self._troubled):
            self._live = trouble is None
            self._on_trouble(trouble)

    def _trust(self) -> ssl.SSLContext | bool:
        if self._ca:
            with contextlib.suppress(OSError):  # the file is being replaced
                self._tls = ssl.create_default_context(cafile=self._ca)
        return self._tls

    def _session(self, timeout: aiohttp.ClientTimeout) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(
            ssl=self._trust(), resolver=self._hosts, use_dns_cache=False
        )
        return aiohttp.ClientSession(connector=connector, headers=self._headers, timeout=timeout)


@contextlib.asynccontextmanager
async def _while_it_answers(http: aiohttp.ClientSession, url: str) -> AsyncIterator[None]:
    """Raises TimeoutError if the gateway freezes, however long the request itself may take."""

    async def ask_again_and_again() -> None:
        with contextlib.suppress(*_FAILURES, RuntimeError):
            while True:  # until it fails, or the limit has just passed
                await asyncio.sleep(REQUEST_S / 3)
                async with http.options(url):
                    limit.reschedule(asyncio.get_running_loop().time() + REQUEST_S)

    async with asyncio.timeout(REQUEST_S) as limit:
        asking = asyncio.create_task(ask_again_and_again())
        try:
            yield
        finally:
            asking.cancel()


async def _check(response: aiohttp.ClientResponse) -> None:
    if 400 <= response.status < 500 and response.status != 429:
        text = await response.text(errors="replace")
        reason = f"{response.url}: {response.status} {text.strip()}"
        raise RefusedError(reason) if response.status in _FINAL_STATUSES else _Rejected(reason)
    response.raise_for_status()


async def _json(response: aiohttp.ClientResponse) -> Any:
    try:
        return await response.json(content_type=None)
    except ValueError:
        raise _Rejected(f"{response.url}: {_NO_GATEWAY}") from None


def _reason(url: str, error: Exception) -> tuple[str, bool]:
    """In words, and whether trying that address again is unlikely to help."""
    if isinstance(error, aiohttp.InvalidURL | aiohttp.NonHttpUrlClientError):
        raise RefusedError(f"cannot use {url}: it is not an http:// or https:// address") from error
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        advice = "if the cluster made its own certificates, give its tls/ca.pem as the CA"
        return f"cannot use {url}: {error.certificate_error}; {advice}", True
    if isinstance(error, aiohttp.ClientSSLError):
        return f"cannot use {url}: no TLS handshake ({error.os_error})", True
    if isinstance(error, _Rejected):
        return str(error), True
    if isinstance(error, aiohttp.ClientPayloadError):
        return f"{url}: the connection was lost", False
    return f"{url}: {str(error) or 'timed out'}", False


def _resume(cursor: Path | None, after: int | None) -> _Cursor:
    position = _load(cursor) if cursor and cursor.exists() else _Cursor()
    if after is not None:
        position.last = str(max(after, int(position.last or 0)))
    return position


def _load(path: Path) -> _Cursor:
    try:
        cursor = msgspec.json.decode(path.read_bytes(), type=_Cursor)
        int(cursor.last or 0)
    except ValueError as error:
        raise FormatError(f"{path} is not a cursor file: {error}") from error
    return cursor
