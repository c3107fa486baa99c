"""What is known of bytes that an aircraft may have sent more than once: their *register*.

It holds their sendings, and which of those each *source* has brought. A source is a receiver, or
one of its connections if it has no counter. Sendings are bits on a line of quarter seconds, called
*moments*, so a copy costs the same however many there have been.
"""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing.context import Sky
from skywatch.core.engine.sequencing.identity import memos
from skywatch.core.engine.sequencing.records import NONE, SURE_S, UNKNOWN_AGE_S
from skywatch.core.intake.clock import COUNTS_PER_S
from skywatch.core.intake.records import CLOCKED, TURN
from skywatch.core.intake.repeats import SAME_S

MOMENTS_PER_S: Final = 4
VIEW: Final = 64
"""Moments that are looked at together."""
EVERYONE, ROUGH = range(2)
"""As sources. One line has every sending that is dated, and the other those dated only roughly."""

SENDINGS, LATEST, UNDATED, LATEST_UNDATED = range(1, 5)
"""How many there were, and the second by which all had arrived. Then those that have no moment."""

_FITTED, _COUNTER, _FIRST_COPY, _BROUGHT, _LINE, _PROPOSED = range(5, 11)
_NAME_BITS: Final = 4
_WORD: Final = VIEW // 2
_STUCK: Final = 1 << 17
_IMPLIED_BITS: Final = 3


class Register(NamedTuple):
    table: Rows[memos.Memo]
    spare: Array
    key: int
    now: float


@inner
def register_of(sky: Sky, head: int, key: int, now: float) -> Register:
    return Register(sky.memos, sky.spare_memos, memos.under(memos.root_of(head), key), now)


@inner
def get(register: Register, name: int) -> int:
    return memos.read(register.table, memos.under(register.key, name), register.now)


@inner
def put(register: Register, name: int, value: int) -> None:
    memos.write(
        register.table, register.spare, memos.under(register.key, name), value, register.now
    )


@inner
def source_of(register: Register, copy: Record, counter: int) -> int:
    """Take in a copy's counter. Returns NONE if the same reception has been taken in before."""
    receiver, connection = int(copy.receiver) + 1, int(np.int64(copy.connection)) + 1
    if counter:
        name = _COUNTER | (receiver << 32 | counter) << _NAME_BITS
        first = get(register, name)
        if not first:
            put(register, name, connection)
            return counted_source(copy)
        if first != _STUCK and (first != connection or copy.flags & CLOCKED):
            return NONE
        put(register, name, _STUCK)
    return counted_source(copy) | connection


@inner
def counted_source(copy: Record) -> int:
    """Its receiver, as the source of all copies that have a counter."""
    return int(np.int64(copy.receiver)) + 1 << 17


@inner
def at_level(source: int, copy: Record) -> int:
    """As a source, those of its copies with no counter that have this one's signal level."""
    return int(np.int64(copy.signal)) + 1 << 48 | source


@inner
def count(register: Register, source: int, flags: int) -> tuple[int, int]:
    """Count a copy. Returns how many sendings its source has heard, and has not brought here.

    A first copy's turn tells of earlier ones, which came before the register or are still to come.
    """
    name, turn = _BROUGHT | source << _NAME_BITS, 1 << flags // TURN
    heard, implied = divmod(get(register, name), 1 << _IMPLIED_BITS)
    if not heard:
        heard, implied = flags // TURN, turn - 1
    heard, implied = heard + (not implied & turn), implied & ~turn
    unseen = (implied & 1) + (implied >> 1 & 1) + (implied >> 2)
    heard = min(heard, get(register, SENDINGS) + unseen + 1)  # a copy adds one sending at most
    put(register, name, heard << _IMPLIED_BITS | implied)
    return heard, unseen


@inner
def note_first_copy(register: Register, receiver: int, connection: int, counter: int) -> None:
    """One that came before the register began."""
    put(register, _first_name(receiver, connection, counter), max(counter, 1))


@inner
def first_copy(register: Register, copy: Record) -> int:
    """What was noted for its source: a counter, or 1 if it has none. Or 0."""
    return get(register, _first_name(copy.receiver, copy.connection, copy.clock & 0xFFFF_FFFF))


