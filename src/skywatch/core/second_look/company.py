"""Which receivers a look needs: the hearers of its aircraft.

All else that those heard calibrates them. A hub has hundreds that add nothing, so each aircraft
keeps only some, and all choose by one ranking, so that neighbours keep the same.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.lib.recfunctions import structured_to_unstructured

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.sequencing.outvoting import CROWD
from skywatch.core.model.sites import Sites

HEARERS: Final = 16
"""Of each aircraft. The engine takes no more ranges of a message."""

_MOST_UNCOUNTED: Final = 2_000_000  # copies
_MIXER: Final = 0x9E3779B1


class Party(NamedTuple):
    """Aircraft that are judged together, in a network of only these receivers."""

    aircraft: Array
    receivers: Array


class Hearings:
    """Counts who heard which aircraft as the copies come, so a longer look needs no more memory."""

    def __init__(self) -> None:
        self._pairs, self._counts = np.zeros((2, 0), np.int64)
        self._fresh: list[Array] = []
        self._uncounted = 0

    def add(self, copies: Array) -> None:
        self._fresh.append((copies["head"].astype(np.int64) & 0xFFFFFF) << 32 | copies["receiver"])
        self._uncounted += len(copies)
        if self._uncounted > _MOST_UNCOUNTED:
            self.counted()

    def counted(self) -> tuple[Array, Array, Array]:
        """Returns the pairs' aircraft, in order, their receivers, and how often each came."""
        fresh, counts = np.unique(join(self._fresh, np.int64), return_counts=True)
        self._pairs, rows = np.unique(np.append(self._pairs, fresh), return_inverse=True)
        self._counts = np.bincount(rows, np.append(self._counts, counts)).astype(np.int64)
        self._fresh, self._uncounted = [], 0
        return self._pairs >> 32, self._pairs & 0xFFFF_FFFF, self._counts


class Company:
    """The aircraft that enough receivers heard for a look to find anything, with their hearers."""

    def __init__(self, hearings: Hearings, sites: Sites) -> None:
        aircraft, receivers, counts = hearings.counted()
        known = receivers < len(sites.ids)
        aircraft, receivers, counts = aircraft[known], receivers[known], counts[known]
        _, first, rows, hearers = np.unique(aircraft, True, True, True)
        is_faint = 2 * counts < np.maximum.reduceat(counts, first)[rows]
        order = np.lexsort((receivers * _MIXER & 0xFFFF_FFFF, is_faint, aircraft))
        kept = order[(np.arange(len(order)) - first[rows] < HEARERS) & (hearers[rows] >= CROWD)]
        self._aircraft, self._receivers = aircraft[kept], receivers[kept]
        self._places = structured_to_unstructured(sites.places[["x", "y", "z"]])
        self.everyone = self.party(np.unique(self._aircraft))

    def party(self, aircraft: Array) -> Party:
        return Party(aircraft, np.unique(self._receivers[np.isin(self._aircraft, aircraft)]))

    def halves(self, party: Party) -> list[Party]:
        """Along its longest side, so that neighbours stay together."""
        near = self._places[self._receivers[self._aircraft.searchsorted(party.aircraft)]]
        order = near[:, np.ptp(near, axis=0).argmax()].argsort(kind="stable")
        return [self.party(half) for half in np.array_split(party.aircraft[order], 2)]
