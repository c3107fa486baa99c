"""The calibrator's work for volunteers: it answers for their receivers, and ends probations."""

import asyncio
import math
import time
from collections.abc import Callable
from typing import Final

import msgspec
import numpy as np

from skywatch.base.geo import to_lat_lon
from skywatch.base.jit import Array
from skywatch.cluster import joining
from skywatch.cluster.registry import Change, Registry
from skywatch.core.engine.judging.timing.ranges import altitude_m
from skywatch.core.learning.auditions import WRONG_HEIGHT_M, Auditions, Finding, hear
from skywatch.core.learning.figures import Figures, Recollection
from skywatch.core.model.clocks import ClockState
from skywatch.core.model.model import Model
from skywatch.live.learning.enquiry import SUBJECT, Dossier
from skywatch.live.learning.pool import Pool, Post
from skywatch.live.scoring.training import division_in_force

ROUND_S: Final = 10.0
_FEWEST_PASSES, _MOST_PASSES = 3, 60
"""It must pass once for each minute of the shortest probation, within these."""
_HEARD_AT_ONCE, _ANSWERED_AT_ONCE = 20, 4
_RESTS: Final = 9  # times as long as an answer took, so that askers cannot slow calibration


def rows_on_probation(registry: Registry, sites: int) -> Array:
    """Among the first rows. One that this registry has yet to hear of may be a newcomer's."""
    waiting = {name for name in [*registry.owners] if registry.is_on_probation(name)}
    known = enumerate(registry.receivers[:sites] if waiting else ())
    rows = [row for row, receiver in known if receiver.id in waiting]
    return np.array([*rows, *range(len(registry.receivers), sites)], np.int64)


class Desk:
    """It speaks only for the receivers that are at home in one of this node's regions."""

    def __init__(self, pool: Pool, auditions: Auditions, model: Callable[[], Model]) -> None:
        self._pool, self._node, self._auditions, self._model = pool, pool.node, auditions, model
        self._passes: dict[int, int] = {}  # by row, the one that was heard longest ago first
        self.recollection = Recollection()

    async def answer(self) -> None:
        bus = self._node.store.bus
        async with bus.subscribe(SUBJECT) as inbox:
            async for first in inbox:
                began = time.monotonic()
                own = [each for each in [first, *inbox.drain()] if self._is_own(int(each.data))]
                for message in own[-_ANSWERED_AT_ONCE:]:
                    dossier = await asyncio.to_thread(self._dossier, int(message.data))
                    await bus.publish(message.reply, msgspec.msgpack.encode(dossier))
                await asyncio.sleep(_RESTS * min(time.monotonic() - began, 0.2))

    async def end_probations(self) -> None:
        while True:
            await asyncio.sleep(ROUND_S)
            if len(self._auditions.rows):
                await asyncio.to_thread(self._hear_some)
                if self._graduation(self._node.registry) != Change():
                    await self._node.registry.edit(self._graduation, self._node.name)

    def _is_own(self, row: int) -> bool:
        division = division_in_force(self._model().sites)
        home = int(division.homes[row]) if row < len(division.homes) else -1
        return Post(division.drawing, home) in self._pool.posts()

    def _dossier(self, row: int) -> Dossier:
        model, registry = self._model(), self._node.registry
        ids = model.sites.ids  # rows from before its owner's key may have been somebody else's
        earlier = [
            n for n in range(registry.keyed_rows.get(ids[row], row), row) if ids[n] == ids[row]
        ]
        helped = self.recollection.lately_helped(row, self._node.now(), earlier)
        found = self._findings(row, model, self.recollection.of(row, model, earlier))
        return msgspec.structs.replace(found, lately_helped=helped)

    def _findings(self, row: int, model: Model, figures: Figures) -> Dossier:
        clock = model.clocks[row]
        if row in self._auditions.rows:
            recent = self._auditions.recent(self._node.now())
            return Dossier(*figures, *hear(recent, row, model.sites.places[row]))
        point = float(clock["x"]), float(clock["y"]), float(clock["z"])
        listed_m = model.sites.places["alt_m"][row]
        is_refuted = clock["island"] and abs(altitude_m(point) - listed_m) > WRONG_HEIGHT_M
        height_m = altitude_m(point) if is_refuted else None
        if clock["state"] != ClockState.RELOCATED:
            return Dossier(*figures, height_m=height_m)
        lat, lon = to_lat_lon(point)
        radius_m = 2.5 * math.sqrt(clock["site_m2"][0] + clock["site_m2"][2])
        return Dossier(*figures, None, (lat, lon, radius_m), height_m)

    def _hear_some(self) -> None:
        recent, places = self._auditions.recent(self._node.now()), self._model().sites.places
        waiting, heard = self._auditions.rows.tolist(), set(recent["receiver"].tolist())
        still = set(waiting)
        passes = dict.fromkeys(still - self._passes.keys(), 0)
        passes |= {row: count for row, count in self._passes.items() if row in still}
        for row in [row for row in passes if row in heard and row < len(places)][:_HEARD_AT_ONCE]:
            finding = hear(recent, row, places[row]).finding
            step = {Finding.AGREES: 1, Finding.TOO_FEW: 0}.get(finding, -1)
            passes[row] = min(max(passes.pop(row) + step, 0), _MOST_PASSES)
        self._passes = passes

    def _graduation(self, registry: Registry) -> Change:
        if (hours := registry.settings.probation_hours) is None:
            return Change()
        needed = min(max(60 * hours, _FEWEST_PASSES), _MOST_PASSES)
        began_by = self._node.now() - hours * joining.HOUR_S
        due = [
            name
            for name, owner in registry.owners.items()
            if (owner.on_probation_since or math.inf) <= began_by
            and self._passes.get(registry.newest_rows[name], 0) >= needed
            and self._is_own(registry.newest_rows[name])
        ]
        return joining.approve(registry, due)
