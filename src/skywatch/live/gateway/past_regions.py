"""Which stored rows were in an operator's region when they were issued."""

import asyncio
from collections.abc import Callable
from typing import Any, Final, Self

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.base.packing import unpack
from skywatch.cluster.logs import REGISTRY
from skywatch.cluster.registry import FORMAT, Change, Operator
from skywatch.history.archive.past import Past
from skywatch.history.archive.selection import places_in
from skywatch.live.delivery.fleets import callsign_codes
from skywatch.live.delivery.regions import PLACES, ROUTE, Regions, digest_of, digest_of_all
from skywatch.storage.log import Store

_NOWHERE: Final = b""


class PastRegions:
    """A tick names the regions that routed it by a digest, and the registry's log has them all.

    If an earlier release named none, or forgot them in a restore, it goes by the first.
    """

    def __init__(self, operator: str) -> None:
        self._operator = operator
        self._regions = {_NOWHERE: Regions([])}  # each that it has had, by that region's digest
        self._digests: dict[str, bytes] = {}  # of every operator's region, after the last change
        self._had: dict[bytes, bytes] = {}  # its region's digest, by that of all; oldest first
        self._revoked_with: bytes | None = None  # its region's digest, while it is revoked

    @classmethod
    async def read(cls, store: Store, operator: str, version: int) -> Self:
        past = cls(operator)
        async for entry in (await store.ledger(REGISTRY)).read(1, version):
            for operators in unpack(FORMAT, entry.data, Change).operator_changes:
                await asyncio.to_thread(past.note, operators)  # a large region takes a second
        return past

    def note(self, changed: list[Operator]) -> None:
        for each in changed:
            self._digests[each.id] = digest = digest_of(each.region)
            if each.revoked:
                del self._digests[each.id]
            if each.id == self._operator:
                self._note_own(each, digest)
        self._had[digest_of_all(self._digests)] = self._digests.get(self._operator, _NOWHERE)

    def _note_own(self, operator: Operator, digest: bytes) -> None:
        if self._revoked_with not in (None, digest):  # earlier releases gave its id to another
            self._had = dict.fromkeys(self._had, _NOWHERE)
        self._revoked_with = digest if operator.revoked else None
        if digest not in self._regions:
            self._regions[digest] = Regions([operator])

    def ever_had(self, table: pa.Table) -> Array:
        """For each row, whether any of the operator's regions holds it."""
        had: Array = np.any([self._has(region, table) for region in {*self._had.values()}], 0)
        return had

    def may_have(self, verdicts: Array) -> Array:
        """For each of a tick's rows, true if `ever_had` could be. It spares making their table."""
        if any(each.has_fleets for each in self._regions.values()):
            return np.ones(len(verdicts), bool)
        places = {"lat": 6, "lon": 6, "true_lat": 4, "true_lon": 4}  # digits, as in that table
        stated = {name: verdicts[name].astype(float).round(n) for name, n in places.items()}
        return self.ever_had(pa.table(stated))

    async def own(self, log: Past, table: pa.Table) -> pa.Table:
        """Of verdicts or track points from that shard's log."""
        inside = {region: self._has(region, table) for region in {*self._had.values()}}
        always, ever = np.all([*inside.values()], 0), np.any([*inside.values()], 0)
        if not (doubtful := np.flatnonzero(ever & ~always)).size:
            return table.filter(always)
        ticks = table["tick"].to_numpy()[doubtful]
        first, oldest = int(ticks.min()), next(iter(self._had.values()))
        terms = [each.progress.terms async for each in log.summaries(first, int(ticks.max()))]
        had = [self._had.get(each.regions, oldest) if each else oldest for each in terms]
        always[doubtful] = [
            inside[had[tick - first]][row] for row, tick in zip(doubtful, ticks, strict=True)
        ]
        return table.filter(always)

    def _has(self, region: bytes, table: pa.Table) -> Array:
        routes, inside = np.zeros(len(table), ROUTE), np.zeros(len(table), bool)
        routes[[*PLACES]] = np.nan
        columns = (column for place in places_in(table) for column in place)
        for name, column in zip(PLACES, columns, strict=False):
            routes[name] = column
        if self._regions[region].has_fleets:
            routes["aircraft"] = _coded(
                table["aircraft"], lambda hexes: [int(h, 16) for h in hexes]
            )
            routes["callsign"] = _coded(table["callsign"], callsign_codes)
        inside[self._regions[region].recipients(routes).of(self._operator)] = True
        return inside


def _coded(column: pa.ChunkedArray, code: Callable[[list[Any]], Any]) -> Array:
    """`code` is given each distinct text once."""
    encoded = column.cast(pa.string()).combine_chunks().dictionary_encode("encode")
    codes: Array = np.array(code(encoded.dictionary.to_pylist()), "u8")[encoded.indices.to_numpy()]
    return codes
