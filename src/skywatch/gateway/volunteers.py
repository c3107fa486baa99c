"""`GET /v1/receiver`: a receiver's own status, for whoever holds its UUID."""

import asyncio
import math
from contextlib import aclosing
from typing import Any

import numpy as np
from aiohttp import web

from skywatch.base.jit import Array
from skywatch.cluster.config import Role
from skywatch.cluster.logs import CALIBRATION, reception_log
from skywatch.cluster.node import Node
from skywatch.gateway.gateway import GATEWAY, bearer, json_response, patience, unauthorized
from skywatch.ingest.entry import decode_batch
from skywatch.model.clocks import ClockState, unknown_clocks
from skywatch.model.radios import ADVICE, RadioState, unknown_radios
from skywatch.scoring.models import read_calibration
from skywatch.scoring.versions import Versions

CONNECTED_S = 10.0
"""A receiver counts as connected if it sent a frame this lately."""

_REUSE_S = 2.0
_MOST_ENTRIES = 100
_SILENT = (
    f"No frame has come in the last {CONNECTED_S:g} s. If aircraft are in range, "
    "check that the feeder is running, and its address and UUID."
)

routes = web.RouteTableDef()


class Crowd:
    """Every receiver's state. It is read only when asked for, and once for all who ask."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._versions = Versions(node.store, CALIBRATION)
        self._read_to: dict[int, int] = {}  # by ingest node
        self._heard: Array = np.zeros(0)
        self._clocks, self._radios = unknown_clocks(0), unknown_radios(0)
        self._read_at = -math.inf
        self._reading = asyncio.Lock()

    async def status(self, row: int) -> dict[str, Any]:
        async with self._reading:
            if self._node.now() > self._read_at + _REUSE_S or row >= len(self._heard):
                await self._read()
        known = row < len(self._clocks)
        return describe(
            self._read_at - self._heard[row] < CONNECTED_S,
            RadioState(self._radios[row]["state"] if known else RadioState.LEARNING),
            ClockState(self._clocks[row]["state"] if known else ClockState.UNHEARD),
        )

    async def _read(self) -> None:
        node, began = self._node, self._node.now()
        self._heard = np.pad(self._heard, (0, len(node.registry.receivers) - len(self._heard)))
        for ingest in node.layout.with_role(Role.INGEST):
            await self._read_beats(ingest.index)
        if number := await (await node.store.log(CALIBRATION)).last_hint():
            self._clocks, self._radios = read_calibration(await self._versions.at(number))
        self._read_at = began

    async def _read_beats(self, ingest: int) -> None:
        log = await self._node.store.log(reception_log(ingest))
        last = await log.last_hint()
        first = max(self._read_to.get(ingest, 0), last - _MOST_ENTRIES) + 1
        async with aclosing(log.read(first, last)) as entries:
            async for entry in entries:
                beats = decode_batch(entry.data, 0, self._node.layout.shards).beats
                beats = beats[beats["receiver"] < len(self._heard)]
                np.maximum.at(self._heard, beats["receiver"], beats["through"])
                self._read_to[ingest] = entry.number
                await asyncio.sleep(0)  # the streams come first


def describe(connected: bool, radio: RadioState, clock: ClockState) -> dict[str, Any]:
    if not connected:
        state, why = "disconnected", _SILENT
    elif radio > RadioState.TRUSTED:
        state, why = "quarantined", ADVICE[radio]
    elif clock >= ClockState.JUMPED:
        state, why = "quarantined", f"{clock.reason} What it hears still counts, but not when."
    elif clock >= ClockState.CALIBRATED:
        state, why = "calibrated", clock.reason
    else:
        state, why = "connected", clock.reason
    return {
        "state": state,
        "why": why,
        "radio": {"state": radio.name.lower(), "why": ADVICE[radio]},
        "clock": {"state": clock.name.lower(), "why": clock.reason},
    }


CROWD = web.AppKey("crowd", Crowd)


@routes.get("/v1/receiver")
async def receiver(request: web.Request) -> web.Response:
    gateway, uuid = request.app[GATEWAY], bearer(request)
    registry = gateway.node.registry
    if registry.row_of(uuid) is None:
        await gateway.refresh_registry()
    if (row := registry.row_of(uuid)) is None:
        raise unauthorized("no receiver has that UUID")
    async with patience():
        status = await request.app[CROWD].status(row)
    return json_response({"id": registry.receivers[row].id, **status})
