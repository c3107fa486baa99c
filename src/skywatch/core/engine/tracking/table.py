"""A hash table of rows by aircraft, which forgets those that have not been touched for a while."""

from collections.abc import Callable

import numpy as np

from skywatch.base.cache import lined_zeros
from skywatch.base.jit import Array, inner
from skywatch.base.records import join
from skywatch.core.intake.keyed import move

_SMALLEST = 64


@inner
def key_of(head: int) -> int:
    return (head & 0xFFFFFF) + 1


class Table:
    """Its users take a row that is past its time for a free one, so tidying changes nothing."""

    rows: Array  # each with a `key` and the time at which it was `touched`
    room: int  # for more aircraft; whoever adds one counts it off

    def __init__(self, dtype: np.dtype[np.void], remembered_s: float) -> None:
        self._remembered_s, self._tidied = remembered_s, 0.0
        self._store(np.zeros(0, dtype))

    def make_room(self, now: float, more: int = 1) -> None:
        if self.room < more or now > self._tidied + self._remembered_s:
            self._tidied = now
            self._store(self.current(now), more)

    def current(self, now: float) -> Array:
        """In the order of addresses."""
        keys = self.rows["key"].copy()
        used = np.flatnonzero(keys)
        used = used[self.rows["touched"][used] >= now - self._remembered_s]
        return self.rows.take(used[np.argsort(keys[used])])

    def match(self, addresses: Array) -> tuple[Array, Array]:
        """The rows of those that it holds, and where each comes last among these addresses."""
        _, own, given = np.intersect1d(self.rows["key"], addresses[::-1] + 1, return_indices=True)
        return own, len(addresses) - 1 - given

    def restore(self, rows: Array, keep: Callable[[Array], Array]) -> None:
        """Add the rows of the addresses that `keep` picks."""
        self._store(join([self.current(0.0), rows.compress(keep(rows["key"] - 1))]))

    def _store(self, rows: Array, more: int = 1) -> None:
        size = max(1 << (3 * (len(rows) + more) // 2).bit_length(), _SMALLEST)
        self.rows, self.room = lined_zeros((size,), rows.dtype), 3 * size // 4 - len(rows)
        move(rows, self.rows)
