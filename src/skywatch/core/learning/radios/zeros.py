"""When each counter read zero. This is the one owner of that, and the model keeps it.

Couplings give the differences between zeros, and so join counters into groups. Each round, a group
then finds its *level*, which places all its zeros:

1. Every member votes for the level that would leave its own zero as it is. Those that differ from
   the median have stepped, and are upset. If members that were seen to go back would keep their
   zeros, the voters have stepped alike, and all are upset.
2. The level is the median, or the earliest on which several members' arrivals agree if that is
   earlier. So no redial, move or queue loses a zero. But a node whose clock is behind gives early
   arrivals too, so a level that has held falls far only once they have lasted.

No zero is better than a wrong one, so a group of slow feeds alone gets no first level. But a few
feeds can share a delay that nothing has shown yet. So a zero is *young*, and shows no repeat, until
it has held for a while in a *wide* group: one of many counters, or of most that are heard.

Only this lets a level rise faster than crystals drift: a whole group has stood just as far behind
for minutes. That is likelier a leap of the server's clock than a queue, but it may be either. So
those zeros are *doubted* for an hour: they date copies, and prove no time. So are zeros while feeds
with no counter keep bringing messages before the times that they give, or several members have more
lag than they allow, or a fall is put off. So, for a moment, is a first level that any one member
was ahead of.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, jit, kernel
from skywatch.base.records import join
from skywatch.core.engine.samples import FASTEST_S
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import RECEPTION
from skywatch.core.learning.radios import behind, couplings
from skywatch.core.learning.radios.couplings import DRIFT, NEAR_S, SAME_ZERO_S
from skywatch.core.model.paths import SAME_FLOOR_S
from skywatch.core.model.radios import YOUNG_ROUNDS, is_set_aside

_FRESH_RISE: Final = 0.02  # each second, by which a bound from recent arrivals forgets older ones
_BELIES_S, _MOST_HIDDEN_S = 60.0, 600.0
_FEWEST_BOUNDS, _ONE_MORE_IN = 3, 32  # so that a few forgers cannot make a large group late
_FALLS_S, _STANDS_S, _DOUBTED_S = 10.0, 120.0, 3600.0
_KEPT_S, _STEP_S, _BORNE_STEP_S = 300, 64, 16
_QUEUE_S, _QUEUE_HELD_S = 1.0, 10.0
_WIDE, _DOUBTED_ROUNDS, _AHEAD_S = 16, 3, 0.5

_ZERO: Final = np.dtype(
    [
        ("zero", "f8"),  # 0 until it has been coupled
        ("former", "f8"),  # its zero before it was last upset
        ("stood_since", "f8"),
        ("stood_s", "f8"),  # how far behind its group has been since then
        ("early_since", "f8"),  # arrivals have kept putting its group earlier, between these times
        ("early_at", "f8"),
        ("slow_at", "f8"),  # when its feed last was
        ("offset", "f8"),  # its zero, less its `root`'s
        ("root", "i8"),
        ("size", "i8"),
        ("dated", "?"),  # in this round
    ],
    align=True,
)
PATH: Final = np.dtype([("receiver", "i8"), ("connection", "i8"), ("floor", "f8")], align=True)


class Zeros:
    def __init__(self, radios: Array) -> None:
        self._couplings, self._now = couplings.Couplings(len(radios)), 0.0
        self.counters, self._zeros = couplings.new_counters(radios[:0]), np.zeros(0, _ZERO)
        self._joints = np.zeros(0, couplings.PAIR)  # those that held the last groups together
        self._copies: list[Array] = []
        self.add(radios)

    def add(self, radios: Array) -> None:
        zeros = np.zeros(len(radios), _ZERO)
        zeros["zero"] = radios["zero"] + FASTEST_S * (radios["zero"] != 0.0)
        lost = (radios["zero"] == 0.0) & (radios["doubted_until"] > 0.0)
        zeros["former"][lost] = np.inf
        zeros["slow_at"][lost] = radios["doubted_until"][lost] - _KEPT_S
        self.counters = np.append(self.counters, couplings.new_counters(radios))
        self._zeros = np.append(self._zeros, zeros)
        if len(self._zeros) > 2 * self._couplings.receivers:
            self._couplings = couplings.Couplings(len(self._zeros))

    def note(self, copies: Array) -> None:
        """They wait for the other shards', since a counter must be read in order."""
        self._copies.append(copies)

    def end_round(self, radios: Array, now: float) -> Array:
        """Write the zeros to `radios`. Returns the PATH of each receiver that has shown one."""
        counters, zeros = self.counters, self._zeros
        elapsed_s, self._now = min(max(now - (self._now or now), 0.0), _STANDS_S), now
        _age(counters, zeros, radios, now, elapsed_s)
        borne = self._couplings.note(join(self._copies, RECEPTION), counters, radios)
        self._copies.clear()
        new, old = (couplings.current(each, counters, now) for each in (borne, self._joints))
        pairs, joints = join([new, old]), np.zeros(len(new) + len(old), bool)
        _join(pairs, len(new), zeros, radios, joints)
        self._joints = pairs.compress(joints)
        _settle(counters, zeros, radios, np.argsort(zeros["root"], kind="stable"), now, elapsed_s)
        paths = np.zeros(len(zeros), PATH)
        count = _publish(counters, zeros, radios, now, paths)
        behind.end_round(counters["late"], radios, now)
        return paths[:count]


