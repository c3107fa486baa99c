"""Records a receiver's second connection only where its first fails it.

A receiver is a *spare* here while another node's receipts for it keep coming in time. Its copies
then sit out one entry, and only those that have had no receipt by the next are recorded. Nothing
is dropped without a receipt, so a fault can only leave both copies. See journal/spares.md.

It uses no socket, no disk and no clock.
"""

import math
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np
from prometheus_client import Counter

from skywatch.base.jit import Array, kernel
from skywatch.base.records import join
from skywatch.core.intake.records import RECEPTION, Batch, empty_batch
from skywatch.live.ingest.recording.receipts import (
    FASTER,
    FIRST,
    JUST_FASTER,
    RECEIPT,
    SECOND,
    UNWELL,
    Matches,
    Receipts,
)

WAIT_S, LONG_WAIT_S = 0.4, 0.8
"""For a receipt, after the entry that a copy would have been in. The longer applies while receipts
are taking over the shorter, as they do between distant data centres."""
IN_MEMORY_S: Final = 0.8
"""From when a copy may have arrived. It then goes to the disk, since a crash may cost a second."""
FORGIVEN_S: Final = 0.5
"""A copy that just missed the other node's read has its receipt an entry later. So a receiver stays
a spare until it has had none in time for this long."""
WATCHED_TICKS: Final = 50
"""With no receipt for this long, a receiver's copies are not looked at."""
SPELL_S: Final = 10.0
"""A receipt waits for its copies for one or two of these. `sifting.py` asks for older ones."""
EDGE_TO_LEAD: Final = 3.0
"""A spare's first-read copies are recorded by both nodes. So it takes the lead once so many of its
recent reads had some, less twice as many as had later ones."""

_HALF_TICK_S = 0.1
_EDGE_KEPT = 0.75  # from one spell to the next

DROPPED = Counter("skywatch_second_copies_dropped", "Receptions that another node had recorded")

_RECEIVER = np.dtype(
    [
        ("watched_until", "i8"),  # in ticks, which stand still in a freeze
        # The rest are server times, each of its latest copy that:
        ("proved", "f8"),  # had a receipt in time, from a node that is worth waiting for
        ("missed", "f8"),  # waited in vain
        ("dropped", "f8"),
        ("promised", "i8"),  # the last tick at which it had only the start of a receipt's run
        ("follows", "?"),  # so that one of two nodes waits, even if neither is well
        ("claim", "u1"),  # its rank here, if that is for having the faster path
        ("edge", "f4"),  # see `EDGE_TO_LEAD`
        ("weighed", "f8"),  # the last read that counted in that
    ],
    align=True,
)
_UNKNOWN = np.array([(0, np.nan, -np.inf, -np.inf, 0, False, 0, 0.0, 0.0)], _RECEIVER)


class Tick(NamedTuple):
    through: float
    every_s: float  # entries end at whole multiples of this
    unread_from: float  # the last earlier tick at which every socket was read


@dataclass(slots=True)
class Lot:
    """Copies that have had no receipt. It shrinks until it is due, even if it is on the disk."""

    copies: Array
    due: float  # the end of the entry that is to take them
    hold_at: float = math.inf  # the tick at which they must go to the disk


