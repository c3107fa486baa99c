"""When each counter read zero. This is the one owner of that, and the model keeps it.

Ties give the differences between zeros, and so join counters into groups. Arrivals give each
group's level: the earliest on which several members' bounds agree. A bound comes only from a real
arrival, never from another zero, so a false tie does no harm once it is broken. And no redial, move
or queue loses one. But slow feeds' arrivals say little, so a group of those alone gets no first
zeros. Nor does a splinter of a group get later ones than the whole had.

Only this lets a level rise faster than crystals drift: a whole group has stood just as far behind
for minutes. That is likelier a leap of the server's clock than a queue.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.base.records import join
from skywatch.core.engine.samples import FASTEST_S
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import RECEPTION
from skywatch.core.learning.radios import behind, ties
from skywatch.core.model.radios import is_set_aside

_DRIFT: Final = 300e-6
_PAIRED_S: Final = 60.0  # after a pair's last message
_SAME_S: Final = 0.05  # a tie that is this near to what is known only refines it
_NEAR_S: Final = 0.3  # bounds that agree
_FEWEST_BOUNDS, _ONE_MORE_IN = 3, 32  # so that a few forgers cannot make a large group late
_INHERITED_BACKERS: Final = 16
_STANDS_S: Final = 120.0
_KEPT_S, _STEP_S = 300, 64
_QUEUE_S, _QUEUE_HELD_S = 1.0, 10.0

_ZERO: Final = np.dtype(
    [
        ("zero", "f8"),  # 0 until it has been tied
        ("former", "f8"),  # its zero before it was last upset
        ("stood_since", "f8"),
        ("stood_s", "f8"),  # how far behind its group has been since then
        ("queued_until", "f8"),
        ("offset", "f8"),  # its zero, less its `root`'s
        ("pull_s", "f8"),  # the sum of what its ties would correct
        ("pulls", "i4"),
        ("root", "i4"),
        ("size", "i8"),
        ("belied", "i8"),  # of a root: how many members that stepped would keep their zeros
        ("backers", "i8"),  # the largest group that it has been in, on this run
        ("grounded", "?"),  # of a root: some member has a zero, or is not known to be slow
        ("tied", "?"),  # in this round
    ],
    align=True,
)


class Zeros:
    def __init__(self, radios: Array) -> None:
        self._ties, self._now = ties.Ties(len(radios)), 0.0
        self._counters, self._zeros = ties.new_counters(0), np.zeros(0, _ZERO)
        self._copies: list[Array] = []
        self.add(radios)

    def add(self, radios: Array) -> None:
        """More receivers. A zero that they already have stands for their bounds."""
        counters, zeros = ties.new_counters(len(radios)), np.zeros(len(radios), _ZERO)
        zeros["zero"] = radios["zero"] + FASTEST_S * (radios["zero"] != 0.0)
        counters["bound"] = counters["lowest"] = np.where(radios["zero"], zeros["zero"], np.inf)
        zeros["backers"] = min(np.count_nonzero(radios["zero"]), _INHERITED_BACKERS)
        counters["upset_at"] = radios["zero_since"]
        self._counters = np.append(self._counters, counters)
        self._zeros = np.append(self._zeros, zeros)
        if len(self._zeros) > 2 * self._ties.receivers:
            self._ties = ties.Ties(len(self._zeros))

    def note(self, copies: Array) -> None:
        """They wait for the other shards', since a counter must be read in order."""
        self._copies.append(copies)

    def end_round(self, radios: Array, now: float) -> Array:
        """Write the zeros to `radios`. Returns the PATH of each receiver that has shown one."""
        counters, zeros = self._counters, self._zeros
        elapsed_s, self._now = min(max(now - (self._now or now), 0.0), _STANDS_S), now
        self._ties.note(join(self._copies, RECEPTION), counters, radios)
        self._copies.clear()
        _join(self._ties.pairs, counters, zeros, radios, now)
        bounds, fresh = (counters[name] - zeros["offset"] for name in ("bound", "fresh"))
        levels = [np.empty(len(zeros)), np.empty(len(zeros))]
        for values, level in zip((bounds, fresh), levels, strict=True):
            _level(zeros, values, np.lexsort((values, zeros["root"])), level)
        _move(counters, zeros, levels[0], levels[1], now, elapsed_s)
        paths = np.zeros(len(zeros), PATH)
        count = _publish(counters, zeros, radios, now, paths)
        behind.end_round(self.lateness, radios, now)
        return paths[:count]

    @property
    def proven(self) -> Array:
        return np.asarray(self._counters["proven"])

    @property
    def lateness(self) -> Array:
        return np.asarray(self._counters["late"])


