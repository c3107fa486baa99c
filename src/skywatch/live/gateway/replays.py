"""`POST /v1/incidents/ID/replay`. Each runs in a process of its own, to spare the streams."""

import asyncio
import sys
from typing import Any

import msgspec
import structlog
from aiohttp import web

from skywatch.history.archive.past import History
from skywatch.history.replay.choosing import find_all
from skywatch.live.gateway.gateway import Gateway, json_response, read_body
from skywatch.live.gateway.incidents import INCIDENT, find, reading_the_past
from skywatch.live.gateway.limits import limit_rows
from skywatch.live.gateway.queue import QUEUED_S, Queue

AT_ONCE = 2
MAX_WAITING = 8
"""For each operator."""

routes = web.RouteTableDef()
QUEUE = web.AppKey("replays", Queue)


class _Replay(msgspec.Struct):
    verdict_id: str


@routes.post(INCIDENT + "/replay")
async def replay(request: web.Request) -> web.Response:
    gateway, operator, _, alerts = await find(request)
    verdict_id = (await read_body(request, _Replay)).verdict_id
    if verdict_id not in {alert.verdict_id for alert in alerts}:
        raise web.HTTPNotFound(text="none of this incident's alerts names that verdict")
    if (queue := request.app[QUEUE]).waiting[operator] >= MAX_WAITING:
        reason = f"this operator already has {MAX_WAITING} replays waiting"
        raise web.HTTPTooManyRequests(text=reason, headers={"Retry-After": "5"})
    async with gateway.patience(QUEUED_S), queue.turn(operator):
        identical, output = await run_replay(str(gateway.node.config.folder), verdict_id)
    if not output:
        reason = "the replay could not run; the gateway's log says why"
        raise web.HTTPServiceUnavailable(text=reason)
    async with reading_the_past(gateway):
        verdict = await _as_sent(gateway, operator, verdict_id, msgspec.json.decode(output))
    return json_response({"identical": identical, "verdict": verdict})


async def _as_sent(
    gateway: Gateway, operator: str, verdict_id: str, verdict: dict[str, Any]
) -> dict[str, Any]:
    if verdict.get("verdict") == "clean":
        node = gateway.node
        history = History(node.config, node.store, node.registry)
        found = await find_all(history, node.newest_layout.shard_counts, [verdict_id])
        if not (stored := found[verdict_id]):
            raise web.HTTPServiceUnavailable(text="this gateway cannot find that verdict now")
        log = await history.log(stored.shard.log)
        await limit_rows([(stored.tick, verdict)], log, operator, node.registry)
    return verdict


async def run_replay(folder: str, verdict_id: str) -> tuple[bool, bytes]:
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "skywatch", "replay", "--dir", folder, verdict_id),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
    )
    try:
        output, errors = await process.communicate()
    finally:
        if process.returncode is None:
            process.kill()
    if errors:
        structlog.get_logger().warning("replay", errors=errors.decode(errors="replace"))
    if not output and b"--old-python" in errors:
        reason = "an earlier release made this verdict; ask the administrator to replay it"
        raise web.HTTPConflict(text=reason)
    return process.returncode == 0, output
