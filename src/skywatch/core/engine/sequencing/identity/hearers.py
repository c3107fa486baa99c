"""Who heard an aircraft's latest closed messages.

Only a receiver that brings the same bytes twice can show a repeat by counting. Any other's copy may
be a slow one, whatever its time seems to be. Hearers are kept as bits, so a stranger can pass for
one, but a hearer is never taken for a stranger.
"""

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.core.engine.sequencing.identity import registers
from skywatch.core.engine.sequencing.identity.registers import Register
from skywatch.core.engine.sequencing.records import Aircraft, Message, bit_of
from skywatch.core.intake.records import HEARSAY


@inner
def remember(aircraft: Aircraft, message: Message) -> None:
    heard = aircraft.heard[aircraft.closed % len(aircraft.heard)]
    heard.body, heard.receiver_bits, heard.later_bits = message.body, message.receiver_bits, 0
    heard.receiver, heard.counter = message.stamp.receiver, message.stamp.clock & 0xFFFF_FFFF
    aircraft.closed += 1


@inner
def earlier_counter(register: Register, aircraft: Aircraft, reception: Record) -> int:
    """At which this receiver brought these bytes first, if that was another sending. Or 0."""
    if not reception.clock or reception.flags & HEARSAY:
        return 0
    for heard in aircraft.heard:
        own = heard.receiver == reception.receiver and heard.body == np.int64(reception.body)
        if own and heard.counter != reception.clock & 0xFFFF_FFFF:
            registers.note_first_counter(register, reception.receiver, int(np.int64(heard.counter)))
            return registers.other_counter(register, reception)
    return 0


@inner
def is_stranger(aircraft: Aircraft, reception: Record) -> bool:
    """Whether it is certain that this source has not brought these bytes before. It now has."""
    receiver, body = int(np.int64(reception.receiver)), int(np.int64(reception.body))
    source = receiver + 1 << 16 | int(np.int64(reception.connection))
    bits, stranger = bit_of(source) | bit_of(source * source), False
    for heard in aircraft.heard:
        if heard.body == body:
            if heard.receiver_bits & bit_of(receiver) or heard.later_bits & bits == bits:
                return False
            heard.later_bits, stranger = heard.later_bits | bits, True
    return stranger
