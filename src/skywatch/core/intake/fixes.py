"""Picks the frames of airborne ADS-B aircraft that are giving no position, or a poor NACp.

Most of what a receiver hears is neither a position nor needed. But when an aircraft loses its fix,
its other frames are all that there is of it. So one table, for all of a node's feeds, remembers who
is aloft and when each was last placed. It errs towards keeping a frame: the engine, which hears
from every node, decides who has no fix. See journal/no-fix-frames.md and degraded-fixes.md.
"""

from typing import Final

import numpy as np

from skywatch.base.cache import lined_zeros, prefetch
from skywatch.base.jit import Array, Record, inner
from skywatch.core.intake.clock import is_marker
from skywatch.core.intake.frames import (
    POOR,
    UNGRADED,
    address_of,
    big_endian,
    body_of,
    grade_of_nacp,
    has_position,
    hash_of,
    is_all_call,
    is_squitter,
)

UNPLACED_S: Final = 2.0
"""An aircraft's other frames are kept once this has passed with no position: four of its beats."""
UNBROKEN_S: Final = 5.0
"""With a sign of no fix this soon after its last position, the fix was lost right then."""
REMEMBERED_S: Final = 1800.0
"""After this long without a frame, nothing is known of an aircraft."""
RECOVERY_S: Final = 6
"""Every good NACp is kept for this long after a poor one, so that the engine sees the recovery."""
REMINDER_S: Final = 60
"""Otherwise one is kept this often, so that the engine knows a fall for what it is."""

_BUCKETS, _WAYS = 1 << 16, 4  # a newcomer takes the row in its bucket that is longest unheard
_UNKNOWN, _ALOFT, _ON_GROUND, _ON_WHEELS = range(4)  # by a frame's type; by the ground switch
_SAYS_GROUND, _SAYS_AIRBORNE = 4, 5  # in the capability field; its other values say neither
_VELOCITY, _TARGET_STATE, _STATUS = 19, 29, 31  # their type codes
_NAMING_FORMATS = 1 << 11 | 1 << 17 | 1 << 18

_FIX = np.dtype(
    [
        ("heard", "f8"),
        ("placed", "f8"),  # its last position, or else when it was first heard
        ("address", "i4"),
        ("feed", "i4"),  # that gave that position
        ("lead_s", "f4"),  # of that position over the last from any other feed
        ("whereabouts", "u1"),
        ("version", "u1"),  # of ADS-B, by its last status
        ("nacp_told", "u2"),  # the last second in which its NACp is or was kept; it wraps
    ],
    align=True,
)
_BUCKET_BYTES = _WAYS * _FIX.itemsize


def new_table() -> Array:
    """Its size is fixed, so a flood of addresses costs no memory."""
    return lined_zeros((_BUCKETS, _WAYS), _FIX)


@inner
def warm(table: Array, frame: Record) -> None:
    """Fetch what this frame may soon need."""
    prefetch(table[_bucket_of(address_of(frame.data)), 0], 0, _BUCKET_BYTES)


@inner
def names_aircraft(frame: Record) -> bool:
    """By its downlink format. Nothing here has any use for the others."""
    return bool(_NAMING_FORMATS >> (frame.data[0] >> 3) & 1)


@inner
def is_routine(table: Array, frame: Record, is_witness: bool) -> bool:
    """Whether it would change nothing and not be kept, whatever its CRC. Most frames are so.

    It has no branch, since the processor could not predict which kind of frame is next.
    """
    address = address_of(frame.data) | (not is_witness) << 24
    bucket, found = table[_bucket_of(address)], 0
    for way in range(1, _WAYS):
        found |= way * (bucket[way].address == address)
    fix = bucket[found & _WAYS - 1]
    unplaced_s = frame.server_time - (fix.placed - fix.lead_s * (frame.receiver != fix.feed))
    is_placed = (unplaced_s <= UNPLACED_S) & (frame.server_time > fix.placed - UNPLACED_S)
    is_flying = (fix.address == address) & (fix.whereabouts == _ALOFT) & is_placed
    says_no_more = (frame.length == 7) | (frame.data[4] >> 3 == _VELOCITY)
    return bool(is_flying & says_no_more & (not says_ground(frame.data[0])))


@inner
def note_position(table: Array, frame: Record, is_witness: bool) -> None:
    """Take in an airborne position message."""
    if is_marker(frame.clock):  # somebody's multilateration, which is no fix of the aircraft's
        return
    fix, time = _row_for(table, frame, is_witness), frame.server_time
    fix.whereabouts = _whereabouts(frame.data, True, fix.whereabouts)
    if time >= fix.placed and has_position(big_endian(frame.data, 6, 11)):
        fix.lead_s = time - fix.placed + (fix.lead_s if frame.receiver == fix.feed else 0.0)
        fix.placed, fix.feed = time, frame.receiver


