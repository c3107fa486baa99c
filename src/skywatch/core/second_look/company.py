"""Which traffic a look needs: its aircraft, and enough others to calibrate their hearers.

A receiver is taken with every copy of those aircraft, or else it would seem silent. But a hub has
hundreds that add nothing, and those are *spare*: they are no part of the look's network.
"""

from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

import numpy as np
from numpy.lib.recfunctions import structured_to_unstructured

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.intake.records import Batch
from skywatch.core.model.sites import Sites
from skywatch.core.second_look.reordering import within

TEACHERS: Final = 24
"""Aircraft for each receiver. Three vouch for a clock, and a survey wants them on all sides."""
TAUGHT: Final = 10
"""An aircraft's best hearers, for which teachers are found. Its others hear many of the same."""
HEARERS: Final = 24
"""Of each aircraft, that are not spare."""
MOST_RECEPTIONS: Final = 5_000_000
"""In one party, unless a single aircraft needs more. It bounds a look's memory."""

_SAMPLED_EVERY: Final = 13  # receptions
_MOST_UNCOUNTED: Final = 4_000_000  # samples
_OFTEN: Final = 3  # samples
_MIXER: Final = 0x9E3779B1


class Party(NamedTuple):
    """Aircraft that are judged together."""

    wanted: frozenset[int]
    everyone: frozenset[int]  # with those that only teach


def sample(batch: Batch, since: int, until: int) -> Array:
    """A few of a span's copies, each as its receiver and its aircraft in one number."""
    few = batch.receptions.compress(batch.receptions["id"] % _SAMPLED_EVERY == 0)
    few = within(Batch(few, batch.uptimes[:0]), since, until).receptions
    pairs: Array = few["receiver"].astype(np.int64) << 24 | few["head"] & 0xFFFFFF
    return pairs


class Hearings:
    """Counts each `sample` as they come, so that a longer look needs no more memory."""

    def __init__(self) -> None:
        self._pairs, self._counts = np.zeros((2, 0), np.int64)
        self._fresh: list[Array] = []
        self._uncounted = 0

    def add(self, pairs: Array) -> None:
        self._fresh.append(pairs)
        self._uncounted += len(pairs)
        if self._uncounted > _MOST_UNCOUNTED:
            self.counted()

    def counted(self) -> tuple[Array, Array]:
        """Returns the pairs in order, and how often each came."""
        fresh, counts = np.unique(join(self._fresh, np.int64), return_counts=True)
        self._pairs, rows = np.unique(np.append(self._pairs, fresh), return_inverse=True)
        self._counts = np.bincount(rows, np.append(self._counts, counts)).astype(np.int64)
        self._fresh, self._uncounted = [], 0
        return self._pairs, self._counts


class Company:
    """Who heard which aircraft in a span."""

    def __init__(self, hearings: Hearings, sites: Sites) -> None:
        pairs, counts = hearings.counted()
        receivers, aircraft = pairs >> 24, pairs & 0xFFFFFF
        self._heard, rows = np.unique(aircraft, return_inverse=True)
        self._whole_sizes = _SAMPLED_EVERY * np.bincount(rows, counts)
        order = _by_preference(aircraft, receivers, counts)
        self.spare = np.setdiff1d(receivers, receivers[order[_ranks(aircraft[order]) < HEARERS]])
        kept = ~np.isin(receivers, self.spare)
        receivers, aircraft, counts = receivers[kept], aircraft[kept], counts[kept]
        order = _by_preference(receivers, aircraft, counts)
        self._receivers, self._aircraft, self._counts = receivers, aircraft[order], counts[order]
        self._teaches = _ranks(receivers) < TEACHERS
        best_first = np.lexsort((-self._counts, self._aircraft))
        self._taught = best_first[_ranks(self._aircraft[best_first]) < TAUGHT]
        places = structured_to_unstructured(sites.places[["x", "y", "z"]])
        _, first, rows = np.unique(self._aircraft, return_index=True, return_inverse=True)
        self._sizes = _SAMPLED_EVERY * np.bincount(rows, self._counts)
        self._near = places.take(receivers[first], axis=0, mode="clip")  # one hearer of each

    def parties(self, wanted: Iterable[int]) -> list[Party]:
        """One party, or if that is too large, several of neighbours."""
        rows = np.flatnonzero(np.isin(self._heard, wanted := np.array([*wanted])))
        first, *others = self._divided(rows)
        unsampled = np.setdiff1d(wanted, self._heard).tolist()
        return [Party(first.wanted.union(unsampled), first.everyone.union(unsampled)), *others]

    def _divided(self, rows: Array) -> Iterator[Party]:
        wanted, near = self._heard[rows], self._near[rows]
        taught = self._taught[np.isin(self._aircraft[self._taught], wanted)]
        hears = np.isin(self._receivers, self._receivers[taught])
        everyone = np.union1d(self._aircraft[hears & self._teaches], wanted)
        size = self._sizes[self._heard.searchsorted(everyone)].sum()
        size += (self._whole_sizes - self._sizes)[rows].sum()  # a case needs every copy
        if size <= MOST_RECEPTIONS or len(wanted) == 1:
            yield Party(frozenset(wanted.tolist()), frozenset(everyone.tolist()))
            return
        along_longest_side = rows[near[:, np.ptp(near, axis=0).argmax()].argsort(kind="stable")]
        for half in np.array_split(along_longest_side, 2):
            yield from self._divided(half)


def _by_preference(choosers: Array, chosen: Array, counts: Array) -> Array:
    """Returns an order of the rows. All choosers rank alike, so that neighbours choose the same."""
    return np.lexsort((chosen * _MIXER & 0xFFFF_FFFF, counts < _OFTEN, choosers))


def _ranks(keys: Array) -> Array:
    """Each row's place among those with its key, given that they are sorted."""
    return np.asarray(np.arange(len(keys)) - keys.searchsorted(keys))
