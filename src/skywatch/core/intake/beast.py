"""The Beast binary format: `1a`, a type byte, then a body in which every `1a` is doubled.

It has no length and no checksum, but a lone `1a` can only start a frame. So the parser looks for
the start of a radio frame, or of the receiver id that a hub puts before each receiver's frames. It
passes over everything else: status, position, ping and identity
frames, and damage alike.
"""

import re
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.base.words import put_word, word_at
from skywatch.core.intake.records import FRAME

SHORTEST_FRAME_BYTES: Final = 11
_ESCAPE: Final = 0x1A
_MODE_AC, _MODE_S_LONG = 0x31, 0x33
_RECEIVER_ID: Final = 0xE3
_STAMP_BYTES: Final = 7  # six of clock and one of signal
_LONGEST_BYTES: Final = 23  # of a frame with no byte escaped
_SEVEN_BYTES, _ONES = (1 << 56) - 1, 0x01_0101_0101_0101
_UUID_FRAME = re.compile(rb"\x1a\xe4([!-~]{36})")


def find_uuid(data: bytes) -> tuple[str, bytes] | None:
    """The UUID that a connection names itself with, in lower case, and the bytes after it."""
    found = _UUID_FRAME.search(data)
    return (found[1].decode().lower(), data[found.end() :]) if found else None


def parse(data: bytes) -> tuple[Array, bytes]:
    """The radio frames in `data`, and the unfinished frame at its end, to put before the next.

    Each FRAME's `server_time` and `receiver` are left at 0. Its `id` is its receiver id, or 0.
    """
    frames = np.zeros(len(data) // SHORTEST_FRAME_BYTES + 1, FRAME)
    count, used, _ = parse_into(np.frombuffer(bytearray(data), np.uint8), frames, 0)
    return frames[:count], data[used:]


@kernel
def parse_into(data: Array, frames: Array, source: int) -> tuple[int, int, int]:
    """Returns the frames written, the bytes used, and the last receiver id, at first `source`.

    `frames` needs one row more than can fit.
    """
    count = at = 0
    while at + 1 < len(data):
        frame = frames[np.uint64(count)]
        size = _read_plain(data, at, frame) if at + _LONGEST_BYTES <= len(data) else 0
        if size:
            frame.id, count, at = source, count + 1, at + size
            continue
        kind = data[at + 1]
        if data[at] != _ESCAPE or not (_MODE_AC <= kind <= _MODE_S_LONG or kind == _RECEIVER_ID):
            at += 2 if data[at] == _ESCAPE else 1  # the second of a doubled one starts nothing
            continue
        is_id = kind == _RECEIVER_ID  # its 8 bytes are read as a stamp and one more
        length = 1 if is_id else 2 if kind == _MODE_AC else 14 if kind == _MODE_S_LONG else 7
        end, whole = _read_body(data, at + 2, length, frame)
        if end < 0:
            break
        if is_id:
            source = (frame.clock << 8 | frame.signal) << 8 | frame.data[0] if whole else 0
        else:
            frame.id, count = source, count + whole
        at = end
    return count, at, source


@inner
def _read_body(data: Array, at: int, length: int, frame: Record) -> tuple[int, bool]:
    """Returns where the body ends (-1 if it has not yet), and whether it was all there."""
    stamp = 0
    put_word(frame.data, 0, 0)
    put_word(frame.data, 6, 0)
    for place in range(_STAMP_BYTES + length):
        if at >= len(data):
            return -1, False
        byte = data[at]
        if byte == _ESCAPE:
            if at + 1 >= len(data):
                return -1, False
            if data[at + 1] != _ESCAPE:
                return at, False
            at += 1
        at += 1
        if place < _STAMP_BYTES:
            stamp = stamp << 8 | byte
        else:
            frame.data[place - _STAMP_BYTES] = byte
    frame.clock, frame.signal, frame.length = stamp >> 8, stamp & 0xFF, length
    return at, True


@inner
def _read_plain(data: Array, at: int, frame: Record) -> int:
    """The common case: a Mode S frame with no byte escaped. Returns its size, or else 0.

    It does not branch on the length, which the processor could not predict.
    """
    start, stamp = word_at(data, at) >> 48, word_at(data, at + 1) & _SEVEN_BYTES
    is_long, front = start & 1, word_at(data, at + 8) & _SEVEN_BYTES
    back = word_at(data, at + 15) & _SEVEN_BYTES & -is_long
    escapes = _escapes_in(stamp) | _escapes_in(front) | _escapes_in(back)
    if (start | 1) ^ (_ESCAPE << 8 | _MODE_S_LONG) | escapes:
        return 0
    frame.clock, frame.signal, frame.length = stamp >> 8, stamp & 0xFF, 7 + 7 * is_long
    put_word(frame.data, 0, front << 8)
    put_word(frame.data, 6, front << 56 | back)
    return 16 + 7 * is_long


@inner
def _escapes_in(seven: int) -> int:
    """Returns 0 if none of these bytes is one."""
    differences = seven ^ _ESCAPE * _ONES
    return (differences - _ONES) & ~differences & 0x80 * _ONES
