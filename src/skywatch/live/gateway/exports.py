"""`GET /v1/export/KIND.FORM`: an operator's own past, as a file.

Each is made by `skywatch export` in a process of its own, to spare the streams.
"""

import asyncio
import sys
import tempfile
from pathlib import Path
from typing import Annotated, Final

import msgspec
import structlog
from aiohttp import web

from skywatch.base.children import dying_with_parent
from skywatch.base.unix_time import UnixTime
from skywatch.live.gateway.gateway import GATEWAY, read_query
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.queue import Queue

EXPORT_S: Final = 300.0
LONGEST_S: Final = 86_400.0
LONGEST_OF_ALL_VERDICTS_S: Final = 900.0

_KINDS: Final = {"csv": "text/csv", "parquet": "application/vnd.apache.parquet"}
_USAGE_ERROR: Final = 2
_CHUNK_BYTES: Final = 1 << 20

routes = web.RouteTableDef()
QUEUE, SENDING = web.AppKey("exports", Queue), web.AppKey("downloads", Queue)


def add_queues(app: web.Application) -> None:
    """One is made at a time. A slow download holds up only its own operator."""
    app[QUEUE], app[SENDING] = Queue(1), Queue(sys.maxsize)


class _Wanted(msgspec.Struct):
    since: UnixTime | None = None
    until: UnixTime | None = None
    aircraft: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-fA-F,]{6,700}\Z")] | None = None
    bbox: Annotated[str, msgspec.Meta(pattern=r"\A[0-9eE.,+ -]{7,100}\Z")] | None = None
    incident: str | None = None
    area_event: str | None = None


@routes.get(
    "/v1/export/{kind:verdicts|alerts|tracks|spells|coverage}.{form:csv|parquet}", allow_head=False
)
async def export(request: web.Request) -> web.StreamResponse:
    gateway, kind, form = (
        request.app[GATEWAY],
        request.match_info["kind"],
        request.match_info["form"],
    )
    operator, wanted = (await gateway.operator(request)).id, read_query(request, _Wanted)
    await _check(request, operator, kind, wanted)
    if (queue := request.app[QUEUE]).waiting[operator] or request.app[SENDING].waiting[operator]:
        reason = "this operator already has an export under way"
        raise web.HTTPTooManyRequests(text=reason, headers={"Retry-After": "5"})
    options = msgspec.structs.asdict(wanted) | {"operator": operator}
    with tempfile.TemporaryDirectory(prefix="skywatch-export.") as scratch:
        options |= {"dir": gateway.node.config.folder, "out": (out := Path(scratch, f"out.{form}"))}
        async with gateway.patience(EXPORT_S), queue.turn(operator):
            await _run(
                kind, [f"--{n.replace('_', '-')}={v}" for n, v in options.items() if v is not None]
            )
        await gateway.operator(request)  # the token may have been revoked meanwhile
        response = web.StreamResponse(headers={"Content-Type": _KINDS[form]})
        response.content_length = out.stat().st_size
        async with asyncio.timeout(EXPORT_S), request.app[SENDING].turn(operator):
            await response.prepare(request)
            with out.open("rb") as file:
                while chunk := await asyncio.to_thread(file.read, _CHUNK_BYTES):
                    await response.write(chunk)
    return response


async def _check(request: web.Request, operator: str, kind: str, wanted: _Wanted) -> None:
    index, incident, event = request.app[INDEX], wanted.incident, wanted.area_event
    async with request.app[GATEWAY].patience():
        if incident and not await index.ask(lambda history: history.incident(operator, incident)):
            raise web.HTTPBadRequest(text="this operator was sent no such incident")
        if event and not await index.ask(lambda history: history.was_sent_event(operator, event)):
            raise web.HTTPBadRequest(text="this operator was sent no such area event")
    if incident or event:
        return
    is_of_all = kind in ("verdicts", "coverage") and not wanted.aircraft
    most_s = LONGEST_OF_ALL_VERDICTS_S if is_of_all else LONGEST_S
    if wanted.since is None or wanted.until is None or wanted.until - wanted.since > most_s:
        period = f"a `since` and an `until` at most {most_s:g} s apart"
        reason = f"give an `incident`, an `area_event`, or {period}"
        raise web.HTTPBadRequest(text=reason)


async def _run(kind: str, options: list[str]) -> None:
    process = await asyncio.create_subprocess_exec(
        *("nice", sys.executable, "-m", "skywatch", "export", kind, *options),
        stdout=asyncio.subprocess.DEVNULL,
        stderr=asyncio.subprocess.PIPE,
        preexec_fn=dying_with_parent(),
    )
    try:
        errors = (await process.communicate())[1].decode(errors="replace")
    finally:
        if process.returncode is None:
            process.kill()
    if process.returncode == _USAGE_ERROR:
        raise web.HTTPBadRequest(text=errors.rpartition("Error: ")[2].strip().replace("--", ""))
    if process.returncode:
        structlog.get_logger().warning("export", errors=errors)
        raise web.HTTPServiceUnavailable(text="the export failed; the gateway's log says why")