PATH: Final = np.dtype([("receiver", "i8"), ("connection", "i8"), ("floor", "f8")], align=True)


@kernel
def _join(pairs: Array, counters: Array, zeros: Array, radios: Array, now: float) -> None:
    """Group the counters. Where ties conflict, those that agree with what is known go first.

    A receiver that is set aside goes last, and links no others.
    """
    for row, zero in enumerate(zeros):
        zero.root, zero.size, zero.offset, zero.pull_s, zero.pulls = row, 1, 0.0, 0.0, 0
    for turn in range(3):
        for pair in pairs:
            lately = max(pair.seen_one, pair.seen_two) > now - _PAIRED_S
            if not lately or pair.broken or not ties.holds(pair, counters):
                continue
            one, two = zeros[pair.one], zeros[pair.two]
            error_s = pair.apart_s - (two.zero - one.zero)
            known = one.zero != 0.0 and abs(error_s) < _SAME_S
            aside = pair.one if is_set_aside(radios[pair.one]) else pair.two
            if is_set_aside(radios[aside]):
                if turn == 2 and zeros[aside].root == aside and zeros[aside].size == 1:
                    _unite(zeros, pair.one + pair.two - aside, aside, pair, pair.apart_s)
            elif known and turn == 0:
                _unite(zeros, pair.one, pair.two, pair, two.zero - one.zero)
                one.pull_s, one.pulls = one.pull_s - error_s, one.pulls + 1
                two.pull_s, two.pulls = two.pull_s + error_s, two.pulls + 1
            elif not known and turn == 1:
                _unite(zeros, pair.one, pair.two, pair, pair.apart_s)
    for row, zero in enumerate(zeros):
        zero.root, zero.offset = _find(zeros, row)
        zero.grounded, zero.belied = False, 0
    for row, zero in enumerate(zeros):
        slow = radios[row].queued != 0 or radios[row].behind_s > 0.0
        zeroed = ties.has_zero(radios[row], counters[row])
        zeros[zero.root].grounded |= zeroed or counters[row].carried or not slow
        if zero.backers and not zeroed:
            zero.backers, zero.former = 0, zero.zero
        zero.offset += 0.5 * zero.pull_s / max(zero.pulls, 1)


@inner
def _find(zeros: Array, row: int) -> tuple[int, float]:
    offset = 0.0
    while zeros[row].root != row:
        row, offset = int(np.int64(zeros[row].root)), offset + zeros[row].offset
    return row, offset


@inner
def _unite(zeros: Array, one: int, two: int, pair: Record, apart_s: float) -> None:
    left, left_s = _find(zeros, int(np.int64(one)))
    right, right_s = _find(zeros, int(np.int64(two)))
    shift_s = left_s + (apart_s if one == pair.one else -apart_s) - right_s
    if zeros[left].size < zeros[right].size:
        left, right, shift_s = right, left, -shift_s
    if left != right:
        zeros[right].root, zeros[right].offset = left, shift_s
        zeros[left].size += zeros[right].size


