"""What the entries of a reception log say of their node's receivers. See formats/roster.py."""

from collections.abc import Mapping

import numpy as np

from skywatch.base import edition
from skywatch.base.jit import Array
from skywatch.formats.receptions import Header
from skywatch.formats.roster import Feeding, encode_rows

_NOBODY = np.zeros(0, np.int64)


class Roster:
    def __init__(self) -> None:
        self.held_up: Array = _NOBODY  # on their way to this node
        self._called = b""
        self._untold = False  # that call. Even an equal one is told again, for shards that start.
        self._told: tuple[bytes | None, bytes] = None, b""
        self._in_backlog: Array = np.zeros(0, bool)  # by receiver, since it began
        self._counted: set[int] = set()  # the parcels that are in that

    @property
    def has_news(self) -> bool:
        """Whether it is worth an entry of its own."""
        return edition.in_force >= 4 and self._told != (self._called, self._encoded(self.held_up))

    def call(self, connected: Array, sending: Array, spared: Array) -> None:
        """Each lists receivers."""
        feeding = np.zeros(connected.max(initial=0) + 1, np.uint8)
        feeding[connected], feeding[sending] = Feeding.IDLE, Feeding.LIVE
        feeding[sending[np.isin(sending, spared, kind="table")]] = Feeding.SPARE
        self._called, self._untold = encode_rows(feeding), True

    def tell(self, old: Mapping[int, Array]) -> tuple[bytes | None, bytes]:
        """A header's two fields, given the receivers of each parcel that is no longer fresh."""
        if edition.in_force < 4:
            return None, b""
        new = (old[number] for number in old.keys() - self._counted)
        earlier = np.flatnonzero(self._in_backlog) if old else _NOBODY
        self._in_backlog, self._counted = np.bincount(np.concatenate([earlier, *new])) > 0, {*old}
        is_due, self._untold = self._untold or self._told[0] is None, False
        held_up = np.append(self.held_up, np.flatnonzero(self._in_backlog))
        return self._called if is_due else None, self._encoded(held_up)

    def note_committed(self, header: Header) -> None:
        self._told = self._told[0] if header.roster is None else header.roster, header.held_up

    def forget_told(self) -> None:
        """Another writer has had the log."""
        self._told = None, b""

    @staticmethod
    def _encoded(receivers: Array) -> bytes:
        return encode_rows(np.bincount(receivers) > 0)
