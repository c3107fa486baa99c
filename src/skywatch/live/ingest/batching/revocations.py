"""Keeps from being judged what a node read after a revocation, but before it learned of that."""

import asyncio
import contextlib
import math
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.cluster.registry import Registry, Revocation
from skywatch.core.intake.records import EXCESS, Batch
from skywatch.live.ingest.batching.feeds import HubsByFeed

_FORMAT = "hubs-by-feed/1"


class _Overstay(NamedTuple):
    since: float
    until: float  # when the node learned of it
    rows: list[int]
    connections: list[int] | None  # those of one hub, or else all
    revocation: Revocation  # which may yet prove to have ended sooner


class Revocations:
    def __init__(self, registry: Registry, hubs: HubsByFeed, folder: Path) -> None:
        self._registry, self._known = registry, len(registry.revocations)
        self._hubs, self._saved, self._file = hubs, {**hubs}, folder / "hubs"
        self._overstays: list[_Overstay] = []

    def inherit(self, held_since: float, now: float) -> None:
        """An earlier run read what is held, and may not have known of revocations since then."""
        if held_since == math.inf:
            return
        with contextlib.suppress(OSError, FormatError):  # also for those that it has yet to hear of
            self._hubs |= unpack(_FORMAT, self._file.read_bytes(), HubsByFeed)
        registry = self._registry
        unknown = [
            each
            for each in registry.revocations
            if each.until > held_since
            and (
                each.since >= held_since
                or each.hub
                or not registry.receivers[registry.newest_rows[each.receiver]].uuid_digest
            )
        ]
        self._add(unknown, now)

    def note_change(self, now: float) -> None:
        self._add(self._registry.revocations[self._known :], now)
        self._known = len(self._registry.revocations)

    async def save(self) -> None:
        """A held reception does not say which hub brought it, so the next run needs this."""
        if self._saved != self._hubs:
            hubs = {**self._hubs}
            with contextlib.suppress(OSError):
                await asyncio.to_thread(write_private, self._file, pack(_FORMAT, hubs))
                self._saved = hubs

    def forget_before(self, time: float) -> None:
        """All that was read by then is recorded."""
        self._overstays = [each for each in self._overstays if each.until > time]

    def unjudged(self, batch: Batch) -> Batch:
        """It sets the flags of the batch's own arrays."""
        if not self._overstays:
            return batch
        for copies in (batch.receptions, batch.unplaced):
            copies["flags"][self._covers(copies, "server_time", copies["connection"])] |= EXCESS
        return batch._replace(
            uptimes=batch.uptimes[~self._covers(batch.uptimes, "through")],
            squitters=batch.squitters[~self._covers(batch.squitters, "server_time")],
        )

    def _covers(self, records: Array, time: str, connections: Array | None = None) -> Array:
        covered, order = np.zeros(len(records), bool), np.argsort(records["receiver"])
        rows, starts = np.unique(records["receiver"][order], return_index=True)
        places = dict(zip(rows.tolist(), np.split(order, starts)[1:], strict=True))
        for each in self._overstays:
            for own in (places[row] for row in each.rows if row in places):
                times = records[time][own]
                within = (each.since <= times) & (times <= min(each.until, each.revocation.until))
                if connections is not None and each.connections is not None:
                    within &= np.isin(connections[own], each.connections)
                covered[own[within]] = True
        return covered

    def _add(self, revocations: list[Revocation], now: float) -> None:
        if not revocations:
            return
        receivers = self._registry.receivers
        rows: defaultdict[str, list[int]] = defaultdict(list)
        for row, receiver in enumerate(receivers):
            rows[receiver.id].append(row)
        numbers: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
        for key, hub in self._hubs.items():
            numbers[hub, key >> 16].append(key & 0xFFFF)
        for each in revocations:
            own = rows[each.receiver]
            connections = [n for row in own for n in numbers[each.hub, row]] if each.hub else None
            if connections != []:
                self._overstays.append(_Overstay(each.since, now, own, connections, each))
