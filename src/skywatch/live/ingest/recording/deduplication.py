"""Drops a receiver's second copies, once a receipt shows that the first are recorded.

Without a receipt a copy is always recorded, so a fault can only leave both. The node that ranks
lower for a receiver gives receipts a moment to come, for as long as they keep coming in time.
A copy that was read before the recorded one is recorded too, since it has the first time.
A node that is well leaves no live copy to one that is not, whose log the shards may put off.
It uses no socket and no clock.
"""

from typing import Final

import numpy as np
from prometheus_client import Counter

from skywatch.base.jit import Array, inner, kernel
from skywatch.base.records import join
from skywatch.core.intake.records import BACKLOG, RECEPTION, Batch
from skywatch.live.ingest.recording.receipts import (
    KEPT_MINUTES,
    SECOND,
    UNWELL,
    Matches,
    Receipts,
    by_connection,
    end_of_connection,
)

LONGEST_WAIT_S: Final = 0.8
"""From when a copy was heard to the end of its entry. It waits in memory, and a crash may cost a
feeder only its last second."""
WATCHED_TICKS: Final = 50
"""With no receipt for this long, a receiver's copies pass straight through."""

_UNREAD_S = 0.2  # that a copy may have been in its socket

DROPPED = Counter("skywatch_second_copies_dropped", "Receptions that another node had recorded")

_RECEIVER = np.dtype(
    [
        ("watched_until", "i8"),  # in ticks, which stand still in a freeze
        ("dropped", "f8"),  # the latest server time of any copy that was
        ("twinned", "f8"),  # and of any that waited, and was kept only for being the sooner
        ("awaited", "?"),  # its receipts come in time, from a node of higher rank
    ],
    align=True,
)
_UNKNOWN = np.array([(0, -np.inf, -np.inf, False)], _RECEIVER)