@kernel
def _level(zeros: Array, bounds: Array, order: Array, levels: Array) -> None:
    """By root, the least bound that enough others are just below, or else the middle one."""
    first = 0
    while first < len(order):
        root = zeros[order[first]].root
        group = order[first : first + zeros[root].size]
        enough = _enough(len(group))
        levels[root] = bounds[group[len(group) // 2]]
        for place in range(enough - 1, len(group) // 2):
            if bounds[group[place]] - bounds[group[place - enough + 1]] < _NEAR_S:
                levels[root] = bounds[group[place]]
                break
        first += len(group)


@inner
def _enough(members: int) -> int:
    return min(_FEWEST_BOUNDS + members // _ONE_MORE_IN, members // 2 + 1)


@inner
def _belies(counter: Record, zero: Record, level: float, now: float) -> bool:
    """One that stepped would keep its zero only if those that give the level had too, unseen."""
    stepped = now < counter.stepped_at + _PAIRED_S and counter.step_s > _NEAR_S
    return bool(stepped and abs(level + zero.offset - zero.former) <= 2.0 * _SAME_S)


@kernel
def _move(
    counters: Array, zeros: Array, levels: Array, fresh: Array, now: float, elapsed_s: float
) -> None:
    for row, zero in enumerate(zeros):
        if counters[row].carried:
            zeros[zero.root].belied += _belies(counters[row], zero, levels[zero.root], now)
        splinter = 2 * zeros[zero.root].size <= zero.backers
        if splinter and levels[zero.root] + zero.offset > zero.zero + _QUEUE_S:
            zeros[zero.root].grounded = False
    for row, zero in enumerate(zeros):
        counter, level = counters[row], levels[zero.root]
        group = zeros[zero.root]
        zero.tied = group.size > 1 and group.grounded and level < math.inf
        if _belies(counter, zero, level, now):
            zero.tied = False
        elif group.belied >= _enough(group.size):
            zero.tied = False
            ties.upset(counter, now)
        if zero.tied:
            zero.zero, zero.backers = level + zero.offset, max(zero.backers, group.size)
            behind_s = fresh[zero.root] - level
            if not abs(behind_s - zero.stood_s) < _NEAR_S:
                zero.stood_s, zero.stood_since = behind_s, now
            elif now > zero.stood_since + _STANDS_S and behind_s > _NEAR_S:
                counter.bound = counter.lowest = max(counter.bound, zero.zero + behind_s)
        counter.bound += _DRIFT * elapsed_s
        counter.lowest += _DRIFT * elapsed_s
        counter.fresh += ties.FRESH_RISE * elapsed_s


@kernel
def _publish(counters: Array, zeros: Array, radios: Array, now: float, paths: Array) -> int:
    count = 0
    for row, zero in enumerate(zeros):
        counter, radio, copy = counters[row], radios[row], counters[row].proven
        if zero.tied:
            radio.zero, radio.zero_since = zero.zero - FASTEST_S, counter.upset_at
            radio.zero_ends = math.ceil((now + _KEPT_S) / _STEP_S) * _STEP_S
        if zero.tied and copy.seen > max(now - LIVE_S, counter.upset_at):
            floor = copy.seen - copy.lag_s - copy.reading_s
            path, count = paths[count], count + 1
            path.receiver, path.connection, path.floor = row, copy.connection, floor
            slow = copy.lag_s > _QUEUE_S or floor - radio.zero >= LIVE_S
            if slow or (radio.queued and not zero.queued_until):
                zero.queued_until = now + _QUEUE_HELD_S
            age_s = copy.seen - copy.reading_s - radio.zero
            radio.queued = max(math.ceil(age_s), radio.queued - 1, 1) * (now < zero.queued_until)
        if not radio.queued and now < counter.stepped_at + _QUEUE_HELD_S:
            behind.forget(counter.late)  # others that stepped alike have made it seem so
        if now > radio.zero_ends or counter.upset_at > radio.zero_since:
            radio.zero, radio.queued = 0.0, radio.queued * (now < zero.queued_until)
            radio.zero_since *= radio.queued != 0
            radio.zero_ends *= radio.queued != 0
    return count
