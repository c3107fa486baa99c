"""The last half minute or so of samples, in rings whose size depends only on the receivers."""

from enum import IntEnum
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.cache import LINE, offset_of, prefetch
from skywatch.base.geo import Point, dot, east_north_up
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.samples import DOUBTED, FOR_ZONES, HEIGHTLESS, SLOW_S, SUSPECT
from skywatch.core.intake.records import HEARSAY
from skywatch.core.learning.ahead import soon_after
from skywatch.core.learning.clocks.tracks import TRACK

MAX_COPIES: Final = 16
"""A message with more copies is dealt into several, which bounds the cost of a robust fit."""

DISORDER_S: Final = 3.0
"""Samples come out of order by less than this."""

_COPIES_PER_RECEIVER: Final = 256
_SAMPLES_AT, _TRACK_BYTES = offset_of(TRACK, "prompted"), TRACK.itemsize
_LOCATED_M: Final = 30_000.0
_BAROMETRIC_M, _HEIGHTLESS_M = 250.0, 4000.0


class Basis(IntEnum):
    """What a message's position rests on."""

    BELIEVED = 0  # its claim, with any offset that a survey found
    DOUBTED = 1  # its claim, which may be kilometres out
    LOCATED = 2  # the clocks themselves
    FALSE = 3  # nothing. It is kept in case a survey explains it.


MESSAGE = np.dtype(
    [
        *((name, "f8") for name in ("time", "x", "y", "z")),
        ("first", "i8"),  # serial number of its first copy
        *((name, "f4") for name in ("claim_x", "claim_y", "claim_z")),
        ("east_m_s", "f4"),
        ("north_m_s", "f4"),
        ("height_m", "f4"),  # one sigma
        ("aircraft", "u4"),
        ("count", "u1"),
        ("basis", "u1"),
        ("support", "i1"),  # 1 once the clocks have borne out its claim, -1 if another place
    ],
    align=True,
)
READING = np.dtype(
    [
        ("reading_s", "f8"),
        ("previous", "i8"),  # serial number of the same receiver's copy before this one
        ("message", "i4"),  # row in `messages`
        ("receiver", "i4"),
    ],
    align=True,
)
_CURSOR = np.dtype([("messages", "i8"), ("copies", "i8")], align=True)


class Window(NamedTuple):
    messages: Array  # MESSAGE
    copies: Array  # READING
    written: Array  # one row: the next serial numbers


def capacity(receivers: int) -> int:
    """How many copies to keep. A power of two, so that a mask turns a serial number into a row."""
    return 1 << (max(receivers, 1024) * _COPIES_PER_RECEIVER - 1).bit_length()


def empty_window(receivers: int) -> Window:
    size = capacity(receivers)
    written = np.zeros(1, _CURSOR)
    written["copies"] = 2 * size  # so that serial number 0, meaning none, is long overwritten
    return Window(np.zeros(size // 4, MESSAGE), np.zeros(size, READING), written)


@inner
def copy_at(window: Window, serial: int) -> Record:
    return window.copies[serial & (len(window.copies) - 1)]


@inner
def message_at(window: Window, serial: int) -> Record:
    return window.messages[serial & (len(window.messages) - 1)]


@inner
def message_of(window: Window, copy_serial: int) -> Record:
    return window.messages[copy_at(window, copy_serial).message]


@inner
def is_kept(window: Window, serial: int) -> bool:
    """Whether this copy, and the rest of its message, are still there."""
    recent = window.written[0].copies - serial <= len(window.copies) - MAX_COPIES
    return bool(recent and message_of(window, serial).first <= serial)


@inner
def point_of(place: Record) -> Point:
    return place.x, place.y, place.z


@inner
def claim_of(message: Record) -> Point:
    return float(message.claim_x), float(message.claim_y), float(message.claim_z)


@kernel
def store(
    window: Window, tracks: Array, samples: Array, copies: Array, prompt: bool, oldest: float
) -> None:
    """Keep the copies that have a timestamp, if their message has at least two.

    Messages sent before `oldest` are left out.
    A settled message is kept only for a late copy, or a receiver that prompt ones leave short.
    """
    for row, sample in enumerate(samples):
        coming = soon_after(samples, row)
        for copy in copies[coming.first : coming.first + coming.count]:
            if copy.receiver < len(tracks):
                prefetch(tracks[copy.receiver], _SAMPLES_AT, _TRACK_BYTES + LINE - 1)
        parts = (sample.count + MAX_COPIES - 1) // MAX_COPIES
        for part in range(parts):
            dealt = copies[sample.first + part : sample.first + sample.count : parts]
            timed, wanted = 0, False
            for copy in dealt:
                new = prompt or copy.late_ms > 1000.0 * SLOW_S
                if copy.receiver < len(tracks):
                    track = tracks[copy.receiver]
                    track.prompted += new and not sample.standing & FOR_ZONES
                    step = 0.02 if track.company else 1.0
                    track.company += (sample.hearers - track.company) * step
                if _is_timed(copy, tracks):
                    timed += 1
                    wanted |= new or tracks[copy.receiver].share >= 1.0
            if wanted and timed >= 2 and sample.time >= oldest:
                _store_message(window, sample, timed)
                _store_copies(window, tracks, dealt, sample.time)


@inner
def _is_timed(copy: Record, tracks: Array) -> bool:
    return bool(
        np.isfinite(copy.reading_s) and copy.receiver < len(tracks) and not copy.flags & HEARSAY
    )


@inner
def _store_message(window: Window, sample: Record, count: int) -> None:
    cursor = window.written[0]
    message = message_at(window, cursor.messages)
    cursor.messages += 1
    message.time, message.x, message.y, message.z = sample.time, sample.x, sample.y, sample.z
    message.claim_x, message.claim_y, message.claim_z = sample.x, sample.y, sample.z
    message.basis = Basis.DOUBTED.value if sample.standing & DOUBTED else Basis.BELIEVED.value
    if sample.standing & SUSPECT:
        message.basis = Basis.LOCATED.value + (sample.true_radius_m > _LOCATED_M)
        message.x, message.y, message.z = sample.true_x, sample.true_y, sample.true_z
    message.first, message.count = cursor.copies, count
    message.aircraft, message.support = sample.aircraft, 0
    message.height_m = _HEIGHTLESS_M if sample.standing & HEIGHTLESS else _BAROMETRIC_M
    east, north, _ = east_north_up(point_of(message))
    velocity = sample.velocity[0], sample.velocity[1], sample.velocity[2]
    message.east_m_s, message.north_m_s = dot(velocity, east), dot(velocity, north)


@inner
def _store_copies(window: Window, tracks: Array, copies: Array, time: float) -> None:
    cursor = window.written[0]
    for copy in copies:
        if _is_timed(copy, tracks):
            track, kept = tracks[copy.receiver], copy_at(window, cursor.copies)
            kept.reading_s, kept.receiver = copy.reading_s, copy.receiver
            kept.message = (cursor.messages - 1) & (len(window.messages) - 1)
            kept.previous, track.latest = track.latest, cursor.copies
            track.heard = max(track.heard, time)
            cursor.copies += 1