@inner
def shows_two(first: int, counter: int) -> bool:
    return not counter or abs(first - counter) >= SAME_S * COUNTS_PER_S


@inner
def count_first_copy(register: Register, copy: Record) -> None:
    """Of this one's source, if that was noted and is not yet counted."""
    first, counter = first_copy(register, copy), copy.clock & 0xFFFF_FFFF
    source = counted_source(copy) | (int(np.int64(copy.connection)) + 1) * (not counter)
    if first and shows_two(first, counter) and not get(register, _BROUGHT | source << _NAME_BITS):
        source_of(register, copy, first if counter else 0)
        count(register, source, 0)


@inner
def _first_name(receiver: int, connection: int, counter: int) -> int:
    source = int(np.int64(receiver)) << 17 | (int(np.int64(connection)) + 1) * (not counter)
    return _FIRST_COPY | source << _NAME_BITS


@inner
def has_fitted(register: Register, source: int) -> bool:
    """Whether a backlog of this source has agreed with another's time for a sending."""
    return get(register, _FITTED | source << _NAME_BITS) > 0


@inner
def note_fitted(register: Register, source: int) -> None:
    put(register, _FITTED | source << _NAME_BITS, 1)


@inner
def is_seconded(register: Register, receiver: int, time: float) -> bool:
    """Note a time that no known sending has. Returns whether another receiver has given it too."""
    moment, own, seconded = moment_of(time), int(receiver) + 1, False
    for near in range(moment - 1, moment + 2):
        other = get(register, _PROPOSED | near << _NAME_BITS)
        seconded |= other not in (0, own)
    put(register, _PROPOSED | moment << _NAME_BITS, own)
    return seconded


@inner
def moment_of(time: float) -> int:
    return int(time * MOMENTS_PER_S + 0.5)


@inner
def view_around(moment: int) -> int:
    """The first moment of a view that reaches at least 4 s either side of this one."""
    return (moment - _WORD // 2) // _WORD * _WORD


@inner
def line(register: Register, source: int, first: int) -> int:
    """A bit for each moment of a view, set where the source has brought a sending."""
    return _word(register, source, first) | _word(register, source, first + _WORD) << _WORD


@inner
def draw(register: Register, source: int, moment: int) -> None:
    key, bits = _word_key(register, source, moment), _word(register, source, moment)
    memos.write(register.table, register.spare, key, bits | 1 << moment % _WORD, register.now)


@inner
def nearest(bits: int, first: int, moment: int, reach: int) -> int:
    """The nearest moment of a view whose bit is set, the earlier of two, or NONE."""
    for step in range(reach + 1):
        for found in (moment - step, moment + step):
            if bits >> found - first & 1:
                return found
    return NONE


@inner
def add(register: Register, time: float, spread_s: float, seen: float) -> int:
    """One more sending, which had arrived by `seen`. Returns its moment, or NONE with no time."""
    put(register, SENDINGS, get(register, SENDINGS) + 1)
    put(register, LATEST, max(get(register, LATEST), int(seen) + 1))
    moment = place(register, time, spread_s) if spread_s < UNKNOWN_AGE_S else NONE
    if moment == NONE:
        put(register, UNDATED, get(register, UNDATED) + 1)
        put(register, LATEST_UNDATED, max(get(register, LATEST_UNDATED), int(seen) + 1))
    return moment


@inner
def place(register: Register, time: float, spread_s: float) -> int:
    """Give a sending the nearest moment that no other has. NONE if there is none."""
    first = view_around(moment_of(time))
    moment = nearest(~line(register, EVERYONE, first), first, moment_of(time), _WORD // 2)
    if moment != NONE:
        draw(register, EVERYONE, moment)
        if spread_s >= SURE_S or moment != moment_of(time):
            draw(register, ROUGH, moment)
    return moment


@inner
def _word(register: Register, source: int, moment: int) -> int:
    return memos.read(register.table, _word_key(register, source, moment), register.now)


@inner
def _word_key(register: Register, source: int, moment: int) -> int:
    return memos.under(memos.under(register.key, _LINE | source << _NAME_BITS), moment // _WORD)
