"""What is known of bytes that an aircraft may have sent more than once: their *register*.

It holds how many sendings have a verdict and by when they were sent, how many each source has
shown, and a bit for each moment that has one. So a copy costs the same however many there are.
"""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing.context import Sky
from skywatch.core.engine.sequencing.history.chains import key_of
from skywatch.core.engine.sequencing.identity import hearers, memos
from skywatch.core.engine.sequencing.records import SETTLE_S, Aircraft
from skywatch.core.intake import stamps
from skywatch.core.intake.records import CLOCKED, MOST_TURNS, TURN
from skywatch.core.intake.repeats import SAME_S

SENDINGS, FROM_HISTORY, LATEST = range(3)
"""How many have a verdict, whether the first had closed at the start, and the last proven time."""

_FIRST, _OTHERS_BY, _LAST_BY = range(3, 6)
_JUDGED, _COUNTER, _MARK, _BROUGHT, _LEVEL, _CAME, _RANK, _RANKED_AT, _STAMP = range(6, 15)
_NAME_BITS: Final = 4
_MOMENTS_PER_S, _WORD = 16, 32
_LOW: Final = 0xFFFF_FFFF
_STUCK: Final = 1 << 17
_UNSEEN: Final = 1 << 22  # in `_BROUGHT`, for each sending that a turn showed and no copy brought


class Register(NamedTuple):
    table: Rows[memos.Memo]
    spare: Array
    head: int
    hashed: int
    now: float
    aging: float


@inner
def register_of(sky: Sky, reception: Record, now: float) -> Register:
    head = int(np.int64(reception.head))
    hashed = memos.under(key_of(reception.head, reception.body), head & 0xFFFFFF)
    return Register(sky.memos, sky.spare_memos, head, hashed, now, sky.aging[0])


@inner
def get(register: Register, name: int) -> int:
    hashed = memos.under(register.hashed, name)
    return memos.read(register.table, register.head, hashed, register.aging)


@inner
def put(register: Register, name: int, value: int) -> None:
    hashed = memos.under(register.hashed, name)
    memos.write(register.table, register.spare, register.head, hashed, value, register.now)


@inner
def first_of(register: Register) -> float:
    """Returns the second of the first sending, from which its other times are counted."""
    return float(get(register, _FIRST))


@inner
def time_of(register: Register, name: int) -> float:
    return first_of(register) + get(register, name) / _MOMENTS_PER_S


@inner
def rough_by(register: Register) -> float:
    """Returns a time by which all sendings that have no proven time were sent."""
    return max(time_of(register, _OTHERS_BY), time_of(register, _LAST_BY))


@inner
def others_by(register: Register) -> float:
    """Returns a time by which all sendings but the last were sent, until that is proven."""
    return max(time_of(register, _OTHERS_BY), time_of(register, LATEST))


@inner
def all_by(register: Register) -> float:
    return max(rough_by(register), time_of(register, LATEST))


@inner
def add_sending(register: Register, time: float, by: float) -> int:
    """Count one from about this time, which was surely sent `by` then. Returns its number."""
    sendings = get(register, SENDINGS) + 1
    put(register, SENDINGS, sendings)
    put(register, _FIRST, get(register, _FIRST) if sendings > 1 else int(time))
    put(register, _OTHERS_BY, max(get(register, _OTHERS_BY), get(register, _LAST_BY)))
    put(register, _LAST_BY, max(_moment_of(by - first_of(register)), 0))
    return sendings


@inner
def time_last(register: Register, since: float, until: float) -> None:
    """Give the last sending its proven span."""
    put(register, _LAST_BY, 0)
    put(register, LATEST, max(get(register, LATEST), _moment_of(until - first_of(register))))
    note_judged(register, since)
    note_judged(register, until)


@inner
def take_in(register: Register, aircraft: Aircraft, reception: Record) -> int:
    """Count a copy. Returns how many sendings its source has shown, or 0 if it has come before."""
    counter = reception.clock & _LOW
    if get(register, FROM_HISTORY):
        source = hearers.source_of(reception, counter)
        code = get(register, _MARK | source << _NAME_BITS)
        if not code and not get(register, _BROUGHT | source << _NAME_BITS):
            code = hearers.recall(aircraft, key_of(reception.head, reception.body), source)
            if code:
                put(register, _MARK | source << _NAME_BITS, code)
                put(register, _BROUGHT | source << _NAME_BITS, 1)
        if hearers.is_same_reception(code, reception):
            return 0
    return count(register, reception, counter)


