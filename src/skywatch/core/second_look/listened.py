"""Who was listening during a look, in memory that does not grow with the look's length.

The record tells of each receiver three times a second. Joined, that is mostly one span for each.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.intake.records import UPTIME

_MOST_UNJOINED: Final = 500_000


class Listened:
    def __init__(self, since: int, until: int) -> None:
        self._since, self._until = since, until
        self._parts: list[Array] = []
        self._unjoined = 0

    def add(self, uptimes: Array) -> None:
        """In any order. Those that end outside the look are left out."""
        told = (uptimes["through"] > self._since) & (uptimes["through"] <= self._until)
        self._parts.append(uptimes.compress(told))
        self._unjoined += len(self._parts[-1])
        if self._unjoined > _MOST_UNJOINED:
            self._parts, self._unjoined = [self.spans()], 0

    def spans(self) -> Array:
        """An UPTIME for each unbroken span."""
        pieces = join(self._parts, UPTIME)
        pieces["since"] = np.maximum(pieces["since"], self._since)
        # On one line of time, on which each receiver has a stretch of its own.
        starts = pieces["receiver"] * (self._until - self._since + 1.0) - self._since
        order = np.argsort(since := starts + pieces["since"])
        reached = np.maximum.accumulate((starts + pieces["through"])[order])
        firsts = np.flatnonzero(since[order] > np.append(-np.inf, reached)[:-1])
        spans = pieces.take(order[firsts])
        spans["through"] = np.maximum.reduceat(pieces["through"][order], firsts)
        return spans


def told_between(spans: Array, after: float, now: float) -> Array:
    """The uptimes that prompt feeds would have given for these spans."""
    told = spans.compress((spans["through"] > after) & (spans["since"] < now))
    told["through"] = np.minimum(told["through"], now)
    return told
