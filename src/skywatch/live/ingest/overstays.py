"""Keeps from being judged what a node read after a revocation, but before it learned of that."""

import math
from collections.abc import Container
from typing import NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.cluster.registry import Registry, Revocation
from skywatch.core.intake.records import EXCESS, Batch


class _Overstay(NamedTuple):
    rows: list[int]
    since: float
    until: float


class Overstays:
    def __init__(self, registry: Registry, held_since: float, now: float) -> None:
        """An earlier run read what is held, and may not have known of revocations since then."""
        self._registry, self._known = registry, len(registry.revocations)
        self._overstays: list[_Overstay] = []
        for each in registry.revocations:
            if each.time >= held_since:
                self._add(each, now, ())
        if held_since < math.inf:
            self._add(Revocation(held_since, self._still_revoked(held_since), set()), now, ())

    def note_change(self, now: float, direct: Container[int | str]) -> None:
        """A receiver that has fed this node `direct`ly is not blamed for its hub."""
        for each in self._registry.revocations[self._known :]:
            self._add(each, now, direct)
        self._known = len(self._registry.revocations)

    def forget_before(self, time: float) -> None:
        """All that was read by then is recorded."""
        self._overstays = [each for each in self._overstays if each.until > time]

    def unjudged(self, batch: Batch) -> Batch:
        """It sets the flags of the batch's own arrays."""
        if not self._overstays:
            return batch
        for copies in (batch.receptions, batch.unplaced):
            copies["flags"][self._covers(copies, "server_time")] |= EXCESS
        return batch._replace(
            uptimes=batch.uptimes[~self._covers(batch.uptimes, "through")],
            squitters=batch.squitters[~self._covers(batch.squitters, "server_time")],
        )

    def _covers(self, records: Array, time: str) -> Array:
        covered, times = np.zeros(len(records), bool), records[time]
        for rows, since, until in self._overstays:
            covered |= (since <= times) & (times <= until) & np.isin(records["receiver"], rows)
        return covered

    def _add(self, revocation: Revocation, now: float, direct: Container[int | str]) -> None:
        rows = [
            row
            for row, each in enumerate(self._registry.receivers)
            if each.id in revocation.revoked
            or (each.id in revocation.delisted and row not in direct)
        ]
        self._overstays.append(_Overstay(rows, revocation.time, now))

    def _still_revoked(self, before: float) -> set[str]:
        registry = self._registry
        ids = {name for each in registry.revocations if each.time < before for name in each.revoked}
        return {
            name for name in ids if not registry.receivers[registry.newest_rows[name]].uuid_digest
        }
