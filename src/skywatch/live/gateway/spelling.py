"""Compiled writers of JSON's pieces. Each writes into `out` at a place, and returns the next.

One that writes a number may also change the seven bytes after it.
"""

import numpy as np

from skywatch.base.jit import Array, inner

_HEX = np.frombuffer(b"0123456789abcdef", np.uint8)
_FOURS = np.frombuffer(b"".join(b"%04d" % each for each in range(10_000)), "<u4")
_TENS = 10 ** np.arange(20, dtype=np.uint64)
_ZERO, _MOST_UNITS = ord("0"), 2.0**53


@inner
def put(out: Array, at: int, text: bytes | Array) -> int:
    for index in range(len(text)):
        out[np.uint64(at + index)] = text[index]  # an index that has no sign needs no test
    return at + len(text)


@inner
def put_hex(out: Array, at: int, data: Array) -> int:
    for byte in data:
        out[np.uint64(at)], out[np.uint64(at + 1)] = _HEX[byte >> 4], _HEX[byte & 15]
        at += 2
    return at


@inner
def put_integer(out: Array, at: int, value: int) -> int:
    at, size = put(out, at, b"-") if value < 0 else at, np.uint64(abs(value))
    digits = 14 if size >= _TENS[13] else 1  # as most receptions' ids have
    while size >= _TENS[digits]:
        digits += 1
    return _put_digits(out, at, size, digits)


@inner
def put_decimal(out: Array, at: int, value: float, places: int) -> int:
    """What `np.round` gives, or null if that is no number. With no places it is an integer."""
    units = np.rint(abs(float(value)) * _TENS[places])
    if not units < _MOST_UNITS:
        return put(out, at, b"null")
    whole, rest = np.uint64(units) // _TENS[places], np.uint64(units) % _TENS[places]
    at = put_integer(out, put(out, at, b"-") if np.signbit(value) else at, np.int64(whole).item())
    if not places:
        return at
    end = _put_digits(out, put(out, at, b"."), rest, places)
    while end > at + 2 and out[end - 1] == _ZERO:
        end -= 1
    return end


@inner
def _put_digits(out: Array, at: int, rest: np.uint64, digits: int) -> int:
    if digits > 16:
        at = _put_eight(out, at, rest // _TENS[16], digits - 16)
        rest, digits = rest % _TENS[16], 16
    if digits > 8:
        at = _put_eight(out, at, rest // _TENS[8], digits - 8)
        rest, digits = rest % _TENS[8], 8
    return _put_eight(out, at, rest, digits)


@inner
def _put_eight(out: Array, at: int, value: np.uint64, digits: int) -> int:
    """Up to eight digits. It writes eight bytes however few those are, which takes one store."""
    word = _FOURS[value // _TENS[4]] | _FOURS[value % _TENS[4]] << np.uint64(32)
    word >>= np.uint64(64 - 8 * digits)
    for index in range(8):
        out[np.uint64(at + index)] = word >> np.uint64(8 * index) & np.uint64(255)
    return at + digits
