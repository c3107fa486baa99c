"""Answers that are maps of cells. They are made in one thread, so that no stream waits for them."""

import asyncio
import functools
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import msgspec
import numpy as np
from aiohttp import web

from skywatch.base import hexagons, outlines
from skywatch.base.jit import Array
from skywatch.cluster.registry import Operator
from skywatch.live.delivery.region_cells import RegionCells
from skywatch.live.gateway import geojson
from skywatch.live.gateway.gateway import json_response

_PIECE_CELLS = 500

_T = TypeVar("_T")
_Area = tuple[dict[str, Any], Array]


class Maps:
    def __init__(self) -> None:
        self._thread, self._regions = ThreadPoolExecutor(1, "maps"), RegionCells()

    async def call(self, work: Callable[..., _T], *arguments: object) -> _T:
        return await asyncio.get_running_loop().run_in_executor(self._thread, work, *arguments)

    async def response(
        self,
        request: web.Request,
        operator: Operator,
        head: dict[str, Any],
        table: tuple[Array, Array],
        describe: Callable[[list[int]], dict[str, Any]],
    ) -> web.Response:
        """The operator's part of a `table` of cells, and of a row of small numbers for each.

        Cells with equal rows are one area, and those with nothing but zeros are left out.
        """
        areas = await self.call(self._areas, operator, *table, describe)
        if not request.match_info["geojson"]:
            return json_response(head | {"areas": await self.call(_listed, areas)})

        async def body() -> AsyncIterator[bytes]:
            yield msgspec.json.encode({"type": "FeatureCollection", **head, "features": []})[:-2]
            comma = b""
            for properties, cells in areas:
                for start in range(0, len(cells), _PIECE_CELLS):
                    piece = cells[start : start + _PIECE_CELLS]
                    yield comma + await self.call(_features, properties, piece)
                    comma = b","
            yield b"]}"

        return web.Response(body=body(), content_type="application/geo+json")

    def _areas(
        self, operator: Operator, cells: Array, values: Array, describe: Callable[..., Any]
    ) -> list[_Area]:
        rows = self._regions.rows(operator, cells)
        if not len(rows := rows[values[rows].any(axis=1)]):
            return []
        rows = rows[np.lexsort(values[rows].T)]
        groups = np.split(rows, 1 + np.flatnonzero(np.diff(values[rows], axis=0).any(axis=1)))
        return [(describe(values[each[0]].tolist()), cells[each]) for each in groups]


MAPS = web.AppKey("maps", Maps)


def _listed(areas: list[_Area]) -> list[msgspec.Raw]:
    texts = (msgspec.json.encode(each | {"cells": hexagons.names(cells)}) for each, cells in areas)
    return [*map(msgspec.Raw, texts)]


def _features(properties: dict[str, Any], cells: Array) -> bytes:
    named = zip(cells.tolist(), hexagons.names(cells), strict=True)
    features = [geojson.feature(_outline(cell), {"cell": n} | properties) for cell, n in named]
    return msgspec.json.encode(features)[1:-1]


@functools.lru_cache(maxsize=1 << 17)
def _outline(cell: int) -> msgspec.Raw:
    return msgspec.Raw(msgspec.json.encode(outlines.area(hexagons.corners(cell))))
