"""HighwayHash-64 (Alakuijala, Cox and Wassenberg, 2016), with which JetStream seals snapshots.

The files are tiny, so this is not worth a compiled dependency.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

_Lanes = NDArray[np.uint64]

_FIRST: Final = 0xDBE6D5D5FE4CCE2F, 0xA4093822299F31D0, 0x13198A2E03707344, 0x243F6A8885A308D3
_SECOND: Final = 0x3BD39E10CB0EF593, 0xC0ACF169B5F18A8C, 0xBE5466CF34E90C6C, 0x452821E638D01377
_HALF_ZIPPER: Final = 3, 12, 2, 5, 14, 1, 15, 0, 11, 4, 10, 13, 9, 6, 8, 7
_ZIPPER: Final = [*_HALF_ZIPPER, *(16 + byte for byte in _HALF_ZIPPER)]
_LOW: Final = 0xFFFFFFFF


def highway_hash(key: bytes, data: bytes) -> bytes:
    mul0, mul1 = np.array(_FIRST, "<u8"), np.array(_SECOND, "<u8")
    keys = np.frombuffer(key, "<u8")
    v0, v1 = mul0 ^ keys, mul1 ^ _swap_halves(keys)

    def update(packet: _Lanes) -> None:
        v1[:] += mul0 + packet
        mul0[:] ^= (v1 & _LOW) * (v0 >> 32)
        v0[:] += mul1
        mul1[:] ^= (v0 & _LOW) * (v1 >> 32)
        v0[:] += v1.view("u1")[_ZIPPER].view("<u8")
        v1[:] += v0.view("u1")[_ZIPPER].view("<u8")

    whole, size = len(data) & ~31, len(data) & 31
    for packet in np.frombuffer(data[:whole], "<u8").reshape(-1, 4):
        update(packet)
    if size:
        v0 += size << 32 | size
        words = v1.view("<u4")
        words[:] = words << size | words >> 32 - size
        update(np.frombuffer(_pad(data[whole:]), "<u8"))
    for _ in range(4):
        update(_swap_halves(np.roll(v0, 2)))
    digest: bytes = (v0 + v1 + mul0 + mul1)[:1].tobytes()
    return digest


def _swap_halves(lanes: _Lanes) -> _Lanes:
    return lanes << np.uint64(32) | lanes >> np.uint64(32)


def _pad(rest: bytes) -> bytearray:
    words, odd = rest[: len(rest) & ~3], rest[len(rest) & ~3 :]
    packet = bytearray(words.ljust(32, b"\0"))
    if len(rest) & 16:
        packet[28:] = rest[-4:]
    elif odd:
        packet[16:19] = odd[0], odd[len(odd) >> 1], odd[-1]
    return packet
