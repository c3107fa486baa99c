"""Drops from a backlog what other nodes have recorded. See journal/asking-for-receipts.md.

It goes through the backlog in steps, and names for each the stretches whose receipts it needs.
`wanted` and `sift` share nothing, so each may run in a thread, beside the other and live traffic.
"""

from typing import Final, NamedTuple

import numpy as np
from prometheus_client import Counter

from skywatch.base.jit import Array, kernel
from skywatch.base.records import dealt
from skywatch.core.intake.records import CLOCKED, EXCESS, RECEPTION
from skywatch.live.ingest.recording.ledger import BEHIND_S, STRETCH, unpack_receipts
from skywatch.live.ingest.recording.receipts import RECEIPT, Matches, Receipts
from skywatch.live.ingest.recording.spares import DROPPED

MARGIN_S: Final = 8
"""By which two nodes may differ on when a copy was heard, since a path's least delay is unseen."""

SOONER = Counter("skywatch_second_copies_kept", "Receptions of a backlog kept for their first time")

_LATEST = np.dtype([("receiver", "i4"), ("server_time", "f8")], align=True)


class Wanted(NamedTuple):
    stretches: Array  # to ask for
    useful_from: Array  # by receiver: the first second that the step may need a receipt of


class Sifted(NamedTuple):
    left: list[Array]
    latest: Array  # each receiver's last copy that is to be judged from another log


class Sifter:
    def __init__(self) -> None:
        self._receipts = Receipts()
        self._asked: Array = np.zeros(0, STRETCH)  # by receiver, in the last step that had it

    def wanted(self, parts: list[Array], now: float) -> Wanted:
        """It asks for nothing twice, but for the last moments, whose receipts may yet be made."""
        more = max(_receivers_in(parts) - len(self._asked), 0)
        asked = self._asked = np.append(self._asked, np.zeros(more, STRETCH))
        heard = np.zeros(len(asked), STRETCH)
        for part in parts:
            _note_heard(part, heard)
        rows = np.flatnonzero(heard["last"])
        first, last = heard["first"][rows] - MARGIN_S, heard["last"][rows] + MARGIN_S
        goes_on = asked["first"][rows] <= first
        wanted = heard[rows]
        wanted["first"] = np.maximum(first, (asked["last"][rows] + 1) * goes_on)
        wanted["receiver"], wanted["last"] = rows, last
        asked["first"][rows], asked["last"][rows] = first, np.minimum(last, now - BEHIND_S)
        return Wanted(wanted.compress(wanted["first"] <= last), asked["first"].copy())

    def sift(self, parts: list[Array], wanted: Wanted, packed: bytes) -> Sifted:
        """A copy that was read before the recorded one is left for its time, and not judged."""
        receipts = unpack_receipts(packed)
        self._receipts.forget_before(wanted.useful_from, room=len(receipts))
        self._receipts.add(receipts)
        latest, left = np.zeros(_receivers_in(parts), _LATEST), []
        for copies, matches in zip(parts, self._receipts.match(parts), strict=True):
            sooner = int(np.count_nonzero(matches.sooner))
            left.append(np.empty(len(copies) - np.count_nonzero(matches.ranks) + sooner, RECEPTION))
            _keep(copies, matches, left[-1], latest)
            SOONER.inc(sooner)
        DROPPED.inc(sum(map(len, parts)) - sum(map(len, left)))
        return Sifted(left, latest.compress(latest["server_time"] > 0))


def warm() -> None:
    copies, sifter = np.zeros(1, RECEPTION), Sifter()
    sifter.sift([copies], sifter.wanted([copies], 0.0), b"")
    dealt(np.zeros(1, RECEIPT), np.zeros(1), 1)


def _receivers_in(parts: list[Array]) -> int:
    return max(map(_highest_receiver, parts), default=0) + 1


@kernel
def _highest_receiver(copies: Array) -> int:
    most = 0
    for copy in copies:
        most = max(most, copy.receiver)
    return most


@kernel
def _note_heard(copies: Array, stretches: Array) -> None:
    for copy in copies:
        if copy.flags & CLOCKED:
            stretch, second = stretches[copy.receiver], int(copy.server_time - copy.lag_s)
            stretch.first = min(stretch.first, second) if stretch.last else second
            stretch.last = max(stretch.last, second)


@kernel
def _keep(copies: Array, matches: Matches, left: Array, latest: Array) -> None:
    count = 0
    for row, copy in enumerate(copies):
        is_recorded = matches.ranks[row] > 0
        if is_recorded:
            last = latest[copy.receiver]
            last.receiver, last.server_time = copy.receiver, max(last.server_time, copy.server_time)
        if matches.ahead[row] > 0 or not is_recorded:
            left[count] = copies[row]
            left[count].flags = copy.flags | EXCESS if is_recorded else copy.flags
            count += 1
