"""All that a transponder sends besides positions, at the rates of DO-260B, table 2-79.

Each frame is a transmission of its own, which every receiver hears or misses as it does a position.
Their bytes repeat for as long as the aircraft holds its level, speed and heading.
"""

import math
from typing import Final

from skywatch.base.jit import Array, Record, inner
from skywatch.testbed.simulator.avionics import nacp_of
from skywatch.testbed.simulator.chance import mix, uniform
from skywatch.testbed.simulator.earth import towards
from skywatch.testbed.simulator.squitter import (
    ALL_CALL,
    DF17,
    STATUS,
    TARGET_STATE,
    identification_body,
    with_nacp,
)

_VELOCITY, _ALL_CALL, _TARGET_STATE, _STATUS, _IDENTIFICATION, _SQUAWK = range(6)
_BEATS = 1.0, 2.0, 2.5, 5.0, 10.0, 10.0
"""From one of each kind to the next, in positions."""
MOST_IN_A_BEAT: Final = len(_BEATS)
_LATEST_S = 0.39  # after its beat's position, so that it comes before the next


@inner
def chatter(flight: Record, messages: Array, position: int) -> int:
    """Add this beat's other frames after its position, which is in that row. Returns how many."""
    row = position
    for kind in range(MOST_IN_A_BEAT):
        if not _is_due(flight, kind):
            continue
        row += 1
        messages[row] = messages[position]
        message = messages[row]
        after_s = 0.002 + _LATEST_S * uniform(mix(flight.key, 30 + kind), flight.sent)
        if math.floor(message.time + after_s) > message.time:  # each second is simulated whole
            after_s = -after_s
        message.time, message.other = message.time + after_s, True
        message.true_lat, message.true_lon = towards(
            flight.lat, flight.lon, flight.heading, flight.speed_m_s * after_s
        )
        _fill(message, kind, flight)
    return row - position


@inner
def reply_only(flight: Record, message: Record) -> bool:
    """Turn a position into all that is sent with ADS-B off. Returns whether one is due."""
    message.chatters = message.other = True
    _fill(message, _ALL_CALL, flight)
    return _is_due(flight, _ALL_CALL)


@inner
def _is_due(flight: Record, kind: int) -> bool:
    is_its_turn = (flight.sent + int(10 * uniform(flight.key, 20 + kind))) % _BEATS[kind] < 1.0
    return bool(is_its_turn and (kind != _ALL_CALL or flight.head >> 24 == DF17))


@inner
def _fill(message: Record, kind: int, flight: Record) -> None:
    address = flight.head & 0xFFFFFF
    if kind == _VELOCITY:
        message.body = message.velocity
    elif kind == _ALL_CALL:
        message.head, message.body = ALL_CALL << 24 | address, 0
    elif kind == _TARGET_STATE:
        message.body = with_nacp(TARGET_STATE, nacp_of(flight, message.time))
    elif kind == _STATUS:
        message.body = with_nacp(STATUS, nacp_of(flight, message.time))
    elif kind == _IDENTIFICATION:
        message.body = identification_body(address)
    else:
        message.body = 0xE1 << 48 | (address & 0x1FBF) << 32
