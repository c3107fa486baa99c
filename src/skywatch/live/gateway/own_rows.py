"""The stored verdicts and track points that an operator may have: those in its region then."""

import math
from collections.abc import AsyncIterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array
from skywatch.cluster.registry import Registry
from skywatch.history.archive import export
from skywatch.history.archive.past import History, Past
from skywatch.history.archive.selection import Selection
from skywatch.history.archive.tables.verdicts import replaced
from skywatch.live.gateway.limits import TOO_COARSE
from skywatch.live.gateway.past_regions import PastRegions


async def verdicts(
    history: History,
    extent: export.Extent,
    selection: Selection,
    operator: str,
    registry: Registry,
    regions: PastRegions | None = None,
) -> AsyncIterator[pa.Table]:
    """Without `receptions`, and under the operator's limit of the time, as in `limits.py`."""
    regions = regions or await PastRegions.read(history.store, operator, registry.version)

    def keep(table: pa.Table) -> Array:
        wanted: Array = selection.has(table) & regions.ever_had(table)
        return wanted

    async for log, span in _spans(history, extent, selection):
        async for table in log.brief_verdicts(*span, selection.aircraft, keep, regions.may_have):
            if table := await regions.own(log, table.filter(selection.has(table))):
                limits_km = await _limits_km(log, table["tick"].to_numpy(), operator, registry)
                yield _limited(table, table["resolution_km"].to_numpy() > limits_km)


async def tracks(
    history: History,
    extent: export.Extent,
    selection: Selection,
    operator: str,
    registry: Registry,
    regions: PastRegions | None = None,
) -> AsyncIterator[pa.Table]:
    regions = regions or await PastRegions.read(history.store, operator, registry.version)
    async for log, span in _spans(history, extent, selection):
        async for table in log.tracks(*span):
            yield await regions.own(log, table.filter(selection.has(table)))


async def _spans(
    history: History, extent: export.Extent, selection: Selection
) -> AsyncIterator[tuple[Past, tuple[int, int]]]:
    """Each shard's log, and its first and last entries that may hold something selected."""
    period = selection.period._replace(since=selection.sent_within.since)
    for name, last in extent.shards.items():
        log = await history.log(name)
        yield log, await export.issued_in(log, 1, last, period)
        history.archive.forget()


async def _limits_km(log: Past, ticks: Array, operator: str, registry: Registry) -> Array:
    limits_km, left = np.empty(len(ticks)), np.ones(len(ticks), bool)
    while left.any():
        terms = (await log.progress_at(int(ticks[left].max()))).terms
        limits_km[left] = (terms.limits_km if terms else registry.limits_km).get(operator, math.inf)
        left &= ticks < (terms.limits_from if terms else 0)
    return limits_km


def _limited(table: pa.Table, coarse: Array) -> pa.Table:
    for name, value in TOO_COARSE.items():
        table = replaced(table, name, pc.if_else(coarse, value, table[name]))
    return table