@inner
def is_unplaced(table: Array, frame: Record, is_witness: bool, keeps_nacp: bool) -> bool:
    """Take in any other frame, and say whether it is to be kept."""
    is_long = frame.length == 14 and is_squitter(frame.data)
    if not (is_long or (frame.length == 7 and is_all_call(frame.data))) or is_marker(frame.clock):
        return False
    fix = _row_for(table, frame, is_witness)
    fix.whereabouts = _whereabouts(frame.data, is_long, fix.whereabouts)
    if is_long and frame.data[4] >> 3 == _STATUS:
        fix.version = frame.data[9] >> 5
    if fix.whereabouts != _ALOFT:
        return False
    if is_long and keeps_nacp and _may_give_nacp(fix, frame) and _is_nacp_wanted(fix, frame):
        return True
    # One feed's positions excuse only its own frames, so that it cannot hide an aircraft.
    placed = fix.placed - (0.0 if frame.receiver == fix.feed else fix.lead_s)
    return bool(frame.server_time > placed + UNPLACED_S or (is_long and frame.data[4] >> 3 == 0))


@inner
def is_aloft(table: Array, frame: Record, is_witness: bool) -> bool:
    """Whether it is ADS-B of an aircraft in flight. Call this after `is_unplaced`."""
    if frame.length != 14 or not is_squitter(frame.data) or is_marker(frame.clock):
        return False
    return bool(_row_for(table, frame, is_witness).whereabouts == _ALOFT)


@inner
def is_intent(table: Array, frame: Record, is_witness: bool) -> bool:
    """Before version 2, a frame of type 29 has part of a waypoint where the NACp would be."""
    is_type_29 = frame.length == 14 and frame.data[4] >> 3 == _TARGET_STATE
    return bool(is_type_29 and not _may_give_nacp(_row_for(table, frame, is_witness), frame))


@inner
def _may_give_nacp(fix: Record, frame: Record) -> bool:
    return bool(frame.data[4] >> 3 >= (_TARGET_STATE if fix.version >= 2 else _STATUS))


@inner
def _is_nacp_wanted(fix: Record, frame: Record) -> bool:
    grade, second = grade_of_nacp(body_of(frame.data)), int(frame.server_time)
    if grade == UNGRADED:
        return False
    untold_s = (second - fix.nacp_told + 0x8000 & 0xFFFF) - 0x8000
    if grade == POOR:
        fix.nacp_told = second + RECOVERY_S & 0xFFFF
    elif abs(untold_s) > REMINDER_S:
        fix.nacp_told = second - 1 & 0xFFFF
    else:
        return bool(untold_s <= 0)
    return True


@inner
def says_ground(first_byte: int) -> bool:
    """By its capability. Then the frame is no sign of flight, whatever its type."""
    return first_byte & 7 == _SAYS_GROUND


@inner
def _whereabouts(data: Array, is_long: bool, before: int) -> int:
    """Only ADS-B puts an aircraft aloft, so one with nothing but Mode S never is."""
    capability, type_code, subtype = data[0] & 7, data[4] >> 3, data[4] & 7
    if says_ground(data[0]):
        return _ON_WHEELS
    if not is_long:
        return before
    if 5 <= type_code <= 8 or (type_code == 31 and subtype == 1):  # surface position and status
        return _ON_GROUND
    if 9 <= type_code <= 22 or type_code == 29:  # airborne position, velocity and target state
        return _ALOFT
    if type_code == 0 and big_endian(data, 5, 7) >> 4:  # an altitude is sent only in flight
        return _ALOFT
    is_a_flight = type_code <= 4 and capability == _SAYS_AIRBORNE  # a bare status shows too little
    # One that sends surface frames and still says "airborne" has no switch that works.
    return _ALOFT if is_a_flight and before != _ON_GROUND else before


@inner
def _bucket_of(address: int) -> int:
    return hash_of(0, address) >> 40 & _BUCKETS - 1


@inner
def _row_for(table: Array, frame: Record, is_witness: bool) -> Record:
    """Feeds that are no witnesses have rows of their own, so they hide nobody's frames."""
    address, time = address_of(frame.data) | (not is_witness) << 24, frame.server_time
    bucket = table[_bucket_of(address)]
    fix = bucket[0]
    for way in range(_WAYS):
        if bucket[way].address == address:
            fix = bucket[way]
            break
        if bucket[way].heard < fix.heard:
            fix = bucket[way]
    if fix.address != address or abs(time - fix.heard) > REMEMBERED_S:
        fix.address, fix.whereabouts, fix.version = address, _UNKNOWN, 0
        fix.placed, fix.feed, fix.lead_s = time, -1, 0.0
        fix.nacp_told = int(time) - 2 * REMINDER_S & 0xFFFF
    fix.heard = time
    return fix
