"""What is known of bytes that an aircraft may have sent more than once: their *register*.

It holds how many sendings have a verdict, how many each source has shown, and two lines of time
with a bit for each moment. So a copy costs the same however many sendings there have been.
"""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing.context import Sky
from skywatch.core.engine.sequencing.history.chains import key_of
from skywatch.core.engine.sequencing.identity import hearers, memos
from skywatch.core.engine.sequencing.records import SETTLE_S, Aircraft
from skywatch.core.intake.records import CLOCKED, MOST_TURNS, TURN
from skywatch.core.intake.repeats import SAME_S

SENDINGS, UNPROVEN = range(2)
"""How many have a verdict, and how many of those have no proven time."""
FIRST, FROM_HISTORY = range(2, 4)
"""The second of the first, and whether it had closed when the register began."""
JUDGED, PROVEN = range(4, 6)
"""Lines of the sendings' times: as they were best known, and as far as they are proven."""

_UNPROVEN_BY, _COUNTER, _MARK, _BROUGHT, _SHOWN, _LEVEL, _CAME = range(6, 13)
_NAME_BITS: Final = 4
_MOMENTS_PER_S, _WORD = 16, 32
_LOW: Final = 0xFFFF_FFFF
_STUCK: Final = 1 << 17


class Register(NamedTuple):
    table: Rows[memos.Memo]
    spare: Array
    key: int
    now: float


@inner
def register_of(sky: Sky, reception: Record, now: float) -> Register:
    root = memos.root_of(int(np.int64(reception.head)))
    key = memos.under(root, key_of(reception.head, reception.body))
    return Register(sky.memos, sky.spare_memos, key, now)


@inner
def get(register: Register, name: int) -> int:
    return memos.read(register.table, memos.under(register.key, name), register.now)


@inner
def put(register: Register, name: int, value: int) -> None:
    key = memos.under(register.key, name)
    memos.write(register.table, register.spare, key, value, register.now)


@inner
def add_sending(register: Register, by: float) -> None:
    """One more, of which it is known only that it was sent by then."""
    if not may_be_unproven(register, by):
        put(register, _UNPROVEN_BY, _moment_of(by) & _LOW)
    put(register, SENDINGS, get(register, SENDINGS) + 1)
    put(register, UNPROVEN, get(register, UNPROVEN) + 1)


@inner
def may_be_unproven(register: Register, time: float) -> bool:
    """Whether a sending at this time may be one of those that have no proven time."""
    sooner = (get(register, _UNPROVEN_BY) - _moment_of(time)) & _LOW < _LOW // 2
    return get(register, UNPROVEN) > 0 and sooner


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
    brought = get(register, _BROUGHT | source << _NAME_BITS) + 1
    shown = max(get(register, _SHOWN | source << _NAME_BITS) + (turn == MOST_TURNS), brought, turn)
    put(register, _BROUGHT | source << _NAME_BITS, brought)
    put(register, _SHOWN | source << _NAME_BITS, shown)
    return shown


@inner
def catch_up(register: Register, copy: Record, sendings: int) -> None:
    """This connection has brought the last of so many, so its next copy will show another."""
    put(register, _BROUGHT | hearers.source_of(copy, 0) << _NAME_BITS, sendings)


@inner
def came_by_another_path(register: Register, copy: Record, time: float) -> bool:
    """Whether another connection of its receiver has just brought a copy with this one's level.

    With no counter, nothing else shows that two copies are one reception. If not, it is noted.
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
def draw(register: Register, line: int, since: float, until: float) -> None:
    for word in range(_moment_of(since) // _WORD, _moment_of(until) // _WORD + 1):
        name = line | word << _NAME_BITS
        put(register, name, get(register, name) | _bits(word, since, until))


@inner
def is_clear(register: Register, line: int, since: float, until: float) -> bool:
    drawn = 0
    for word in range(_moment_of(since) // _WORD, _moment_of(until) // _WORD + 1):
        drawn |= get(register, line | word << _NAME_BITS) & _bits(word, since, until)
    return not drawn


@inner
def _bits(word: int, since: float, until: float) -> int:
    first = max(_moment_of(since) - word * _WORD, 0)
    return (2 << min(_moment_of(until) - word * _WORD, _WORD - 1)) - (1 << first)


@inner
def _moment_of(time: float) -> int:
    return int(time * _MOMENTS_PER_S + 0.5)
