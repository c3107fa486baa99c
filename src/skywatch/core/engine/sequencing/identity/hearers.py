"""Who heard an aircraft's latest messages, and at what counter.

Only a source that brings the same bytes twice shows a repeat by counting. So each hearer of bytes
that have no register leaves a *mark*, in a ring that its aircraft keeps. The ring stands still
while the aircraft only repeats itself, and lasts longest where hearers are fewest.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.history.chains import key_of
from skywatch.core.engine.sequencing.records import Aircraft, Message
from skywatch.core.intake.records import CLOCKED, HEARSAY, TURN

_MOST_PROMPT: Final = 16  # marks of one message, or a hub's ring would hold only seconds
_CODE_BITS: Final = 19
_CODES: Final = (1 << _CODE_BITS) - 1
_ECHO_CODES: Final = 2  # about a millisecond
_NAMES: Final = (1 << 44) - 1
_MIXER: Final = 0x2545F4914F6CDD1D


@inner
def source_of(copy: Record, counter: int) -> int:
    """Its receiver, or with no counter its connection, whose copies can be told apart."""
    connection = int(np.int64(copy.connection)) + 1
    return int(np.int64(copy.receiver)) + 1 << 17 | (0 if counter else connection)


@inner
def can_count(copy: Copy) -> bool:
    """A receiver that is set aside is no witness, but its counter still shows a repeat."""
    return bool(copy.counter or not copy.flags & HEARSAY)


@inner
def remember(aircraft: Aircraft, message: Message, copies: Rows[Copy]) -> None:
    """The hearers of a message that is closing."""
    key, count = key_of(message.head, message.body), min(message.count, _MOST_PROMPT)
    for copy in copies[message.copies : message.copies + count * (not message.registered)]:
        if can_count(copy):
            add(aircraft, key, copy, int(np.int64(copy.counter)))


@inner
def add_second_path(aircraft: Aircraft, message: Message, own: Copy, reception: Record) -> None:
    """A message keeps one copy from each receiver, but with no counter each connection counts."""
    if own.connection != reception.connection and not reception.flags & HEARSAY:
        add(aircraft, key_of(message.head, message.body), reception, 0)


@inner
def add(aircraft: Aircraft, key: int, copy: Record, counter: int) -> None:
    name = _name_of(key, source_of(copy, counter))
    aircraft.marks[aircraft.next_mark] = name << _CODE_BITS | _code_of(counter)
    aircraft.next_mark = (aircraft.next_mark + 1) % len(aircraft.marks)
    part, place = divmod(int(aircraft.next_mark), len(aircraft.marks) // len(aircraft.marked_by))
    if not place:
        aircraft.forgotten_until = aircraft.marked_by[part]
        aircraft.marked_by[part - 1] = aircraft.last_judged


@inner
def recall(aircraft: Aircraft, key: int, source: int) -> int:
    """The code of the counter at which this source heard these bytes, or 0 if it has no mark."""
    name, code, marks = _name_of(key, source), 0, aircraft.marks
    for place in range(len(marks)):
        code |= marks[place] if marks[place] >> _CODE_BITS == name else 0
    return code & _CODES


@inner
def is_same_reception(code: int, reception: Record) -> bool:
    """Whether it is the copy that left this code. A counter that is stuck shows nothing."""
    counter = reception.clock & 0xFFFF_FFFF
    running = reception.flags & CLOCKED or reception.flags < TURN
    return bool(code and counter and running and abs(code - _code_of(counter)) <= _ECHO_CODES)


@inner
def _code_of(counter: int) -> int:
    return max(counter >> 32 - _CODE_BITS, 1)


@inner
def _name_of(key: int, source: int) -> int:
    mixed = (key * _MIXER ^ source) * _MIXER
    return (mixed ^ mixed >> 32 & 0xFFFF_FFFF) * _MIXER >> 20 & _NAMES