class Deduplicator:
    def __init__(self) -> None:
        self.is_well = False  # shards take this node's entries promptly
        self.waited_s = 0.0  # the longest, of the copies that the last `sift` passed on
        self._receipts = Receipts()
        self._receivers: Array = np.zeros(0, _RECEIVER)
        self._recent: Array = np.zeros(0, RECEPTION)  # watched copies that have had no receipt
        self._waiting: Array = np.zeros(0, bool)  # which of those it has not passed on
        self._through, self._ticks = 0.0, 0

    @property
    def has_receipts(self) -> bool:
        return bool(self._receipts)

    def hear(self, receipts: Array) -> None:
        self._receipts.add(receipts)
        self._make_room(receipts)
        self._receivers["watched_until"][receipts["receiver"]] = self._ticks + WATCHED_TICKS

    def sift(self, batch: Batch, through: float, every_s: float, hurried: Array | None) -> Batch:
        """Take a tick's batch, and return what is now to be recorded. Entries end `every_s`.

        Nothing waits of the `hurried` receivers, or with None of any.
        """
        if through // (60 * KEPT_MINUTES) > self._through // (60 * KEPT_MINUTES) and self._ticks:
            self._receipts.age()
        if through <= self._through:  # its clock has stepped back, so no wait would end
            hurried = None
        self._through, self._ticks, self.waited_s = through, self._ticks + 1, 0.0
        if not (len(self._recent) or np.any(self._receivers["watched_until"] > self._ticks)):
            return batch
        self._make_room(batch.receptions, batch.uptimes)
        watched = self._receivers["watched_until"] > self._ticks
        patient = watched & (hurried is not None)
        if hurried is not None:
            patient[hurried[hurried < len(patient)]] = False
        copies = batch.receptions
        if 2 * np.count_nonzero(copies["flags"] & BACKLOG) > len(copies):  # too many to sort
            copies = copies.compress(self._are_needed(copies))
        chosen = watched[copies["receiver"]]
        overdue = ((through + 0.01) // every_s + 1) * every_s - LONGEST_WAIT_S
        passed = self._pass_on(copies.compress(chosen), patient, overdue)
        self.waited_s = through - float(passed["server_time"].min(initial=through))
        withheld = self._receivers["awaited"] & patient
        withheld[self._recent["receiver"][self._waiting]] = True
        return batch._replace(
            receptions=join([passed, copies.compress(~chosen)]),
            uptimes=batch.uptimes.compress(~withheld[batch.uptimes["receiver"]]),
        )

    def sift_backlog(self, parts: list[Array]) -> list[Array]:
        """What is left of receptions that `sift` has passed, in the order that it did."""
        receptions = join(parts)
        order, needed = by_connection(receptions), np.empty(len(receptions), bool)
        needed[order] = self._are_needed(receptions.take(order))
        masks = np.split(needed, np.cumsum([len(part) for part in parts[:-1]], dtype=np.int64))
        return [part.compress(mask) for part, mask in zip(parts, masks, strict=True)]

    def dropped_until(self, uptimes: Array) -> Array:
        """For each one's receiver. A shard may not yet have read the log that has those copies."""
        self._make_room(uptimes)
        return np.asarray(self._receivers["dropped"][uptimes["receiver"]])

    def without_twins(self, recorded: Array) -> Array:
        """Leaves out those that another node has recorded too, since it could use no receipt."""
        self._make_room(recorded)
        twinned = self._receivers["twinned"][recorded["receiver"]]
        return recorded.compress(recorded["server_time"] != twinned)

    def _are_needed(self, copies: Array) -> Array:
        ranks, _, sooner = self._receipts.match(copies)
        dropped = (ranks > 0) & ~sooner
        self._make_room(copies)
        DROPPED.inc(_note_dropped(copies, dropped, self._receivers))
        return ~dropped

    def _pass_on(self, new: Array, patient: Array, overdue: float) -> Array:
        copies = join([self._recent, new])
        order = by_connection(copies)
        copies, waited = (
            copies.take(order),
            np.append(self._waiting, np.ones(len(new), bool))[order],
        )
        matches, waits = self._receipts.match(copies), waited.copy()
        better_here = ((ranks := matches.ranks) == UNWELL) & self.is_well
        patient[copies["receiver"][better_here]] = False
        needed = (ranks == 0) | better_here | matches.sooner
        DROPPED.inc(_note_dropped(copies, waited & ~needed, self._receivers))
        rank = SECOND if self.is_well else UNWELL
        _choose(copies, matches, self._receivers, patient, rank, overdue, waits)
        kept = (ranks == 0) & (waits | (copies["server_time"] - copies["lag_s"] > overdue))
        self._recent, self._waiting = copies.compress(kept), waits[kept]
        return copies.compress(waited & needed & ~waits)

    def _make_room(self, *arrays: Array) -> None:
        size = max(int(each["receiver"].max(initial=-1)) for each in arrays) + 1
        if (more := size - len(self._receivers)) > 0:
            self._receivers = join([self._receivers, _UNKNOWN.repeat(more)])


@kernel
def _note_dropped(copies: Array, dropped: Array, receivers: Array) -> int:
    count = 0
    for row, copy in enumerate(copies):
        if dropped[row]:
            receiver, count = receivers[copy.receiver], count + 1
            receiver.dropped = max(receiver.dropped, copy.server_time)
    return count


@kernel
def _choose(
    copies: Array,
    matches: Matches,
    receivers: Array,
    patient: Array,
    rank: int,
    overdue: float,
    waits: Array,
) -> None:
    """Clear `waits` for the copies that are to wait no longer. Each connection keeps its order."""
    start = 0
    while start < len(copies):
        end, number = end_of_connection(copies, start), copies[start].receiver
        receiver = receivers[number]
        for row in range(start, end):
            in_time = copies[row].server_time - copies[row].lag_s > overdue
            if matches.ranks[row]:
                receiver.awaited = in_time and matches.ranks[row] > rank
                if matches.sooner[row] and waits[row]:
                    receiver.twinned = copies[row].server_time
                    waits[start : row + 1] = False
            elif waits[row] and not (in_time or _is_promised(copies, matches, row, overdue)):
                receiver.awaited = False
                break
        if not patient[number]:
            waits[start:end] = False
        elif not receiver.awaited:
            for row in range(start, end):
                waits[row] &= _is_promised(copies, matches, row, overdue)
        start = end


@inner
def _is_promised(copies: Array, matches: Matches, row: int, overdue: float) -> bool:
    """A late connection's copy may wait for the rest of its run, since its twin is probably in."""
    return bool(matches.begun[row] and copies[row].server_time - _UNREAD_S > overdue)
