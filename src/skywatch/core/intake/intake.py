"""Picks the receptions out of a tick's frames, and says how each receiver's stream is doing."""

import math

import numpy as np

from skywatch.base.cache import LINE, prefetch
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.intake.clock import is_marker, is_time
from skywatch.core.intake.frames import big_endian, hash_of, is_identification, is_position_message
from skywatch.core.intake.lag import LIVE_S, NO_EPOCH, TRACK, follow, is_racing, lag_of
from skywatch.core.intake.records import (
    BACKLOG,
    CLOCKED,
    GPS_CLOCK,
    HEARSAY,
    RECEPTION,
    SQUITTER,
    UPTIME,
    Batch,
)
from skywatch.core.intake.spans import (
    PACE,
    STEPS_PER_S,
    end_span,
    extend_span,
    in_burst,
    note_arrival,
    tell_span,
)

_OLDEST_BURST_S = 600.0
_SQUITTER_EVERY_S = 9.0  # every other one of an aircraft's, since it sends one in about 5 s
_SQUITTER_BITS = 17  # of the hash that tells them apart. Two that share a place are both told.
_TOLD = np.dtype([("key", "i8"), ("time", "f8")], align=True)
_TRACK_BYTES, _PACE_BYTES = TRACK.itemsize + LINE - 1, PACE.itemsize + LINE - 1


class Intake:
    """Pure: the result depends only on the calls made."""

    def __init__(self) -> None:
        self._tracks: Array = np.zeros(0, TRACK)
        self._paces: Array = np.zeros(0, PACE)
        self._told: Array = np.zeros(1 << _SQUITTER_BITS, _TOLD)

    def take(self, frames: Array, now: float) -> Batch:
        """Take the FRAMEs that the server saw since the last call, in order, up to `now`."""
        self._make_room(int(frames["receiver"].max(initial=-1)) + 1)
        epochs = np.empty(len(frames), np.int32)
        receptions = np.zeros(len(frames), RECEPTION)
        uptimes = np.zeros(len(self._paces), UPTIME)
        # Two passes, since the last frame of a flush shows how long the first one waited.
        _follow_streams(frames, self._tracks, self._paces, epochs)
        picked = _pick_receptions(frames, self._tracks, self._paces, epochs, receptions)
        told = _tell_spans(self._tracks, self._paces, float(now), uptimes)
        squitters = np.empty(len(frames), SQUITTER)
        named = _pick_squitters(frames, self._tracks, self._told, squitters)
        squitters.resize(named, refcheck=False)
        receptions.resize(picked, refcheck=False)
        uptimes.resize(told, refcheck=False)
        return Batch(receptions, uptimes, squitters)

    def reconnected(self, receiver: int) -> None:
        """Start a new span. The clock is kept until it proves new, so a resent backlog shows."""
        self._make_room(receiver + 1)
        self._paces["since"][receiver] = 0.0

    def interrupted(self) -> None:
        """Start a new span for every receiver."""
        self._paces["since"] = 0.0

    def are_new(self, receivers: Array, since: float) -> Array:
        """Which of these receivers' clocks were first tied to the server's after this time."""
        return np.asarray(self._tracks["adopted"][receivers] >= since)

    def is_merged(self, receiver: int, now: float) -> bool:
        """Whether the receiver's stream holds several radios."""
        self._make_room(receiver + 1)
        return bool(self._tracks["merged_until"][receiver] > now)

    def _make_room(self, receivers: int) -> None:
        if (missing := receivers - len(self._tracks)) > 0:
            self._tracks = np.append(self._tracks, np.zeros(missing, TRACK))
            self._paces = np.append(self._paces, np.zeros(missing, PACE))


@inner
def _shows_listening(frame: Record) -> bool:
    """Heartbeats are Mode A/C frames, and so is much of the noise from a radio with no antenna."""
    return bool(frame.length >= 7 and not is_marker(frame.clock))


