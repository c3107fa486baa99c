"""Mode S frames as a transponder builds them (ICAO Annex 10 volume IV, and Doc 9871 for CPR).

A frame is `head`, its first four bytes, then a 56-bit `body` if it is long, then the parity.
"""

import math

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel

DF17, DF18, ALL_CALL = 0x8D, 0x90, 0x5D
STATUS, TARGET_STATE = 0xF8_2100_0200_49B8, 0xEA_4288_6001_5F88
POOR_CODES = range(13, 19)
"""The type codes of positions with a NIC under 7."""
USUAL_NACP = 15
"""A reserved value. It stands for the NACp that those two have, which is 9 and 10."""
FOOT_M = 0.3048
_KNOT_M_S = 1852 / 3600


def _parity_of_byte(byte: int) -> int:
    remainder = byte << 16
    for _ in range(8):
        remainder = (remainder << 1) ^ (0x1FFF409 if remainder & 0x800000 else 0)
    return remainder


_PARITY = np.array([_parity_of_byte(byte) for byte in range(256)])
_ZONE_EDGES = np.degrees(
    np.arccos(np.sqrt((1 - np.cos(np.pi / 30)) / (1 - np.cos(2 * np.pi / np.arange(59, 1, -1)))))
)
"""The latitudes at which the number of longitude zones falls by one, from 59."""


@inner
def _altitude_code(alt_m: float) -> int:
    steps = min(max(int((alt_m / FOOT_M + 1000) / 25 + 0.5), 0), 2047)
    return (steps >> 4) << 5 | 0x10 | steps & 0xF


@inner
def position_body(type_code: int, lat: float, lon: float, alt_m: float, odd: int) -> int:
    zone = 360.0 / (60 - odd)
    y = math.floor(2**17 * lat / zone + 0.5)
    sent_lat = abs(y * zone / 2**17)
    zones = 59
    while zones > 1 and sent_lat >= _ZONE_EDGES[59 - zones]:
        zones -= 1
    x = math.floor(2**17 * lon * max(zones - odd, 1) / 360.0 + 0.5)
    return unplaced_body(type_code, alt_m, odd) | (y & 0x1FFFF) << 17 | x & 0x1FFFF


@inner
def unplaced_body(type_code: int, alt_m: float, odd: int) -> int:
    """A position message with both CPR fields zero."""
    return type_code << 51 | _altitude_code(alt_m) << 36 | odd << 34


@inner
def velocity_body(east_m_s: float, north_m_s: float) -> int:
    """Speed over the ground, with no vertical rate."""
    return 0x99 << 48 | _knots(east_m_s) << 32 | _knots(north_m_s) << 21


@inner
def _knots(m_s: float) -> int:
    return (m_s < 0) << 10 | min(int(abs(m_s) / _KNOT_M_S + 1.5), 1023)


@inner
def with_nacp(body: int, nacp: int) -> int:
    """Returns an operational status or a target state that gives this accuracy."""
    shift = 8 if body >> 51 == 31 else 13
    return body if nacp == USUAL_NACP else body & ~(15 << shift) | nacp << shift


def callsign_of(address: int) -> str:
    return f"SIM{address % 10_000:04d}"


@inner
def identification_body(address: int) -> int:
    """It spells `callsign_of(address)`."""
    body = 0x23 << 18 | 19 << 12 | 9 << 6 | 13
    for unit in (1000, 100, 10, 1):
        body = body << 6 | 48 + address // unit % 10
    return body << 6 | 32


@inner
def write_frame(frame: Record, head: int, body: int, overlay: int) -> None:
    """Fill in a FRAME's bytes. Replies to radars `overlay` their address on the parity."""
    size = 11 if head >> 31 else 4
    parity = 0
    for i in range(size):
        byte = (head >> (24 - 8 * i) if i < 4 else body >> (80 - 8 * i)) & 0xFF
        frame.data[i] = byte
        parity = (parity << 8 & 0xFFFFFF) ^ _PARITY[parity >> 16 ^ byte]
    for i in range(3):
        frame.data[size + i] = (parity ^ overlay) >> (16 - 8 * i) & 0xFF
    frame.length = size + 3


@inner
def write_other_frame(frame: Record, address: int, key: int) -> None:
    """One of the frames that share the channel with positions. Its contents are arbitrary."""
    choice, bits = key % 8, key >> 8
    if choice < 3:  # all-call reply
        write_frame(frame, ALL_CALL << 24 | address, 0, 0)
    elif choice < 6:  # collision avoidance, or altitude reply
        write_frame(frame, (0x02 if choice < 5 else 0x20) << 24 | bits & 0x1FBF | 0x10, 0, address)
    elif choice < 7:  # Comm-B reply
        write_frame(frame, 0xA0 << 24 | bits & 0x1FBF | 0x10, bits, address)
    else:  # operational status
        write_frame(frame, DF17 << 24 | address, STATUS, 0)


@kernel
def write_positions(frames: Array, addresses: Array, places: Array, odd: Array) -> None:
    """Give each FRAME a DF17 position. A row of `places` is latitude, longitude and metres."""
    for i in range(len(frames)):
        body = position_body(11, places[i, 0], places[i, 1], places[i, 2], odd[i])
        write_frame(frames[i], DF17 << 24 | addresses[i], body, 0)
