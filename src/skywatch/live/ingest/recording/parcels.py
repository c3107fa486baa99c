"""Decides what goes into each entry of the reception log, and what is held on the disk meanwhile.

What a tick has read waits as numbered *parcels*: one, or several if much of it is a backlog. An
entry takes every fresh parcel, and a limited amount of the others, oldest first. It names those
that are still waiting, so after a crash the log says which of the held ones it lacks.

If no other node has got ahead, nothing has been judged without the waiting parcels. Entries then
go through them in order for a while, and each message keeps its place.

Before an entry takes an old parcel, that is sifted of what other nodes have recorded meanwhile.

It uses no log, no disk and no clock: `recorder.py` does what it decides, and reports back.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from operator import attrgetter
from typing import Final, NamedTuple, Self

import numpy as np

from skywatch.base.jit import Array, kernel
from skywatch.core.intake.records import BACKLOG, EXCESS, Batch, empty_batch, joined
from skywatch.formats.receptions import Header, next_parcel, unrecorded_parcels
from skywatch.live.ingest.for_scorers.headroom import Headroom
from skywatch.live.ingest.recording.roster import Roster
from skywatch.live.ingest.recording.spares import Lot, Spares

FRESH_S: Final = 2.0
"""A parcel that has waited longer no longer goes first."""
IN_ORDER_S: Final = 600.0
"""After a longer outage, the spoofs under way matter more than the oldest."""
IN_ORDER_TICKS: Final = 75
"""Live traffic waits no longer. What is passed over gets late verdicts, and a second look."""
HURRIED_RECEPTIONS: Final = 30_000
"""A log that is held back gets entries until a tick has had this many, which scorers can follow."""
OLD_RECEPTIONS: Final = 7_000
"""For each shard, in one entry, at a `pace` of 1. They cost scorers more than live ones."""
MOST_OLD: Final = 500_000
"""In one entry, however little they cost scorers."""
SIFTED_RECEPTIONS: Final = 1_700_000
"""In one step (80 MB). Each waits for a turn of the event loop; a starved node has two a second."""
MOST_LEFT: Final = 2_000_000
"""Of what sifting has left, which stays in memory. It then waits for the shards."""
CARRIED_RECEPTIONS: Final = 200_000
"""The last of what a step has left go into the next too, since a run may have begun in them."""
HOLD_AFTER_S: Final = 0.3
KEPT_IN_MEMORY: Final = 1_000_000
"""Receptions (56 MB) that stay in memory although they are held, in case the disk fails them."""
PARTING_BYTES: Final = 8 << 20
"""A node with less room is full. This is for what its feeders send until they have left."""
EXPOSED_TICKS: Final = 5
"""A crash may cost a feeder only its last second. So if the disk refuses a parcel that the log has
not taken by then, the node is full."""
REFUSED_TICKS: Final = 150
"""For which a disk that has refused a parcel is not relied on."""
HUNG_TICKS: Final = 25
"""So it is if the log and the disk are both this far behind, though neither has refused."""
MOST_WAITING: Final = 80_000_000
"""Receptions (2 GB of disk). More may wait while they take less of it than is left for storage."""
HELD_BYTES: Final = 26
"""For each reception, with its spare."""

_PROMPT_TICKS = 2
_HALF_TICK_S = 0.1
_UNTOLD_S = 30.0  # before a waiting parcel. Few receivers are in none of those between.
_CARRIED_PARCELS, _CARRIED_TICKS = 64, 3  # the most that go into the next step, and wait for it
_EXCESS_SAVES = 0.95
_COUNT, _TIME = attrgetter("count"), attrgetter("time")
_PARCELS_PER_S = 1_000_000  # far more than any node numbers


@dataclass(slots=True)
class Parcel:
    time: float  # of its tick
    count: int
    cost: int  # to scorers, in old receptions. They skip the excess of a flood.
    receivers: Array  # those whose receptions it has; some may be there twice
    batch: Batch | None  # None while it is only on the disk
    heard: float  # the first of its receptions
    backlog: bool = False
    held: bool = False
    taken: bool = False  # for sifting
    sifted: bool = False
    ripe_at: float = math.inf  # the tick from which it need wait for no more sifting
    lot: Lot | None = None  # while its receptions may yet be dropped, and no entry takes it
    hold_at: float = math.inf  # a tick, if that may be sooner than its own time suggests
    tick: int = 0  # at which it was added; these stand still in a freeze

    @classmethod
    def of(cls, time: float, batch: Batch, *, backlog: bool) -> Self:
        receivers = np.empty(count := len(batch.receptions), np.int32)
        runs, excess, heard = _survey(batch.receptions, receivers)
        sizes = count + len(batch.unplaced), count - int(excess * _EXCESS_SAVES)
        return cls(time, *sizes, receivers[:runs].copy(), batch, heard, backlog)

    def keep_only(self, batch: Batch) -> None:
        """Its file stays whole."""
        left = self.of(self.time, batch, backlog=self.backlog)
        self.count, self.cost, self.receivers = left.count, left.cost, left.receivers
        self.batch = batch

    def is_fresh(self, through: float) -> bool:
        return not self.backlog and self.time > through - FRESH_S

    def is_old(self, through: float) -> bool:
        return self.is_due(through) and not self.is_fresh(through)

    def is_due(self, through: float) -> bool:
        return self.backlog or (self.time <= through and not self.lot)


class LostError(Exception):
    """A parcel will never be recorded, since the disk did not give it back."""


class Plan(NamedTuple):
    """Of one entry. More ticks may come while its parcels are fetched from the disk."""

    through: float
    chosen: dict[int, Parcel]
    waiting: dict[int, Parcel]  # as it was made, with those that are chosen
    next_number: int


class Parcels:
    def __init__(self, every_s: float) -> None:
        """With `every_s`, the ticks of each such period share an entry."""
        self.through = 0.0  # the last tick
        self.is_entry_due = False
        self.ticks_behind = 0  # since the oldest entry that is not yet committed was due
        self.in_order = False  # whether to hold the log's time back, rather than put live first
        self.is_held_back, self._ticks_held_back = False, 0
        self.stands_in = False  # for a lost machine, whose disk has the parcels that this one lacks
        self.shards = 1
        self.spares, self.roster = Spares(), Roster()
        self.pace = 1.0  # of a backlog, as far as the shards have time for it
        self.may_get_receipts = False  # so old parcels wait to be sifted
        self.holds_all = False  # without giving the log a moment to take it
        self.disk_refuses = False
        self.disk_room = PARTING_BYTES  # as last seen while any parcel was held
        self.every_s = every_s
        self._carried: list[int] = []  # the parcels that the next step of sifting takes again
        self._room = 0  # for old receptions; below 0 if the last parcel taken was too large for it
        self._last = Header(0.0, 0.0, 0, 0)
        self._more_to_come = False
        self._is_stuck = False  # its clock is behind its log, so nothing seems to age
        self._ticks = self._next = 0
        self._refused = -REFUSED_TICKS  # the last tick at which the disk did
        self._unoffered: int | None = None  # while it has yet to see its log: its own first parcel
        self._on_disk: set[int] = set()
        self._waiting: dict[int, Parcel] = {}
        self._unheld: dict[int, Parcel] = {}  # those of them that are only in memory
        self._lost: dict[int, Parcel] = {}
        self._deferred: list[Parcel] = []  # those that have a `lot`

    def begin(self, last: Header | None, on_disk: list[int], now: float) -> list[int]:
        """Carry on from the log's last entry. Returns the parcels to `inherit` from the disk.

        With no entry to go by, any of them may be unrecorded. Nor does it know how far the log's
        numbers have got, so it leaps to one that no earlier run can have reached by `now`.
        """
        self._on_disk, self._next = {*on_disk}, max(on_disk, default=-1) + 1
        if last is None:
            self._next = self._unoffered = max(self._next, int(now * _PARCELS_PER_S))
            return on_disk
        self._follow(last)
        return sorted({*unrecorded_parcels(last), *(n for n in on_disk if n >= next_parcel(last))})

    def inherit(self, number: int, batch: Batch | None) -> None:
        """Take what an earlier run held, or None if the disk has lost it."""
        if batch:
            time = float(batch.receptions["server_time"].max(initial=0.0))
            parcel = Parcel.of(time, batch, backlog=True)
            self._waiting[number] = replace(parcel, batch=None, held=True)
        else:
            self._lost[number] = Parcel.of(0.0, empty_batch(), backlog=True)

    def inherit_unread(self, number: int) -> None:
        """It is tried again in its turn, and counts as one reception until then."""
        unread = Parcel.of(0.0, empty_batch(), backlog=True)
        self._waiting[number] = replace(unread, count=1, heard=0.0, batch=None, held=True)

    def resume(self, last: Header) -> None:
        """Carry on after another writer. The log also shows what became of an entry in flight."""
        first_unknown, named = next_parcel(last), {*unrecorded_parcels(last)}

        def unrecorded(parcels: dict[int, Parcel]) -> dict[int, Parcel]:
            return {n: it for n, it in parcels.items() if n >= first_unknown or n in named}

        if self._unoffered is None:
            for parcel in self._waiting.values():
                parcel.backlog = True  # the log's time has gone on without it
        else:
            first_unknown, self._unoffered = min(first_unknown, self._unoffered), None
            self._lost = unrecorded(self._lost)
            for number in named - self._waiting.keys():
                self.inherit(number, None)
        self._waiting, self.is_held_back = unrecorded(self._waiting), False
        self._unheld = unrecorded(self._unheld)
        self._follow(last)

    def _follow(self, last: Header) -> None:
        self._last, self.through = last, max(self.through, last.through)
        self._next = max(self._next, next_parcel(last))

    def set_pace(self, headroom: Headroom, through: float) -> None:
        """Before that tick is added. A starved node has few ticks, so each stands for longer.

        Nor has it heard the shards since its last, which is no sign that they are behind.
        """
        since_s = min(max(through - self.through, self.every_s), FRESH_S)
        self.pace = headroom.pace(self.shards, through - since_s) * since_s / self.every_s

    def add(
        self, batch: Batch, through: float, more_to_come: bool, lots: Sequence[Lot] = ()
    ) -> range:
        """Take a tick's batch, after these `lots` of spares. Returns its parcels' numbers.

        With `more_to_come`, older receptions may not have been read yet.
        """
        first = self._next
        before = self.through
        self._is_stuck = through <= before
        self.through, self._more_to_come = max(through, self.through), more_to_come
        for lot in lots:
            self._add(empty_batch()._replace(receptions=lot.copies), lot=lot)
        for part, backlog in _parcels_of(batch, OLD_RECEPTIONS * self.shards):
            self._add(part, backlog=backlog)
        self._follow_lots()
        if self.disk_refuses:
            self._refused = self._ticks
        self._ticks += 1
        if self._is_stuck or not self.every_s or self._period_of(through) > self._period_of(before):
            self.is_entry_due = True
        if self.ticks_behind or self.is_entry_due:
            self.ticks_behind += 1
        return range(first, self._next)

    def _add(self, batch: Batch, *, backlog: bool = False, lot: Lot | None = None) -> None:
        parcel = self._waiting[self._next] = Parcel.of(self.through, batch, backlog=backlog)
        self._unheld[self._next] = parcel
        parcel.tick, self._next = self._ticks, self._next + 1
        if lot:
            parcel.lot, parcel.hold_at = lot, lot.hold_at
            self._deferred.append(parcel)

    def _follow_lots(self) -> None:
        for parcel in self._deferred:
            if (lot := parcel.lot) and parcel.batch:
                parcel.keep_only(parcel.batch._replace(receptions=lot.copies))
            if not lot or self._is_stuck or lot.due < self.through + _HALF_TICK_S:
                parcel.lot = None
        self._deferred = [parcel for parcel in self._deferred if parcel.lot]

    def with_receiver(self, parcels: range, receiver: int) -> Sequence[int]:
        """Those of a tick that has just been added which may have that receiver's receptions."""
        if len(parcels) == 1:
            return parcels
        return [number for number in parcels if receiver in self._waiting[number].receivers]

    def is_waiting(self, number: int) -> bool:
        return number in self._waiting

    def is_recorded(self, parcels: Sequence[int]) -> bool:
        """Raises LostError if they never will all be."""
        if not self._lost.keys().isdisjoint(parcels):
            raise LostError
        return self._waiting.keys().isdisjoint(parcels)

    @property
    def oldest(self) -> float:
        """When the first of all that waits was read, as far as is known."""
        return float(min(filter(None, map(_TIME, self._waiting.values())), default=math.inf))

    @property
    def holds_from(self) -> float:
        """When the first of the backlog was heard."""
        return min((each.heard for _, each in self._old()), default=math.inf)

    @property
    def has_seen_log(self) -> bool:
        return self._unoffered is None

    @property
    def waiting(self) -> int:
        """How many receptions are unrecorded."""
        return sum(map(_COUNT, list(self._waiting.values())))

    @property
    def unrecorded(self) -> set[int]:
        return {*self._waiting}

    @property
    def lost(self) -> int:
        """How many parcels the disk has not given back."""
        return 0 if self.stands_in or not self.has_seen_log else len(self._lost)

    @property
    def is_safe(self) -> bool:
        """Whether all that waits would outlast this process."""
        return not self._unheld

    @property
    def is_empty(self) -> bool:
        return not self._waiting

    @property
    def backlog(self) -> int:
        """How many receptions wait behind the live ones. They are on this node's disk alone."""
        parcels = self._waiting.values()
        return sum(parcel.count for parcel in parcels if not parcel.is_fresh(self.through))

    @property
    def has_backlog(self) -> bool:
        """As the log last told the shards."""
        return self._last.backlog

    @property
    def is_full(self) -> bool:
        """Whether more receptions might be kept neither by the log nor by the disk."""
        waited, exposed = (
            self._ticks - next((each.tick for each in parcels.values()), self._ticks)
            for parcels in (self._waiting, self._unheld)
        )
        most = max(MOST_WAITING, self.disk_room // HELD_BYTES)
        return (
            (self.disk_refuses and exposed > EXPOSED_TICKS)
            or min(exposed, self.ticks_behind) > HUNG_TICKS
            or (self.disk_room < PARTING_BYTES and waited > EXPOSED_TICKS)
            or self.waiting > most
        )

    @property
    def has_news(self) -> bool:
        """Whether the log needs an entry. Otherwise a watermark will do."""
        return bool(self._waiting) or self._more_to_come or self._last.backlog

    @property
    def disk_is_sound(self) -> bool:
        """Whether spares may wait, since it will take them if need be."""
        return self._ticks - self._refused >= REFUSED_TICKS and self.disk_room >= PARTING_BYTES

    @property
    def uses_disk(self) -> bool:
        return bool(self._on_disk)

    def to_hold(self) -> list[tuple[int, Parcel]]:
        """Returns those that have been only in memory for too long."""
        is_prompt = self.ticks_behind <= _PROMPT_TICKS
        since = self.through - max(HOLD_AFTER_S, is_prompt * self.every_s - 0.01)
        since = math.inf if self.holds_all or (self._is_stuck and not is_prompt) else since
        now = self.through + _HALF_TICK_S
        return [
            (number, parcel)
            for number, parcel in self._unheld.items()
            if parcel.backlog or parcel.time < since or parcel.hold_at < now
        ]

    def note_held(self, number: int) -> None:
        self._on_disk.add(number)
        if parcel := self._unheld.pop(number, None):
            parcel.held = True

    def pop_released(self) -> list[int]:
        """Returns the parcels on the disk that the log has taken since the last call."""
        recorded = self._on_disk.difference(self._waiting)
        self._on_disk -= recorded
        return sorted(recorded)

    def free_memory(self) -> None:
        kept = 0
        for parcel in self._waiting.values():
            may_go = parcel.batch and parcel.held and not parcel.sifted
            if may_go and not parcel.is_fresh(self.through):
                kept += parcel.count
                if kept > KEPT_IN_MEMORY:
                    parcel.batch = None

    def plan_entry(self) -> Plan:
        """Returns what the next entry is to take. A slow log gets a quarter as many old ones."""
        through, chosen = self._next_through(), {}
        self.is_held_back = through < self.through
        earned = math.ceil(OLD_RECEPTIONS * self.shards * self.pace)
        self._room = min(self._room, 0) + earned // (4 if self.ticks_behind > _PROMPT_TICKS else 1)
        is_sifting = self._sifts and not all(each.sifted for _, each in self._old())
        for number, parcel in self._waiting.items():
            if (is_fresh := parcel.is_fresh(through)) or self._room > 0:
                is_ripe = not is_sifting or parcel.ripe_at <= self._ticks
                if parcel.is_due(through) and (is_fresh or is_ripe):
                    chosen[number] = parcel
                    cost = max(parcel.cost, parcel.count * earned // MOST_OLD)
                    self._room -= 0 if is_fresh else cost
        return Plan(through, chosen, dict(self._waiting), self._next)

    def make_entry(self, plan: Plan, fetched: dict[int, Batch | None]) -> tuple[Header, Batch]:
        """`fetched` has None for a parcel that is lost, and leaves out one that is to wait."""
        self._lost |= {n: plan.chosen[n] for n, batch in fetched.items() if batch is None}
        left = {n: parcel for n, parcel in plan.waiting.items() if n not in fetched}
        passed = [parcel for parcel in left.values() if parcel.is_due(plan.through)]
        parcels = [plan.next_number, *_ranges([*left, *(self._lost if self.stands_in else ())])]
        whole = joined(batch or empty_batch() for batch in fetched.values())
        batch = self._with_true_uptimes(whole, [*passed, *self._lost.values()])
        first_id, count = self._last.first_id + self._last.count, len(batch.receptions)
        backlog = bool(passed) or self._more_to_come
        old = {n: it.receivers for n, it in plan.waiting.items() if it.is_old(plan.through)}
        told = (None, b"") if self.stands_in else self.roster.tell(old)
        span = self._last.through, plan.through, first_id, count
        return Header(*span, parcels, backlog, *told), batch

    def note_committed(self, header: Header, numbers: list[int]) -> None:
        self._last = header
        for number in numbers:
            del self._waiting[number]
            self._unheld.pop(number, None)

    def may_hurry(self, count: int) -> bool:
        """Whether another entry is to follow at once, after so many receptions in this turn."""
        return self.is_held_back and count < HURRIED_RECEPTIONS and not self.is_entry_due

    def begin_turn(self) -> int:
        """The log is about to get the entry that is due. Returns how many ticks that makes up."""
        self.is_entry_due = False
        self.is_held_back &= self.has_news
        return self.ticks_behind

    def end_turn(self, ticks: int) -> None:
        self._ticks_held_back = (self._ticks_held_back + 1) * self.is_held_back
        self.ticks_behind = self.ticks_behind - ticks if self.is_entry_due else 0

    def take_for_sifting(self) -> dict[int, Parcel]:
        """The next step. There is none while the log is stalled, and so perhaps out of reach."""
        chosen: dict[int, Parcel] = {}
        left = sum(each.count for each in self._waiting.values() if each.sifted)
        may_go_on = self._sifts and left < MOST_LEFT and self.ticks_behind < HUNG_TICKS
        room = SIFTED_RECEPTIONS * may_go_on
        for number, parcel in self._old():
            if room <= 0:
                break
            if not parcel.taken:
                chosen[number], parcel.taken = parcel, True
                room -= parcel.count
        return chosen

    def carried(self) -> dict[int, Batch]:
        waiting = self._waiting
        return {n: batch for n in self._carried if n in waiting and (batch := waiting[n].batch)}

    def note_sifted(self, step: dict[int, Parcel], left: dict[int, Batch]) -> None:
        """One that the disk did not give is tried again for its entry."""
        for parcel in step.values():
            parcel.sifted, parcel.ripe_at = True, self._ticks
        self._carried, room = [], CARRIED_RECEPTIONS
        for number in sorted(left.keys() & self._waiting.keys(), reverse=True):
            self._waiting[number].keep_only(left[number])
            if room > 0 and len(self._carried) < _CARRIED_PARCELS:
                self._carried.append(number)
                room -= self._waiting[number].count
                self._waiting[number].ripe_at += _CARRIED_TICKS * (number in step)

    @property
    def _sifts(self) -> bool:
        return self.may_get_receipts and not self.is_held_back

    def _old(self) -> Iterator[tuple[int, Parcel]]:
        return (each for each in self._waiting.items() if each[1].is_old(self.through))

    def _period_of(self, through: float) -> float:
        return (through + 0.01) // self.every_s

    def _next_through(self) -> float:
        """In order, an entry goes no further than keeps all of its parcels fresh."""
        if not (self.in_order and self._ticks_held_back < IN_ORDER_TICKS):
            return self.through
        times = [each.time for each in self._waiting.values() if not each.backlog]
        ahead = [time for time in times if time > self._last.through]
        if not ahead or ahead[0] < self.through - IN_ORDER_S:
            return self.through
        return max(time for time in (*ahead, self.through) if time - FRESH_S < ahead[0])

    def _with_true_uptimes(self, batch: Batch, waiting: list[Parcel]) -> Batch:
        """An uptime says that a receiver's copies are all in this log. So it must not cover any
        that wait, or were dropped."""
        latest = max((each.time for each in waiting), default=0.0)
        uptimes = batch.uptimes.compress(batch.uptimes["through"] > latest - _UNTOLD_S)
        newest = np.zeros(int(uptimes["receiver"].max(initial=0)) + 1)
        newest[uptimes["receiver"]] = self.spares.dropped_until(uptimes)
        earliest = uptimes["since"].min(initial=math.inf)
        for parcel in (each for each in waiting if each.time > earliest):
            rows = parcel.receivers[parcel.receivers < len(newest)]
            newest[rows] = np.maximum(newest[rows], parcel.time)
        uptimes["since"] = np.maximum(uptimes["since"], newest[uptimes["receiver"]])
        return batch._replace(uptimes=uptimes.compress(uptimes["since"] < uptimes["through"]))


def _parcels_of(batch: Batch, size: int) -> list[tuple[Batch, bool]]:
    """The batch in parts of up to `size`, and whether each is old or a flood. A small one stays."""
    if _count_flagged(batch.receptions, BACKLOG | EXCESS) < OLD_RECEPTIONS:
        return [(batch, False)] if any(map(len, batch)) else []
    old = batch.receptions["flags"] & (BACKLOG | EXCESS) > 0
    backlog = batch.receptions.compress(old)
    parts = [backlog[start : start + size].copy() for start in range(0, len(backlog), size)]
    live = batch._replace(receptions=batch.receptions.compress(~old))
    return [*((empty_batch()._replace(receptions=part), True) for part in parts), (live, False)]


@kernel
def _count_flagged(receptions: Array, flags: int) -> int:
    count = 0
    for reception in receptions:
        count += reception.flags & flags != 0
    return count


@kernel
def _survey(receptions: Array, receivers: Array) -> tuple[int, int, float]:
    """Lists each run's receiver. Returns the number of runs, the excess, and the first hearing."""
    count, last, excess, heard = 0, -1, 0, math.inf
    for copy in receptions:
        receivers[count] = copy.receiver
        count, last = count + (copy.receiver != last), copy.receiver
        excess += copy.flags & EXCESS != 0
        heard = min(heard, copy.server_time - copy.lag_s)
    return count, excess, heard


def _ranges(numbers: list[int]) -> list[int]:
    """The start and end of each run of consecutive numbers."""
    return sorted({*numbers} ^ {number + 1 for number in numbers})