@inner
def _warm(frames: Array, row: int, tracks: Array, paces: Array) -> None:
    receiver = frames[min(row + 12, len(frames) - 1)].receiver
    prefetch(tracks[receiver], 0, _TRACK_BYTES)
    prefetch(paces[receiver], 0, _PACE_BYTES)


@kernel
def _follow_streams(frames: Array, tracks: Array, paces: Array, epochs: Array) -> None:
    for row, frame in enumerate(frames):
        _warm(frames, row, tracks, paces)
        epochs[row] = NO_EPOCH
        if not _shows_listening(frame):
            continue
        track, pace = tracks[frame.receiver], paces[frame.receiver]
        note_arrival(pace, frame.server_time)
        if is_time(frame.clock):
            before = track.epoch
            epochs[row] = follow(track, frame.clock, frame.server_time)
            if track.epoch != before:
                end_span(pace)


@kernel
def _pick_receptions(frames: Array, tracks: Array, paces: Array, epochs: Array, out: Array) -> int:
    count = 0
    for row, frame in enumerate(frames):
        _warm(frames, row, tracks, paces)
        lag_s, flags = 0.0, HEARSAY
        if _shows_listening(frame):
            track, pace = tracks[frame.receiver], paces[frame.receiver]
            lag_s, flags = _judge(frame, track, pace, epochs[row])
            if flags & (HEARSAY | BACKLOG):
                end_span(pace)
            else:
                extend_span(pace, frame.server_time - lag_s)
        if frame.length == 14 and is_position_message(frame.data):
            _copy(frame, lag_s, flags, out[count])
            count += 1
    return count


@kernel
def _pick_squitters(frames: Array, tracks: Array, told: Array, out: Array) -> int:
    count = 0
    for frame in frames:
        if frame.length != 14 or not is_identification(frame.data) or is_marker(frame.clock):
            continue
        head, body = big_endian(frame.data, 0, 4), big_endian(frame.data, 4, 11)
        key, time = hash_of(head, body), frame.server_time
        last = told[key >> 64 - _SQUITTER_BITS & len(told) - 1]
        if time < tracks[frame.receiver].merged_until:
            continue
        if last.key != key or time - last.time >= _SQUITTER_EVERY_S:
            last.key, last.time, squitter = key, time, out[count]
            squitter.server_time, squitter.receiver = time, frame.receiver
            squitter.head, squitter.body = head, body
            count += 1
    return count


@inner
def _judge(frame: Record, track: Record, pace: Record, epoch: int) -> tuple[float, int]:
    time = frame.server_time
    if time < track.merged_until:
        return 0.0, HEARSAY
    if epoch != NO_EPOCH and is_racing(track):
        # The newest frame so far dates the others. That can order them, but is no evidence.
        lag_s = lag_of(track, frame.clock, time, track.epoch)
        return (_stored(lag_s) if lag_s < _OLDEST_BURST_S else 0.0), BACKLOG
    lag_s = lag_of(track, frame.clock, time, epoch)
    if math.isnan(lag_s):
        return 0.0, BACKLOG if in_burst(pace) else 0
    flags = CLOCKED | (GPS_CLOCK if track.gps else 0) | (BACKLOG if lag_s > LIVE_S else 0)
    return _stored(lag_s), flags


@inner
def _stored(lag_s: float) -> float:
    return math.floor(lag_s * STEPS_PER_S + 0.5) / STEPS_PER_S


@inner
def _copy(frame: Record, lag_s: float, flags: int, reception: Record) -> None:
    reception.id, reception.receiver = frame.id, frame.receiver
    reception.server_time, reception.clock = frame.server_time, frame.clock
    reception.head, reception.body = big_endian(frame.data, 0, 4), big_endian(frame.data, 4, 11)
    reception.signal, reception.lag_s, reception.flags = frame.signal, lag_s, flags


@kernel
def _tell_spans(tracks: Array, paces: Array, now: float, out: Array) -> int:
    count = 0
    for receiver, pace in enumerate(paces):
        if tell_span(pace, tracks[receiver].disorder_s, now, out[count]):
            out[count].receiver = receiver
            count += 1
    return count
