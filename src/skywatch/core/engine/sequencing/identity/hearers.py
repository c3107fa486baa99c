"""Who heard an aircraft's latest closed messages, and at what counter.

Only a source that brings the same bytes twice shows a repeat by counting. Any other's copy may be a
slow one, whatever its time seems to be. A message's first hearers each leave a *mark* here, and
those that come once it has no more room leave theirs in its register. Registers last ten minutes,
and get every mark of an aircraft whose bytes have begun to come back.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.context import Sky
from skywatch.core.engine.sequencing.history.chains import key_of
from skywatch.core.engine.sequencing.identity import registers
from skywatch.core.engine.sequencing.identity.registers import Register
from skywatch.core.engine.sequencing.records import NONE, UNKNOWN_AGE_S, Aircraft, Message, Role
from skywatch.core.intake.records import CLOCKED, HEARSAY

UNKNOWN, STRANGER, TWIN, AGAIN = range(4)
"""A stranger has not brought these bytes. Others have, in this very reception or in another."""

_COUNTER: Final = 0xFFFF_FFFF
_UNCOUNTED: Final = 1 << 32
_RECEIVER_BIT: Final = 33


@inner
def remember(aircraft: Aircraft, message: Message, copies: Rows[Copy]) -> None:
    place = aircraft.closed % len(aircraft.closed_keys)
    aircraft.closed_keys[place] = key_of(message.head, message.body)
    aircraft.closed_times[place] = message.claim.time if tells_time(message) else math.nan
    marks, count = aircraft.heard[place].marks, 0
    for copy in copies[message.copies : message.copies + message.count]:
        if count < len(marks) and can_count(copy):
            marks[count], count = _mark_of(copy, int(np.int64(copy.counter))), count + 1
    for free in range(count, len(marks)):
        marks[free] = 0
    aircraft.closed += 1


@inner
def can_count(copy: Copy) -> bool:
    """A receiver that is set aside is no witness, but its counter still shows a repeat."""
    return copy.flags & (HEARSAY | CLOCKED) != HEARSAY


@inner
def tells_time(message: Message) -> bool:
    """One that came late was slow by an unknown amount, unless a counter dates it."""
    in_line = message.judged or message.role <= Role.IN_LINE.value
    dated = message.spread_s < UNKNOWN_AGE_S and message.witness != NONE
    return dated and (in_line or message.clocked)


@inner
def recall(register: Register, aircraft: Aircraft, reception: Record) -> int:
    """Of a copy whose bytes a closed message had."""
    counter, place = reception.clock & _COUNTER, _place_of(aircraft, reception)
    first, own = registers.first_copy(register, reception), _mark_of(reception, counter)
    stranger = place != NONE
    if stranger:
        for mark in aircraft.heard[place].marks:
            if mark >> _RECEIVER_BIT == own >> _RECEIVER_BIT:
                stranger = False
                if mark == own or not (mark | own) & _UNCOUNTED:
                    first = mark & _COUNTER if counter else 1
    if not first or reception.flags & HEARSAY:
        return STRANGER if stranger else UNKNOWN
    return AGAIN if registers.shows_two(first, counter) else TWIN


@inner
def are_known(aircraft: Aircraft, sky: Sky, reception: Record) -> bool:
    """Whether a message with these bytes is still open, or among those remembered."""
    found, index = _place_of(aircraft, reception) != NONE, aircraft.newest
    while index != NONE and not found:
        message = sky.messages[index]
        found, index = message.body == int(np.int64(reception.body)), message.older
    return found


@inner
def add(register: Register, aircraft: Aircraft, reception: Record) -> None:
    """A source's first copy of a closed message."""
    place = _place_of(aircraft, reception)
    if place != NONE and not (reception.flags & HEARSAY or has_returned(aircraft, register.now)):
        marks = aircraft.heard[place].marks
        for free, mark in enumerate(marks):
            if not mark:
                marks[free] = _mark_of(reception, reception.clock & _COUNTER)
                return
    if place != NONE or has_returned(aircraft, register.now):
        note(register, reception)


@inner
def note(register: Register, reception: Record) -> None:
    """Remember a source's first copy for ten minutes."""
    if not reception.flags & HEARSAY:
        _keep(register, _mark_of(reception, reception.clock & _COUNTER))


@inner
def hand_over(register: Register, aircraft: Aircraft, reception: Record) -> None:
    """To the register that these bytes now get, which counts on from there."""
    place = _place_of(aircraft, reception)
    if place != NONE:
        for mark in aircraft.heard[place].marks:
            _keep(register, mark)


@inner
def has_returned(aircraft: Aircraft, now: float) -> bool:
    """Whether its bytes have lately come back after others. Any of them may then do so."""
    return now < aircraft.returned_until


@inner
def keep_all(aircraft: Aircraft, sky: Sky, head: int, now: float) -> None:
    """Hand over every message that has closed since the last call."""
    keys, closed = aircraft.closed_keys, int(np.int64(aircraft.closed))
    for number in range(max(int(np.int64(aircraft.kept)), closed - len(keys)), closed):
        register = registers.register_of(sky, head, keys[number % len(keys)], now)
        if not registers.get(register, registers.SENDINGS):
            for mark in aircraft.heard[number % len(keys)].marks:
                _keep(register, mark)
    aircraft.kept = closed


@inner
def _keep(register: Register, mark: int) -> None:
    if mark:
        receiver, low = (mark >> _RECEIVER_BIT) - 1, mark & _COUNTER
        registers.note_first_copy(register, receiver, low, 0 if mark & _UNCOUNTED else low)


@inner
def _mark_of(copy: Record, counter: int) -> int:
    """Its receiver, and its counter or else its connection."""
    low = counter if counter else _UNCOUNTED | int(np.int64(copy.connection))
    return int(np.int64(copy.receiver)) + 1 << _RECEIVER_BIT | low


@inner
def _place_of(aircraft: Aircraft, reception: Record) -> int:
    key, keys = key_of(reception.head, reception.body), aircraft.closed_keys
    closed = int(np.int64(aircraft.closed))
    for number in range(closed - 1, max(closed - len(keys), 0) - 1, -1):
        if keys[number % len(keys)] == key:
            return number % len(keys)
    return NONE