@kernel
def _age(counters: Array, zeros: Array, radios: Array, now: float, elapsed_s: float) -> None:
    for row, counter in enumerate(counters):
        radio = radios[row]
        if radio.queued:  # before a failover
            zeros[row].slow_at = zeros[row].slow_at or now
        if radio.zero and now > radio.zero_ends:
            radio.zero = radio.zero_since = radio.zero_ends = radio.queued = 0
        radio.doubted_until *= now < radio.doubted_until
        counter.bound += _FRESH_RISE * elapsed_s
        counter.lowest += _FRESH_RISE * elapsed_s


@kernel
def _join(pairs: Array, new: int, zeros: Array, radios: Array, joints: Array) -> None:
    """Group the counters, and mark the pairs that it took. The first `new` are of this round.

    Where they conflict, the new go first, and of those, the ones that agree with what is known.
    A receiver that is set aside goes last, and links no others. No offset comes from the zeros
    themselves, since small errors would then add up along a chain and stay.
    """
    for row, zero in enumerate(zeros):
        zero.root, zero.size, zero.offset = row, 1, 0.0
    for turn in range(3):
        for place, pair in enumerate(pairs):
            known_s = zeros[pair.two].zero - zeros[pair.one].zero
            known = known_s != 0.0 and abs(pair.apart_s - known_s) < SAME_ZERO_S
            aside = pair.one if is_set_aside(radios[pair.one]) else pair.two
            if is_set_aside(radios[aside]):
                due = turn == 2 and zeros[aside].root == aside and zeros[aside].size == 1
            else:
                due = turn == (0 if known and place < new else 1)
            if due:
                joints[place] = _unite(zeros, pair, pair.apart_s)
    for row, zero in enumerate(zeros):
        zero.root, zero.offset = _find(zeros, row)


@inner
def _find(zeros: Array, row: int) -> tuple[int, float]:
    offset = 0.0
    while zeros[row].root != row:
        row, offset = zeros[row].root, offset + zeros[row].offset
    return row, offset


@inner
def _unite(zeros: Array, pair: Record, apart_s: float) -> bool:
    """Returns whether they were in two groups."""
    left, left_s = _find(zeros, int(np.int64(pair.one)))
    right, right_s = _find(zeros, int(np.int64(pair.two)))
    shift_s = left_s + apart_s - right_s
    if zeros[left].size < zeros[right].size:
        left, right, shift_s = right, left, -shift_s
    if left != right:
        zeros[right].root, zeros[right].offset = left, shift_s
        zeros[left].size += zeros[right].size
    return left != right


@jit
def _settle(
    counters: Array, zeros: Array, radios: Array, order: Array, now: float, elapsed_s: float
) -> None:
    """Give each group's members their zeros, if it can. `order` lists them by group."""
    for row, zero in enumerate(zeros):
        zero.dated = False
        if zero.zero and not couplings.has_zero(radios[row], counters[row]):
            zero.former, zero.zero = zero.zero, 0.0
    first = 0
    while first < len(order):
        group = order[first : first + zeros[zeros[order[first]].root].size]
        first += len(group)
        if len(group) > 1:
            level = _vote(counters, zeros, group, now) + DRIFT * elapsed_s
            if not math.isnan(level):
                _date(counters, zeros, radios, group, level, now)


