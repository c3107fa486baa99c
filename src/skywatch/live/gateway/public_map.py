"""`/v1/public/interference`: a delayed map that needs no token, if the administrator allows it.

It has only the cells that were often affected, and no counts. The outline of all that was heard
would show where lone receivers stand.
"""

import asyncio
from datetime import UTC, date, datetime
from typing import Final

import msgspec
import numpy as np
from aiohttp import web

from skywatch.base import hexagons
from skywatch.formats.reports import Passes
from skywatch.live.delivery.passes import DAY_S, HOUR_S
from skywatch.live.gateway.gateway import GATEWAY, read_query
from skywatch.live.gateway.heard import Unheard
from skywatch.live.gateway.incidents import unheard_in
from skywatch.live.gateway.interference import HOURS, often
from skywatch.live.gateway.maps import MAPS
from skywatch.live.gateway.searches import Window

_KEPT: Final = 64
_KEPT_S: Final = 300.0

routes = web.RouteTableDef()


class Answers:
    """Anybody may ask, so each is made once, and one at a time."""

    def __init__(self) -> None:
        self.made: dict[tuple[range, float], bytes] = {}
        self.making = asyncio.Lock()


ANSWERS = web.AppKey("public maps", Answers)


class _Day(msgspec.Struct):
    day: date | None = None


@routes.get("/v1/public/interference")
async def public_map(request: web.Request) -> web.Response:
    app, gateway, day = request.app, request.app[GATEWAY], read_query(request, _Day).day
    await gateway.confirm_registry()
    after_hours, now = gateway.node.registry.settings.public_map_after_hours, gateway.node.now()
    if after_hours is None:
        raise web.HTTPNotFound(text="this network publishes no map")
    newest = int(now // HOUR_S - after_hours) * HOUR_S
    start = (day - date(1970, 1, 1)).days * DAY_S if day else (newest - 1) // DAY_S * DAY_S
    if not (hours := range(start, min(start + DAY_S, newest), HOUR_S)):
        raise web.HTTPNotFound(text="that day is not published yet")
    answers, key = app[ANSWERS], (hours, now // _KEPT_S)
    if not (body := answers.made.get(key)):
        async with gateway.patience(), answers.making:
            if not (body := answers.made.get(key)):
                passes, hours = await app[HOURS].total(hours)
                unheard = await unheard_in(request, None, Window(hours.start, hours.stop))
                body = await app[MAPS].call(_body, passes, hours, unheard)
            answers.made = dict([*answers.made.items(), (key, body)][-_KEPT:])
    return web.Response(body=body, content_type="application/json")


def _body(passes: Passes, hours: range, unheard: list[Unheard]) -> bytes:
    rows = np.flatnonzero(passes.counts[:, 1] > 1)
    levels = np.array([often(*each) for each in passes.counts[rows, :2].tolist()], str)
    cells = {
        name: hexagons.names(passes.cells[rows[levels == name]]) for name in ("medium", "high")
    }
    return msgspec.json.encode(
        {
            "day": datetime.fromtimestamp(hours.start, UTC).date(),
            "since": hours.start,
            "until": hours.stop,
            "unheard": unheard,
            "areas": [{"level": name, "cells": own} for name, own in cells.items() if own],
        }
    )