@inner
def count(register: Register, copy: Record, counter: int) -> int:
    """The same, with no look at the marks. A copy's turn tells of others that never came here."""
    source, connection = hearers.source_of(copy, counter), int(np.int64(copy.connection)) + 1
    if counter:
        name = _COUNTER | (source << 15 | counter) << _NAME_BITS
        first = get(register, name)
        if first and first != _STUCK and (first != connection or copy.flags & CLOCKED):
            return 0
        put(register, name, _STUCK if first else connection)
        source = hearers.source_of(copy, 0) if first else source
    turn = int(np.int64(copy.flags)) // TURN + 1
    unseen, brought = divmod(get(register, _BROUGHT | source << _NAME_BITS) + 1, _UNSEEN)
    unseen = min(max(unseen - (turn < MOST_TURNS), turn - brought, 0), _LOW // _UNSEEN)
    put(register, _BROUGHT | source << _NAME_BITS, unseen * _UNSEEN + brought)
    return brought + unseen


@inner
def catch_up(register: Register, copy: Record, sendings: int) -> None:
    """This connection has brought the last of so many, so its next copy will show another."""
    put(register, _BROUGHT | hearers.source_of(copy, 0) << _NAME_BITS, sendings)


@inner
def rank(register: Register, copy: Record, sending: int, time: float) -> None:
    """Its counter heard that sending at this time, so it can count on as if it had heard all."""
    source = hearers.source_of(copy, 1) << _NAME_BITS
    brought = get(register, _BROUGHT | source) % _UNSEEN
    if sending > max(brought, get(register, _RANK | source)):
        put(register, _RANK | source, sending)
        put(register, _RANKED_AT | source, max(_moment_of(time + SAME_S - first_of(register)), 0))


@inner
def count_on(register: Register, copy: Record, time: float) -> int:
    """For a new copy that its zero dates. Returns how many sendings it shows from its `rank`."""
    source = hearers.source_of(copy, 1) << _NAME_BITS
    sending = get(register, _RANK | source)
    if not sending or time < time_of(register, _RANKED_AT | source):
        return 0
    put(register, _RANK | source, sending + 1)
    return sending + 1


@inner
def came_with_its_stamp(register: Register, reception: Record) -> bool:
    """Whether another connection of its receiver has brought this very reception, however long ago.

    A stream that goes round gives a stamp twice, which then shows nothing.
    """
    stamp = stamps.whole_hash(int(np.int64(reception.stamp)))
    if not stamp:
        return False
    name = _STAMP | (int(np.int64(reception.receiver)) << 32 | stamp) << _NAME_BITS
    first, connection = get(register, name), int(np.int64(reception.connection)) + 1
    if first in (0, connection):
        put(register, name, _STUCK if first else connection)
    return first not in (0, connection, _STUCK)


@inner
def came_by_another_path(register: Register, copy: Record, time: float) -> bool:
    """Whether another connection of its receiver has just brought a copy with this one's level.

    With no counter or stamp, nothing else suggests one reception. If not, it is noted.
    """
    level = int(np.int64(copy.receiver)) << 8 | int(np.int64(copy.signal))
    connection, moment = int(np.int64(copy.connection)), _moment_of(time)
    last = get(register, _LEVEL | level << _NAME_BITS)
    apart = ((last >> 16) - moment + 0x8000 & 0xFFFF) - 0x8000
    if last and last & 0xFFFF != connection and abs(apart) < SETTLE_S * _MOMENTS_PER_S:
        return True
    put(register, _LEVEL | level << _NAME_BITS, (moment << 16 | connection) & _LOW)
    return False


@inner
def came_at_once(register: Register, copy: Record, seen: float) -> bool:
    """Whether its connection has only just brought these bytes, as a second radio would."""
    name, moment = _CAME | hearers.source_of(copy, 0) << _NAME_BITS, _moment_of(seen) & _LOW
    last = get(register, name)
    put(register, name, moment)
    return abs(moment - last) <= SAME_S * _MOMENTS_PER_S


@inner
def note_judged(register: Register, time: float) -> None:
    name = _JUDGED | _moment_of(time) // _WORD << _NAME_BITS
    put(register, name, get(register, name) | 1 << _moment_of(time) % _WORD)


@inner
def is_unjudged(register: Register, since: float, until: float) -> bool:
    first, last, judged = _moment_of(since), _moment_of(until), 0
    for word in range(first // _WORD, last // _WORD + 1):
        bits = (2 << min(last - word * _WORD, _WORD - 1)) - (1 << max(first - word * _WORD, 0))
        judged |= get(register, _JUDGED | word << _NAME_BITS) & bits
    return not judged


@inner
def _moment_of(time: float) -> int:
    return int(time * _MOMENTS_PER_S + 0.5)
