"""Compiled writers of JSON's pieces. Each writes into `out` at a place, and returns the next.

One that writes digits may also change the seven bytes after them.
"""

from typing import Any

import numpy as np
from numba import config, extending, types
from numba.core import cgutils

from skywatch.base.bits import lowest_bit
from skywatch.base.jit import Array, inner
from skywatch.core.engine.callsigns import CHARACTERS, SHIFTS

_COMPILED = not config.DISABLE_JIT
_HEX_PAIRS = np.frombuffer(bytes(range(256)).hex().encode(), "<u2")
_FOURS = np.frombuffer(b"".join(b"%04d" % each for each in range(10_000)), "<u4")
_TENS = 10 ** np.arange(9, dtype=np.uint64)
_FOUR, _EIGHT = np.uint64(10**4), np.uint64(10**8)  # as constants, so that nothing is divided
_ZEROS, _LAST_DIGIT = np.uint64(0x3030_3030_3030_3030), np.uint64(1 << 56)
_ZERO, _SPACE, _MOST_UNITS = ord("0"), ord(" "), 2.0**53


@inner
def put(out: Array, at: int, text: bytes | Array) -> int:
    if _COMPILED:
        _copy(out, at, text)
    else:
        out[at : at + len(text)] = np.frombuffer(text, np.uint8)
    return at + len(text)


@inner
def put_hex(out: Array, at: int, data: Array) -> int:
    for index in range(len(data)):
        _put_word(out, at + 2 * index, np.uint64(_HEX_PAIRS[data[index]]))
    return at + 2 * len(data)


@inner
def put_address(out: Array, at: int, aircraft: int) -> int:
    for index in range(3):
        _put_word(out, at + 2 * index, np.uint64(_HEX_PAIRS[aircraft >> 16 - 8 * index & 0xFF]))
    return at + 6


@inner
def put_integer(out: Array, at: int, value: int) -> int:
    if value < 0:
        at = put(out, at, b"-")
    return put_unsigned(out, at, np.uint64(abs(value)))


@inner
def put_unsigned(out: Array, at: int, value: np.uint64) -> int:
    if value < _EIGHT:
        return _put_leading(out, at, value)
    upper = value // _EIGHT
    if upper < _EIGHT:  # as a reception's id is
        at = _put_leading(out, at, upper)
    else:
        at = _put_leading(out, at, upper // _EIGHT) + 8
        _put_word(out, at - 8, _eight(upper % _EIGHT))
    _put_word(out, at, _eight(value - upper * _EIGHT))
    return at + 8


@inner
def put_decimal(out: Array, at: int, value: float, places: int) -> int:
    """What `np.round` gives, or null if that is no number. With no places it is an integer."""
    units = np.rint(abs(float(value)) * _TENS[places])
    if not units < _MOST_UNITS:
        return put(out, at, b"null")
    whole, rest = np.uint64(units) // _TENS[places], np.uint64(units) % _TENS[places]
    out[np.uint64(at)] = ord("-")
    at = put_unsigned(out, at + np.signbit(value), whole)
    if not places:
        return at
    _put_word(out, put(out, at, b"."), _eight(rest) >> np.uint64(64 - 8 * places))
    end = at + 1 + places
    while end > at + 2 and out[np.uint64(end - 1)] == _ZERO:
        end -= 1
    return end


@inner
def put_callsign(out: Array, at: int, code: int) -> int:
    if not code:
        return put(out, at, b"null")
    start = end = at = put(out, at, b'"')
    for shift in SHIFTS:
        out[at] = letter = CHARACTERS[code >> shift & 63]
        at += letter != _SPACE or at > start
        end = end if letter == _SPACE else at
    return put(out, end, b'"')


@inner
def _put_leading(out: Array, at: int, value: np.uint64) -> int:
    """Up to eight digits, with no branch on how many."""
    word = _eight(value)
    zeros = lowest_bit(np.int64(word ^ _ZEROS | _LAST_DIGIT).item()) >> 3
    _put_word(out, at, word >> np.uint64(8 * zeros))
    return at + 8 - zeros


@inner
def _eight(value: np.uint64) -> np.uint64:
    """Its eight digits, the first in the lowest byte."""
    upper = value // _FOUR
    return np.uint64(_FOURS[upper]) | np.uint64(_FOURS[value - upper * _FOUR]) << np.uint64(32)


@inner
def _put_word(out: Array, at: int, word: np.uint64) -> None:
    if _COMPILED:
        _store(out, at, word)
    else:
        put(out, at, int(word).to_bytes(8, "little"))


def _address(context: Any, builder: Any, kind: Any, array: Any, at: Any) -> Any:
    return builder.gep(context.make_array(kind)(context, builder, array).data, [at])


@extending.intrinsic  # type: ignore[untyped-decorator]
def _store(_context: Any, out: Any, at: Any, word: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        address = _address(context, builder, out, *arguments[:2])
        builder.store(arguments[2], builder.bitcast(address, arguments[2].type.as_pointer()), 1)

    return types.void(types.uint8[::1], types.int64, types.uint64), generate


@extending.intrinsic  # type: ignore[untyped-decorator]
def _copy(_context: Any, out: Any, at: Any, text: Any) -> Any:
    """A constant's takes a few stores. As a loop it would first test its length and overlap."""

    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        source = context.make_array(text)(context, builder, arguments[2])
        address = _address(context, builder, out, *arguments[:2])
        cgutils.raw_memmove(builder, address, source.data, source.nitems, 1)

    if text.layout != "C" or text.dtype != types.uint8:
        return None
    return types.void(types.uint8[::1], types.int64, text), generate
