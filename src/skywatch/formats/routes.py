"""Which operators are sent each row of a tick, as it is stored."""

from collections.abc import Iterator, Mapping
from itertools import accumulate
from typing import Self

import msgspec
import numpy as np

from skywatch.base.jit import Array


class Recipients(msgspec.Struct, frozen=True):
    """`operators[i]` is sent `rows[starts[i] : starts[i + 1]]`, which are in rising order."""

    operators: list[str]
    starts: list[int]
    rows: Array  # uint32

    @classmethod
    def each(cls, own: Mapping[str, Array | list[int]]) -> Self:
        """From each operator's rows."""
        starts = [*accumulate(map(len, own.values()), initial=0)]
        return cls([*own], starts, np.concatenate([np.zeros(0, "u4"), *own.values()]).astype("u4"))

    def of(self, operator: str) -> Array:
        if operator not in self.operators:
            return self.rows[:0]
        index = self.operators.index(operator)
        return self.rows[self.starts[index] : self.starts[index + 1]]

    def spans(self) -> Iterator[tuple[str, slice]]:
        """Each operator, and its part of `rows`."""
        return zip(self.operators, map(slice, self.starts, self.starts[1:]), strict=True)

    def only(self, wanted: Array) -> Self:
        """With just the rows that a boolean mask picks."""
        places = np.flatnonzero(wanted[self.rows])
        return type(self)(
            self.operators, places.searchsorted(self.starts).tolist(), self.rows[places]
        )

    def pairs(self, wanted: Array) -> list[tuple[str, int]]:
        """Each (operator, row) among the rows that a boolean mask picks."""
        places = np.flatnonzero(wanted[self.rows])
        indices = np.searchsorted(self.starts, places, "right") - 1
        names = [self.operators[index] for index in indices.tolist()]
        return list(zip(names, self.rows[places].tolist(), strict=True))


NOBODY = Recipients([], [0], np.zeros(0, "u4"))


class Routes(msgspec.Struct, frozen=True):
    """Saved with its outcome, so that every reader agrees even if a region changes later."""

    verdicts: Recipients
    lost: Recipients
    incidents: Recipients
    no_fix: Recipients = NOBODY
    tracks: Recipients = NOBODY
    degraded: Recipients = NOBODY
    belated: Recipients = NOBODY
