"""HighwayHash-64 (Alakuijala, Cox and Wassenberg, 2016), with which JetStream seals its files."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array, inner, kernel

_FIRST: Final = 0xDBE6D5D5FE4CCE2F, 0xA4093822299F31D0, 0x13198A2E03707344, 0x243F6A8885A308D3
_SECOND: Final = 0x3BD39E10CB0EF593, 0xC0ACF169B5F18A8C, 0xBE5466CF34E90C6C, 0x452821E638D01377
_ZIPPER: Final = 3, 12, 2, 5, 14, 1, 15, 0, 11, 4, 10, 13, 9, 6, 8, 7  # of two lanes' bytes
_HALF: Final = np.uint64(32)
_LOW: Final = np.uint64(0xFFFFFFFF)
_BYTE: Final = np.uint64(0xFF)


def highway_hash(key: bytes, data: bytes) -> bytes:
    keys = np.frombuffer(key, "<u8")
    state = np.array([_FIRST, _SECOND] * 2, "<u8")
    v0, v1, _, _ = state
    v0 ^= keys
    v1 ^= _swap_halves(keys)
    whole, size = len(data) & ~31, len(data) & 31
    _absorb(state, np.frombuffer(data, "<u8", whole // 8))
    if size:
        v0 += size << 32 | size
        words = v1.view("<u4")
        words[:] = words << size | words >> 32 - size
        _absorb(state, np.frombuffer(_pad(data[whole:]), "<u8"))
    for _ in range(4):
        _absorb(state, np.frombuffer(_swap_halves(v0[[2, 3, 0, 1]]).tobytes(), "<u8"))
    digest: bytes = state[:, 0].sum().tobytes()
    return digest


@kernel
def _absorb(state: Array, words: Array) -> None:
    """Lanes mix only in pairs, so a packet of four words is taken two at a time."""
    v0, v1, mul0, mul1 = state[0], state[1], state[2], state[3]
    for start in range(0, len(words), 2):
        pair = start & 2
        for lane in (pair, pair + 1):
            v1[lane] += mul0[lane] + words[start + lane - pair]
            mul0[lane] ^= (v1[lane] & _LOW) * (v0[lane] >> _HALF)
            v0[lane] += mul1[lane]
            mul1[lane] ^= (v0[lane] & _LOW) * (v1[lane] >> _HALF)
        _add_zipped(v0, v1, pair)
        _add_zipped(v1, v0, pair)


@inner
def _add_zipped(target: Array, source: Array, pair: int) -> None:
    sources = source[pair], source[pair + 1]
    for half in range(2):
        zipped = np.uint64(0)
        for place in range(8):
            byte = _ZIPPER[8 * half + place]
            value = sources[byte >> 3] >> np.uint64(8 * (byte & 7)) & _BYTE
            zipped |= value << np.uint64(8 * place)
        target[pair + half] += zipped


def _swap_halves(lanes: Array) -> Array:
    return lanes << _HALF | lanes >> _HALF


def _pad(rest: bytes) -> bytes:
    words, odd = rest[: len(rest) & ~3], rest[len(rest) & ~3 :]
    packet = bytearray(words.ljust(32, b"\0"))
    if len(rest) & 16:
        packet[28:] = rest[-4:]
    elif odd:
        packet[16:19] = odd[0], odd[len(odd) >> 1], odd[-1]
    return bytes(packet)
