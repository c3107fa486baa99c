"""What has been heard and judged, for a place and a time. Every answer asks here."""

import asyncio
import functools
import math
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
import shapely
from msgspec.structs import replace

from skywatch.base import squares
from skywatch.base.unix_time import LATEST
from skywatch.cluster.registry import Operator, Registry
from skywatch.core.coverage.roll import ROUND_S, SILENT_ROUNDS
from skywatch.formats.regions import region_polygons
from skywatch.live.delivery.excerpts import DELAYED_S, Watermark
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.searches import Window

_FOUND_S = (SILENT_ROUNDS + 1) * ROUND_S  # from a silence until its gap opens
_STEP_DEGREES = 0.1  # along a border

_overlap = functools.lru_cache(maxsize=4096)(squares.overlap)


class Heard(NamedTuple):
    """`delayed` and `partial` are as in a status."""

    through: float  # the slowest shard's watermark, or 0 if that is unknown
    delayed: bool
    partial: bool
    unlooked: bool = False  # a second look is overdue there, which holds up only alerts


def heard(shards: Iterable[Watermark], place: bytes, time: float) -> Heard:
    """Takes each shard's newest watermark at that time, and the runs of the place's squares."""
    through, lacks, partial, unlooked = math.inf, False, False, False
    for each in shards:
        through, partial = min(through, each.now), partial or each.partial
        unlooked = unlooked or (bool(each.unlooked) and _overlap(each.unlooked, place))
        if each.overdue and not lacks:
            lacks = any(_overlap(runs, place) for runs in each.lacking or [squares.EVERYWHERE])
    return Heard(through, lacks or abs(time - through) > DELAYED_S, partial, unlooked)


class Unheard(msgspec.Struct):
    """A time of which an empty answer is no all-clear."""

    since: float
    until: float
    gap: str | None = None  # None if it was so everywhere
    other_region: bool = False  # it was heard, but the operator's region was not yet today's


def unheard(
    history: AlertTables, registry: Registry, operator: str | None, window: Window, now: float
) -> list[Unheard]:
    """The same for the past, in an operator's region or else in the whole network.

    The future is listed only for a window that lies wholly in it.
    """
    since, until = window.since, min(window.until, now if window.since <= now else LATEST)
    added = registry.added.get(operator or "", 0.0)
    edges = [since, *(max(each, added) for each in chain(*history.runs(since, until))), until]
    found = [*map(Unheard, edges[::2], edges[1::2])]
    if operator:
        found.append(Unheard(added, registry.redrawn.get(operator, 0.0), other_region=True))
        for gap in history.gaps(operator, Window(since, until + _FOUND_S))[0]:
            found.append(
                Unheard(gap.since - _FOUND_S, gap.issued if gap.ending else until, gap.gap)
            )
    cut = (replace(it, since=max(it.since, since), until=min(it.until, until)) for it in found)
    return sorted((it for it in cut if it.since < it.until), key=lambda it: it.since)


class Places:
    """The squares of each operator's region. A large one takes a while, so a thread finds them."""

    def __init__(self) -> None:
        self._found: dict[str, tuple[msgspec.Raw, asyncio.Task[bytes]]] = {}

    def of(self, operator: Operator) -> bytes:
        """Until they are known, it may be anywhere."""
        region, found = operator.region, self._found.get(operator.id)
        if not found or found[0] is not region:
            finding = asyncio.create_task(asyncio.to_thread(squares_of, region))
            found = self._found[operator.id] = region, finding
        return found[1].result() if found[1].done() else squares.EVERYWHERE


def squares_of(region: msgspec.Raw) -> bytes:
    area = shapely.multipolygons(region_polygons(region))
    shapely.prepare(area)
    lat, lon = np.indices(squares.SHAPE).reshape(2, -1) - [[89.5], [179.5]]
    touched = shapely.intersects_xy(area, lon, lat)
    lon, lat = shapely.get_coordinates(shapely.segmentize(shapely.boundary(area), _STEP_DEGREES)).T
    touched[squares.squares_at(lat, lon)] = True
    return squares.as_runs(touched)