class Spares:
    def __init__(self) -> None:
        self.is_well = False  # shards take this node's entries promptly
        self._receipts = Receipts()
        self._receivers: Array = np.zeros(0, _RECEIVER)
        self._passed: list[Lot] = []  # kept for a moment, since a run may have begun in one
        self._deferred: list[Lot] = []  # handed over for the disk, and not yet due
        self._waiting: list[Lot] = []  # a connection's copies are in the order of these three lists
        self._slow_until = 0  # in ticks
        self.through, self._ticks = 0.0, 0

    @property
    def missed(self) -> Array:
        """By receiver, while the other node keeps up with it, and so has no use for receipts."""
        missed = self._receivers["missed"]
        return np.where(missed <= self._receivers["proved"], missed, -math.inf)

    @property
    def spared(self) -> Array:
        """The receivers whose latest copies were left to another node."""
        return np.flatnonzero(self._receivers["dropped"] > self.through - WAIT_S - LONG_WAIT_S)

    def ranks(self, receipts: Array, leads: Array) -> Array:
        """For this node's own. `leads` is whether it is first for each, all else equal."""
        self._make_room(receipts)
        claims = self._receivers["claim"][receipts["receiver"]]
        return np.where(self.is_well, np.maximum(claims, np.where(leads, FIRST, SECOND)), UNWELL)

    def hear(self, receipts: Array, follows: Array | bool = False) -> None:
        """`follows` is whether their maker is first for each one's receiver, all else equal."""
        self._receipts.add(receipts)
        is_awaited = (receipts["rank"] > UNWELL) | (follows & (not self.is_well))
        awaited = receipts["time"][is_awaited].max(initial=-math.inf)
        if WAIT_S < self.through + _HALF_TICK_S - awaited < LONG_WAIT_S:
            self._slow_until = self._ticks + WATCHED_TICKS
        self._make_room(receipts)
        self._receivers["watched_until"][receipts["receiver"]] = self._ticks + WATCHED_TICKS
        self._receivers["follows"][receipts["receiver"]] = follows

    def sift(self, batch: Batch, tick: Tick, hurried: Array | None) -> tuple[Batch, list[Lot]]:
        """Returns what is to be recorded of a tick's batch, and the lots that go before it.

        Nothing waits of the `hurried` receivers, or with None of any.
        """
        through = tick.through
        if through // SPELL_S != self.through // SPELL_S:
            self._begin_spell()
        if through <= self.through:  # its clock has stepped back, so no wait would end
            hurried, self._passed, self._deferred = None, [], []
        self.through, self._ticks = through, self._ticks + 1
        self._passed = [lot for lot in self._passed if through < lot.due + WAIT_S + _HALF_TICK_S]
        is_watching = np.any(self._receivers["watched_until"] > self._ticks)
        if not (self._waiting or self._deferred or is_watching):
            return batch, []
        self._make_room(batch.receptions, batch.uptimes)
        watched = self._receivers["watched_until"] > self._ticks
        copies, others = _parted(batch.receptions, watched)
        self._match(new := _lot_of(copies, tick, is_slow=self._ticks < self._slow_until))
        waits = self._who_waits(watched & (not self._is_due(new)), hurried)
        overdue = self._release(waits)
        new.copies, prompt = _parted(new.copies, waits)
        self._waiting += [new] * bool(len(new.copies))
        overdue += self._defer()
        self._passed += [Lot(prompt, new.due)] * bool(len(prompt))
        uptimes = batch.uptimes.compress(~waits[batch.uptimes["receiver"]])
        return batch._replace(receptions=join([prompt, others]), uptimes=uptimes), overdue

    def note_dropped(self, latest: Array) -> None:
        """From a backlog. `latest` has a `receiver` and a `server_time`."""
        self._make_room(latest)
        np.maximum.at(self._receivers["dropped"], latest["receiver"], latest["server_time"])

    def dropped_until(self, uptimes: Array) -> Array:
        """For each one's receiver. A shard may not yet have read the log that has those copies."""
        self._make_room(uptimes)
        return np.asarray(self._receivers["dropped"][uptimes["receiver"]])

    def _begin_spell(self) -> None:
        self._receipts.age()
        self._receivers["edge"] *= _EDGE_KEPT
        self._receivers["claim"] = np.minimum(self._receivers["claim"], FASTER)

    def _match(self, new: Lot) -> None:
        """A copy that was read before the recorded one stays, since it has the first time.

        And a node that is well leaves no live copy to a log that the shards may put off.
        """
        lots = [*self._passed, *self._deferred, *self._waiting, new]
        rank = SECOND if self.is_well else UNWELL
        found = self._receipts.match([lot.copies for lot in lots])
        for place, (lot, matches) in enumerate(zip(lots, found, strict=True)):
            if self.is_well:
                _weigh_paths(lot.copies, matches, self._receivers)
            if self.through < lot.due + _HALF_TICK_S:
                _note_matches(lot.copies, matches, rank, self._ticks, self._receivers)
            if (dropped := (matches.ranks >= rank) & ~matches.sooner).any():
                if place >= len(self._passed):
                    DROPPED.inc(_note_dropped(lot.copies, dropped, self._receivers))
                lot.copies = lot.copies.compress(~dropped)

    def _who_waits(self, may: Array, hurried: Array | None) -> Array:
        """By receiver. A late connection waits for the rest of a run, whatever the other's rank."""
        for lot in filter(self._is_due, [*self._deferred, *self._waiting]):
            self._note_missed(lot.copies)
        known = self._receivers
        is_spare = known["missed"] < known["proved"] + FORGIVEN_S
        waits = may & (is_spare | (known["promised"] == self._ticks))
        waits[slice(None) if hurried is None else hurried[hurried < len(waits)]] = False
        return np.asarray(waits)

    def _release(self, waits: Array) -> list[Lot]:
        """All that is due, and all of the receivers that wait no more, or it would be overtaken."""
        self._passed += filter(self._is_due, self._deferred)
        self._deferred = [lot for lot in self._deferred if not self._is_due(lot)]
        parts = []
        for lot in self._waiting:
            lot.copies, copies = _parted(lot.copies, waits & (not self._is_due(lot)))
            parts += [Lot(copies, lot.due, lot.hold_at)] * bool(len(copies))
        self._waiting = [lot for lot in self._waiting if len(lot.copies)]
        if not parts:
            return []
        self._passed += parts
        self._note_missed(copies := join([lot.copies for lot in parts]))
        return [Lot(copies, self.through, parts[0].hold_at)]

    def _defer(self) -> list[Lot]:
        """What is not yet due, and may stay in memory no longer."""
        parts = [lot for lot in self._waiting if lot.hold_at < self.through + _HALF_TICK_S]
        if not parts:
            return []
        del self._waiting[: len(parts)]
        whole = Lot(join([lot.copies for lot in parts]), parts[0].due, parts[0].hold_at)
        self._deferred.append(whole)
        return [whole]

    def _is_due(self, lot: Lot) -> bool:
        return lot.due < self.through + _HALF_TICK_S

    def _note_missed(self, copies: Array) -> None:
        self._receivers["missed"][copies["receiver"]] = copies["server_time"]

    def _make_room(self, *arrays: Array) -> None:
        size = max(int(each["receiver"].max(initial=-1)) for each in arrays) + 1
        if (more := size - len(self._receivers)) > 0:
            self._receivers = join([self._receivers, _UNKNOWN.repeat(more)])


