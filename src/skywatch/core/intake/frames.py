"""Which Mode S frames are airborne position messages, and their 14 bytes as two integers."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array, inner, kernel
from skywatch.base.words import word_at

UNGRADED: Final = 0
GOOD: Final = 1
POOR: Final = 2
"""What a frame says of its aircraft's fix. Poor is a NIC under 7, or a NACp under 8."""

_GENERATOR = 0x1FFF409
_INTERROGATORS = 80
_POSITION, _BLANKED = (1 << 34) - 1, (1 << 29) - 1


def _remainders() -> Array:
    """The parity that each byte value adds at each of the 11 places before the parity field."""
    table = np.zeros((11, 256), np.uint32)
    remainder = np.arange(256, dtype=np.uint32) << 16
    for place in reversed(range(11)):
        for _ in range(8):
            remainder = (remainder << 1) ^ ((remainder >> 23) * _GENERATOR)
        table[place] = remainder
    return table


_REMAINDERS = _remainders()


@inner
def is_position_message(data: Array) -> bool:
    type_code = data[4] >> 3
    return bool(9 <= type_code <= 22 and type_code != 19 and is_squitter(data))


@inner
def is_identification(data: Array) -> bool:
    return bool(1 <= data[4] >> 3 <= 4 and is_squitter(data))


@inner
def is_squitter(data: Array) -> bool:
    """DF17, or DF18 from the aircraft itself (not TIS-B or ADS-R), with a good CRC."""
    if data[0] >> 3 != 17 and data[0] != 18 << 3:
        return False
    return _parity(data) == big_endian(data, 11, 14)


@inner
def is_all_call(data: Array) -> bool:
    """DF11, with a CRC that is good but for the code of the radar that it may be answering."""
    if data[0] >> 3 != 11:
        return False
    parity = big_endian(data, 4, 7)
    for place in range(4):
        parity ^= _REMAINDERS[7 + place, data[place]]
    return parity < _INTERROGATORS


@inner
def has_position(body: int) -> bool:
    """Whether the position fields hold one. Honest fields look otherwise once in 500 million.

    A transponder with no fix should send type code 0, but many keep the type code and blank the
    fields: all zeros, all ones, or zeros but for the top five bits of the latitude.
    """
    return body & _BLANKED != 0 and body & _POSITION != _POSITION


@inner
def grade_of_nic(body: int) -> int:
    """Of a position message. Its type code tells, whatever the version and the supplements."""
    type_code = body >> 51
    return POOR if 13 <= type_code <= 18 or type_code == 22 else GOOD


@inner
def grade_of_nacp(body: int) -> int:
    """Of any squitter. An airborne status has one from version 1, and a target state from 2."""
    is_status = body >> 48 == 31 << 3 and body >> 13 & 7 != 0
    if not is_status and body >> 49 != 29 << 2 | 1:
        return UNGRADED
    return POOR if body >> (8 if is_status else 13) & 15 < 8 else GOOD


@inner
def big_endian(data: Array, start: int, end: int) -> int:
    value = 0
    for place in range(start, end):
        value = value << 8 | data[place]
    return value


@inner
def head_of(data: Array) -> int:
    return word_at(data, 0) >> 32 & 0xFFFF_FFFF


@inner
def address_of(data: Array) -> int:
    return word_at(data, 0) >> 32 & 0xFF_FFFF


@inner
def body_of(data: Array) -> int:
    """Of a long frame."""
    return word_at(data, 3) & (1 << 56) - 1


@inner
def hash_of(head: int, body: int) -> int:
    """64 bits, of which the highest are the best mixed."""
    return (body ^ head << 31) * 0x2545F4914F6CDD1D


@inner
def _parity(data: Array) -> int:
    parity = 0
    for place in range(11):
        parity ^= _REMAINDERS[place, data[place]]
    return parity


def frame_bytes(head: Array, body: Array) -> Array:
    """The frames that receptions or verdicts came from, as rows of 14 bytes."""
    frames = np.empty((len(head), 14), np.uint8)
    frames[:, :4] = head.astype(">u4").view(np.uint8).reshape(-1, 4)
    frames[:, 4:11] = body.astype(">u8").view(np.uint8).reshape(-1, 8)[:, 1:]
    _add_parity(frames)
    return frames


@kernel
def _add_parity(frames: Array) -> None:
    for data in frames:
        parity = _parity(data)
        data[11], data[12], data[13] = parity >> 16, parity >> 8 & 0xFF, parity & 0xFF
