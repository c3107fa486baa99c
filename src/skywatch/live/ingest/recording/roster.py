"""What the entries of a reception log say of their node's receivers. See formats/roster.py."""

from collections.abc import Mapping

import numpy as np

from skywatch.base import edition
from skywatch.base.jit import Array
from skywatch.formats.roster import Feeding, encode_rows

_NOBODY = np.zeros(0, np.int64)


class Roster:
    def __init__(self) -> None:
        self.held_up: Array = _NOBODY  # on their way to this node
        self._untold: bytes | None = None
        self._in_backlog: Array = _NOBODY  # since it began
        self._counted: set[int] = set()  # the parcels that are in that

    def call(self, connected: Array, sending: Array, spared: Array) -> None:
        """Each lists receivers. The next entry tells of them."""
        feeding = np.zeros(connected.max(initial=0) + 1, np.uint8)
        feeding[connected], feeding[sending] = Feeding.IDLE, Feeding.LIVE
        feeding[sending[np.isin(sending, spared, kind="table")]] = Feeding.SPARE
        self._untold = encode_rows(feeding)

    def tell(self, old: Mapping[int, Array]) -> tuple[bytes | None, bytes]:
        """A header's two fields, given the receivers of each parcel that is no longer fresh."""
        if edition.in_force < 4:
            return None, b""
        new = (old[number] for number in old.keys() - self._counted)
        listed = np.concatenate([self._in_backlog if old else _NOBODY, *new])
        self._in_backlog, self._counted = np.flatnonzero(np.bincount(listed)), {*old}
        roster, self._untold = self._untold, None
        return roster, encode_rows(np.bincount(np.append(self.held_up, self._in_backlog)) > 0)