def warm() -> None:
    copies, receipts, spares = np.zeros(2, RECEPTION), np.zeros(1, RECEIPT), Spares()
    copies["receiver"] = 0, 1
    spares.hear(receipts)
    spares.is_well = True
    spares.sift(empty_batch()._replace(receptions=copies), Tick(1.0, 0.2, 0.8), None)
    _note_dropped(copies, np.zeros(2, bool), _UNKNOWN.repeat(2))


def _lot_of(copies: Array, tick: Tick, *, is_slow: bool) -> Lot:
    def last_end_by(time: float) -> float:
        return (time + _HALF_TICK_S) // tick.every_s * tick.every_s

    hold_at = tick.unread_from + IN_MEMORY_S
    own_end = last_end_by(tick.through - 2 * _HALF_TICK_S) + tick.every_s
    # On the disk it may sit out only the entry of that tick, or newer copies could overtake it.
    due = min(own_end + (LONG_WAIT_S if is_slow else WAIT_S), hold_at + is_slow * tick.every_s)
    return Lot(copies, last_end_by(due), hold_at)


def _parted(copies: Array, chosen: Array) -> tuple[Array, Array]:
    """Those of the chosen receivers, and the rest."""
    count = _count_chosen(copies, chosen)
    if count in (0, len(copies)):
        return (copies, copies[:0]) if count else (copies[:0], copies)
    ours, rest = np.empty(count, RECEPTION), np.empty(len(copies) - count, RECEPTION)
    _part(copies, chosen, ours, rest)
    return ours, rest


@kernel
def _count_chosen(copies: Array, chosen: Array) -> int:
    count = 0
    for copy in copies:
        count += chosen[copy.receiver]
    return count


@kernel
def _part(copies: Array, chosen: Array, ours: Array, rest: Array) -> None:
    count = 0
    for row, copy in enumerate(copies):
        if chosen[copy.receiver]:
            ours[count], count = copies[row], count + 1
        else:
            rest[row - count] = copies[row]


@kernel
def _weigh_paths(copies: Array, matches: Matches, receivers: Array) -> None:
    for row, theirs in enumerate(matches.ranks):
        if theirs < SECOND:
            continue
        receiver, read = receivers[copies[row].receiver], copies[row].server_time
        if theirs >= receiver.claim:  # if both have the same, both give it up
            receiver.claim = 0
        if matches.ahead[row] and read != receiver.weighed:
            edge = receiver.edge + (1 if matches.ahead[row] > 0 else -2)
            receiver.edge, receiver.weighed = max(edge, -EDGE_TO_LEAD), read
            if edge >= EDGE_TO_LEAD and theirs < JUST_FASTER:
                receiver.claim, receiver.edge = JUST_FASTER, 0.0


@kernel
def _note_matches(copies: Array, matches: Matches, rank: int, tick: int, receivers: Array) -> None:
    for row, copy in enumerate(copies):
        receiver, theirs = receivers[copy.receiver], matches.ranks[row]
        if matches.begun[row] >= rank:
            receiver.promised = tick
        elif theirs > max(rank, receiver.claim * (rank > UNWELL)) or (
            theirs == rank == UNWELL and receiver.follows
        ):
            receiver.proved = copy.server_time
        elif theirs:
            receiver.proved = math.nan


@kernel
def _note_dropped(copies: Array, dropped: Array, receivers: Array) -> int:
    count = 0
    for row, copy in enumerate(copies):
        if dropped[row]:
            receiver, count = receivers[copy.receiver], count + 1
            receiver.dropped = max(receiver.dropped, copy.server_time)
    return count