@jit
def _vote(counters: Array, zeros: Array, group: Array, now: float) -> float:
    """Upset the members that have stepped. Returns the level that the others' zeros give.

    That is infinite if none has one, and NaN if the vote is belied.
    """
    voters = [row for row in group if zeros[row].zero]
    if not voters:
        return math.inf
    votes = np.array([zeros[row].zero - zeros[row].offset for row in voters])
    level = float(np.sort(votes)[len(votes) // 2])
    against = sum([_belies(counters[row], zeros[row], level, now) for row in group])
    belied = against >= min(_enough(len(group)), len(voters))
    for place, row in enumerate(voters):
        if (abs(votes[place] - level) > NEAR_S) != belied:
            _void(counters[row], zeros[row], now)
    return math.nan if belied else level


@inner
def _belies(counter: Record, zero: Record, level: float, now: float) -> bool:
    """One that went back gets a later zero, unless those that give the level did too, unseen."""
    lately = counter.upset_at == counter.went_back_at > now - _BELIES_S and not zero.zero
    return bool(lately and level + zero.offset <= zero.former + 2.0 * SAME_ZERO_S)


@inner
def _may_be_prompt(counters: Array, zeros: Array, group: Array, now: float) -> bool:
    """Whether its arrivals may give a level. Several members must outweigh one that was slow."""
    sound = slow = new = 0
    for row in group:
        zero, suspected = zeros[row], now < zeros[row].slow_at + _KEPT_S
        late_s = 0.0 if zero.former else counters[row].late.second_s
        suspected |= counters[row].last.lag_s > _QUEUE_S or late_s > LIVE_S
        if zero.zero or (zero.former and not suspected):
            sound += 1
        else:
            slow, new = slow + (zero.former != 0.0), new + (not suspected)
    return sound >= _enough(len(group)) if slow else sound + new > 0


@jit
def _is_outlived(
    counters: Array, zeros: Array, radios: Array, group: Array, behind_s: float, now: float
) -> bool:
    """Void zeros that would put their group further behind than is credible. Few must show why."""
    voters = [row for row in group if zeros[row].zero]
    known_s = max([radios[row].queued + counters[row].last.lag_s for row in voters])
    backed = len(voters) >= _enough(len(group))
    if behind_s == math.inf or behind_s < known_s + (_MOST_HIDDEN_S if backed else LIVE_S):
        return behind_s == math.inf and not backed
    for row in voters:
        _void(counters[row], zeros[row], now)
    return True


@inner
def _void(counter: Record, zero: Record, now: float) -> None:
    couplings.upset(counter, now)
    zero.former, zero.zero = zero.zero, 0.0


@jit
def _date(
    counters: Array, zeros: Array, radios: Array, group: Array, voted: float, now: float
) -> None:
    arrived = _level(np.array([counters[row].bound - zeros[row].offset for row in group]))
    is_early = arrived < voted - NEAR_S and _puts_off_fall(counters, zeros, radios, group, now)
    arrived = voted if is_early else arrived
    level, stood = min(voted, arrived), 0
    if voted < arrived and _is_outlived(counters, zeros, radios, group, arrived - voted, now):
        return
    if not (level >= voted - NEAR_S or _may_be_prompt(counters, zeros, group, now)):
        return
    for row in group:
        zero = zeros[row]
        if not abs(arrived - level - zero.stood_s) < NEAR_S:
            zero.stood_s, zero.stood_since = arrived - level, now
        stood += now > zero.stood_since + _STANDS_S and zero.stood_s > NEAR_S
    doubted_until = np.sort(
        np.array([radios[row].doubted_until * (zeros[row].zero != 0.0) for row in group])
    )[len(group) // 2]
    late = [level + zeros[row].offset > _shown_by(counters[row]) + _AHEAD_S for row in group]
    lowest = min([counters[row].lowest - zeros[row].offset for row in group])
    if 2 * stood > len(group):
        level, doubted_until = arrived, now + _DOUBTED_S
    elif is_early or sum(late) >= _enough(len(group)):
        doubted_until = max(doubted_until, now + _QUEUE_HELD_S)
    elif voted == math.inf and level > lowest + _AHEAD_S:  # too few have shown that yet
        doubted_until = now + LIVE_S
    for row in group:
        zero, counter = zeros[row], counters[row]
        if level < math.inf and counter.upset_at != now and not _belies(counter, zero, level, now):
            zero.dated, zero.zero = True, level + zero.offset
            radios[row].doubted_until = doubted_until


@inner
def _puts_off_fall(counters: Array, zeros: Array, radios: Array, group: Array, now: float) -> bool:
    """Arrivals must show an earlier level afresh, and for a while, if most zeros are not young."""
    lead = 0
    for row in group:
        zero = zeros[row]
        if now > zero.early_at + _QUEUE_HELD_S:
            zero.early_since = now
        zero.early_at = now
        if zero.zero:
            lead += 1 if not radios[row].young and now < zero.early_since + _FALLS_S else -1
    for row in group[: len(group) * (lead > 0)]:
        counters[row].bound = counters[row].lowest = math.inf
    return lead > 0


@inner
def _shown_by(counter: Record) -> float:
    """Its zero is no later, by feeds with no counter and by the lag that intake has measured."""
    last = counter.last
    return float(min(counter.preceded, last.seen - last.lag_s - last.reading_s))


@jit
def _level(bounds: Array) -> float:
    """Returns the least bound that enough others are just below, or else the middle one."""
    bounds, enough = np.sort(bounds), _enough(len(bounds))
    for place in range(enough - 1, len(bounds) // 2):
        if bounds[place] - bounds[place - enough + 1] < NEAR_S:
            return float(bounds[place])
    return float(bounds[len(bounds) // 2])


@inner
def _enough(members: int) -> int:
    return min(_FEWEST_BOUNDS + members // _ONE_MORE_IN, members // 2 + 1)


@kernel
def _publish(counters: Array, zeros: Array, radios: Array, now: float, paths: Array) -> int:
    count = heard = 0
    for counter in counters:
        heard += counter.last.seen > now - _BELIES_S
    for row, zero in enumerate(zeros):
        counter, radio, copy = counters[row], radios[row], counters[row].proven
        if radio.behind_s:
            zero.slow_at = now
        if not zero.zero:  # the doubt tells the next calibrator that it was slow
            radio.zero, radio.zero_since = 0.0, counter.upset_at  # clocks must know of a step too
            radio.zero_ends = radio.queued = 0
            radio.doubted_until = (zero.slow_at + _KEPT_S) * bool(zero.former and zero.slow_at)
        if zero.dated:
            if abs(zero.zero - FASTEST_S - radio.zero) > SAME_FLOOR_S:
                radio.young = YOUNG_ROUNDS + _DOUBTED_ROUNDS + 1
            wide = zeros[zero.root].size >= min(_WIDE, heard // 2 + 1)
            radio.young -= radio.young > (0 if wide else YOUNG_ROUNDS)
            radio.young = min(radio.young, YOUNG_ROUNDS) if wide else radio.young
            radio.zero, radio.zero_since = zero.zero - FASTEST_S, counter.upset_at
            radio.zero_ends = math.ceil((now + _KEPT_S) / _STEP_S) * _STEP_S
        if zero.dated and copy.held and not counter.misses and copy.seen > now - LIVE_S:
            floor = copy.seen - copy.lag_s - copy.reading_s
            path, count = paths[count], count + 1
            path.receiver, path.connection, path.floor = row, copy.connection, floor
            radio.borne_until = (radio.zero + copy.reading_s) // _BORNE_STEP_S * _BORNE_STEP_S
            if copy.lag_s > _QUEUE_S or floor - radio.zero >= LIVE_S:
                zero.slow_at = now
            age_s, slow = (
                copy.seen - copy.reading_s - radio.zero,
                now < zero.slow_at + _QUEUE_HELD_S,
            )
            radio.queued = max(math.ceil(age_s), radio.queued - 1, 1) * slow
            zero.slow_at *= slow
        if now < counter.went_back_at + _QUEUE_HELD_S and now > zero.slow_at + _KEPT_S:
            behind.forget(counter.late)  # others that stepped alike have made it seem so
    return count
