"""Follows a receiver's clock against the server's, to learn how late each frame came.

A frame's *offset* is its server time less its clock. Delay only ever adds to that, so the lowest
recent offset, the *floor*, belongs to the feed's fastest frames, and a frame's lag is its offset
above the floor. Frames that stray from the floor form a *run*, which ends when one returns to it:

| run | cause | it becomes the new floor |
| --- | --- | --- |
| below the floor | a jump forward | at its second frame |
| far above, and the clock went back | a restart, or a jump back | at its second frame |
| above, and the clock went back | a jump back, or copies out of order | if it lasts |
| above, and the clock went on | a stall's backlog, or a paused clock | if it never catches up |

A stream is in order until it shows otherwise. So a frame whose clock goes back is of a new run, and
is as far behind as the frame before it. Only on a feed that has had stragglers is it one of those.

On such a feed, a step back by less than the usual lag makes no stray. It shows in that no frame
*touches* the floor any more, so the floor is then lifted to meet them: soon if the clock was seen
to go back, and otherwise once a queue would have eased. While `queues` sees a queue, only
a clock that went back raises the floor.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.core.intake import queues
from skywatch.core.intake.clock import COUNTS_PER_S, could_be_gps, gps_seconds

LIVE_S: Final = 2.5
"""The most lag that batching and the network explain. More than this is a backlog."""

PAUSE_SHOWN_S: Final = 5.0
"""A floor rises sooner than this only if the clock went back."""

NO_EPOCH: Final = -1

LONGEST_STEP_S: Final = 30.0
"""A frame that is further out of order is from another clock."""

_DISORDER_LASTS_S, _ORDERED_FRAMES, _ECHO_S = 600.0, 64, 0.02
_LEAST_QUEUE_S = 0.6  # less lag may be a wait for a flush
_DRIFT = 300e-6  # how fast the floor may rise; real clocks reach 140 ppm
_JUMP_BACK_S = 0.3
_BUSY_S = 0.65  # in a longer gap, every aircraft in view has missed a beat
_TOUCHING_S = queues.PROMPT_S
_UNTOUCHED_FRAMES = 24  # by chance, all of fewer may have waited for their flushes
_STEP_SHOWN_S = 0.5  # after the clock was seen to go back
_QUEUE_LASTS_S = 20.0
_LONGEST_RUN_S = 30.0  # one that has not become the floor has left its own, and begins anew
_LONGEST_STEP, _NOT_GPS_S = 1 << 36, 60.0  # a longer step is a wild reading
_DAY_S = 86_400.0

TRACK = np.dtype(
    [
        ("floor", "f8"),
        ("former_floor", "f8"),
        ("adopted", "f8"),  # server time at which the floor was adopted
        ("seen", "f8"),  # server time of the last frame on the floor
        ("newest", "f8"),  # the highest clock reading on the floor
        ("touched", "f8"),  # server time of the last frame with next to no lag, or of a step back
        ("run_floor", "f8"),
        ("run_since", "f8"),  # when the run began, or last caught up
        ("run_level", "f8"),  # its floor then
        ("run_carried", "f8"),  # the floor that would leave it the lag of the frame before it
        ("last_s", "f8"),  # the clock of the last frame that the floor explained
        ("last_time", "f8"),
        ("leap_s", "f8"),  # the clock's latest long advance from one such frame to the next
        ("leapt", "f8"),  # its server time
        ("gapped", "f8"),  # server time of the last frame that did not closely follow another
        ("orderly_from", "f8"),  # until this server time, its frames may come out of order
        ("changed", "f8"),  # server time at which the clock last moved
        ("clock", "i8"),
        ("not_gps_until", "f8"),
        ("probe_time", "f8"),  # a past frame, to measure the clock's rate from
        ("probe_clock", "i8"),
        ("queue", queues.QUEUE),
        ("mean_lag_s", "f4"),
        ("least_lag_s", "f4"),  # since `touched`
        ("untouched_frames", "i4"),
        ("ordered_frames", "i4"),  # the latest in a row
        ("run_back_s", "f4"),  # by which the clock went back as the run began
        ("disorder_s", "f4"),  # how far out of order frames have lately come
        ("gained_s", "f4"),  # how far the clock has lately outrun the server's
        ("epoch", "i4"),  # names the floor; 0 until there is one
        ("former_epoch", "i4"),
        ("run_epoch", "i4"),  # what the run will be named if it becomes the floor
        ("run_frames", "i4"),
        ("run_went_back", "?"),
        ("stepped", "?"),  # the clock went back at `touched`
        ("running", "?"),  # the last frame moved the clock
        ("gps", "?"),
        ("format_doubted", "?"),
    ],
    align=True,
)


@inner
def read(track: Record, clock: int, time: float) -> float:
    """A frame's clock in seconds, in the format that the feed seems to use. NaN if it is stuck.

    A running clock may give one reading twice, to a decoder's echo, and a stall may part the two.
    """
    step, was_running = clock - track.clock, track.running
    track.running = step != 0 and track.clock != 0
    step_s = _reading_s(track, clock) - _reading_s(track, track.clock)
    if track.epoch and not -_ECHO_S < step_s < _BUSY_S:
        track.gapped = time
    if step:
        track.clock, track.changed = clock, time
    elif time - track.changed > _JUMP_BACK_S and not was_running:
        return math.nan
    # Nanoseconds, or a capture replayed at 89 times its speed, run as fast as a Radarcape's stamps.
    if 0 < step < _LONGEST_STEP and not could_be_gps(clock):
        track.not_gps_until = time + _NOT_GPS_S
    if time - track.probe_time >= 0.5:
        _check_format(track, clock, time)
    return _reading_s(track, clock)


@inner
def forget(track: Record) -> None:
    track.epoch = track.former_epoch = track.run_frames = 0
    track.gained_s = track.disorder_s = track.gapped = 0.0


@inner
def follow(track: Record, cadence: Record, seconds: float, time: float) -> int:
    """Take in one frame. Returns the epoch of the floor that explains it, now or once confirmed."""
    lag = time - seconds - track.floor
    usual = min(0.15 + 3.0 * track.mean_lag_s, LIVE_S)
    near = -max(usual, 0.6) <= lag <= usual + _DRIFT * (time - track.seen)
    last_lag = track.last_time - track.last_s - track.floor
    queued = track.run_frames and not track.run_went_back and last_lag > lag + _LEAST_QUEUE_S
    if track.epoch and near and queued and track.last_time >= track.run_since:
        _explain(track, seconds, time)  # one frame alone ends no queue: its stamp may be wrong
        return int(track.epoch)
    queues.note_lag(track.queue, cadence, lag if track.epoch else 0.0, time)
    if track.epoch and near and not _follows_step(track, seconds, time, lag):
        _stay(track, seconds, time, lag)
        return int(track.epoch)
    return _stray(track, seconds, time, lag)


@inner
def lag_of(track: Record, clock: int, time: float, epoch: int) -> float:
    """The lag of a frame that `follow` has lately taken, or NaN if its clock does not tell."""
    floor = track.former_floor if epoch == track.former_epoch != track.epoch else track.floor
    lag_s = float(max(time - _reading_s(track, clock) - floor, 0.0))
    if epoch in (track.epoch, track.former_epoch):
        return lag_s
    straggled = epoch == track.run_epoch and track.run_went_back and not track.run_frames
    return lag_s if straggled and track.epoch and lag_s <= LONGEST_STEP_S else math.nan


@inner
def _reading_s(track: Record, clock: int) -> float:
    return gps_seconds(clock) if track.gps else clock * (1.0 / COUNTS_PER_S)


@inner
def is_racing(track: Record) -> bool:
    """Frames come faster than they were heard, and from no known floor: a spool, or a replay."""
    return bool(track.gained_s > LIVE_S)


@inner
def may_have_stepped(track: Record, epoch: int) -> bool:
    """Whether a frame is of a run that went back, and has not become the floor yet."""
    return bool(epoch == track.run_epoch and track.run_frames and track.run_went_back)


@inner
def may_hide_step(track: Record, lag_s: float, time: float) -> bool:
    """Whether a frame's lag may be a step in a gap of its stream, which has not caught up since."""
    quiet = track.gapped > track.queue.empty_at - PAUSE_SHOWN_S
    return bool(quiet and lag_s > _LEAST_QUEUE_S and time > track.queue.empty_at)


@inner
def has_leapt(track: Record) -> bool:
    """Whether the latest floor is so far from the one before that the counter may be another."""
    return bool(abs(track.floor - track.former_floor) > LONGEST_STEP_S)


@inner
def _follows_step(track: Record, seconds: float, time: float, lag: float) -> bool:
    """Whether a long stream in order went back, and no frame since has been too prompt for that."""
    if track.ordered_frames < _ORDERED_FRAMES or not _is_orderly(track, time):
        return False
    if track.run_frames and track.run_went_back:
        return bool(lag > max(track.run_back_s, _JUMP_BACK_S) - _TOUCHING_S)
    return _went_back_s(track, seconds, time) > _JUMP_BACK_S


@inner
def _went_back_s(track: Record, seconds: float, time: float) -> float:
    """From the last frame's clock. A clock that only returns from a recent leap has not."""
    back_s = float(track.last_s - seconds)
    return 0.0 if back_s <= track.leap_s and time < track.leapt + PAUSE_SHOWN_S else back_s


@inner
def _stay(track: Record, seconds: float, time: float, lag: float) -> None:
    lag -= _lift(track, seconds, time, lag)
    elapsed = time - track.seen
    track.floor += min(lag, _DRIFT * elapsed)
    track.mean_lag_s += 0.03 * (max(lag, 0.0) - track.mean_lag_s)
    _explain(track, seconds, time)
    track.gained_s = min(track.gained_s - min(lag, 0.0), LIVE_S + 1.0)
    track.disorder_s = max(track.disorder_s - 0.05 * elapsed, track.newest - seconds, 0.0)
    if track.run_frames and track.run_went_back:
        track.orderly_from = time + _DISORDER_LASTS_S
    track.seen, track.newest, track.run_frames = time, max(track.newest, seconds), 0


@inner
def _explain(track: Record, seconds: float, time: float) -> None:
    """Note a frame that the floor accounts for, whether prompt or queued."""
    track.gained_s = max(track.gained_s - 0.5 * (time - track.last_time), 0.0)
    leap_s = seconds - track.last_s
    if leap_s > 0.5 * track.leap_s or time > track.leapt + PAUSE_SHOWN_S:
        track.leap_s, track.leapt = leap_s, time
    in_order = seconds > track.last_s - _ECHO_S
    track.ordered_frames = min(track.ordered_frames + 1, _ORDERED_FRAMES) * in_order
    track.last_s, track.last_time = seconds, time


@inner
def _lift(track: Record, seconds: float, time: float, lag: float) -> float:
    """Lift a floor that frames no longer touch. Returns by how much."""
    steps = not track.stepped and track.newest - seconds > track.disorder_s + _TOUCHING_S
    if lag <= _TOUCHING_S or (steps and track.disorder_s < _JUMP_BACK_S):
        _touch(track, time)
        track.stepped = lag > _TOUCHING_S
        return 0.0
    track.least_lag_s = lift_s = min(float(track.least_lag_s), lag)
    track.untouched_frames += 1
    waited = time - track.touched >= (_STEP_SHOWN_S if track.stepped else _QUEUE_LASTS_S)
    waited &= track.stepped or not queues.has_queue(track.queue, time)
    # Only between flushes, since the last frame of each is its fastest.
    if not (waited and track.untouched_frames >= _UNTOUCHED_FRAMES and time > track.seen):
        return 0.0
    track.floor, track.mean_lag_s = track.floor + lift_s, max(track.mean_lag_s - lift_s, 0.0)
    track.newest, track.disorder_s = seconds, 0.0
    _touch(track, time)
    queues.note_empty(track.queue, time)
    return lift_s


@inner
def _touch(track: Record, time: float) -> None:
    track.touched, track.least_lag_s, track.untouched_frames = time, math.inf, 0
    track.stepped = False


@inner
def _stray(track: Record, seconds: float, time: float, lag: float) -> int:
    offset = time - seconds
    from_run = offset - track.run_floor
    orderly = _is_orderly(track, time)
    went_back = _went_back_s(track, seconds, time) > (_JUMP_BACK_S if orderly else LIVE_S)
    went_back |= seconds < track.newest
    queued = track.epoch > 0 and lag > 0.0 and not went_back and not track.run_went_back
    was_behind = track.run_frames and track.run_floor - track.floor > LIVE_S
    if queued and was_behind and abs(from_run) > LIVE_S and time > track.run_since:
        queues.note_shown(track.queue)  # a quiet feed's blocks would take too long to show it
    going_on = track.run_frames and time - track.run_since < _LONGEST_RUN_S
    going_on = going_on and not (orderly and went_back and not track.run_went_back)
    if going_on and (abs(from_run) <= LIVE_S or (queued and from_run < 0.0)):
        track.run_frames += 1
        track.run_floor = min(track.run_floor, offset)
        if queued and offset < track.run_level - _JUMP_BACK_S:
            track.run_since, track.run_level = time, offset
    else:
        track.run_floor = track.run_level = offset
        track.run_since, track.run_frames = time, 1
        track.run_went_back, track.run_back_s = went_back, track.last_s - seconds
        track.run_carried = offset - (_queue_s(track, offset, time) if orderly * went_back else 0.0)
        track.run_epoch += 1
    if _run_is_floor(track, offset, time):
        track.run_floor = min(track.run_floor, track.run_carried)
        _adopt_run(track, seconds, time)
        return int(track.epoch)
    if track.epoch and lag > 0.0 and _is_delay(track, lag, time):
        _explain(track, seconds, time)
        track.mean_lag_s += 0.01 * (min(lag, LIVE_S) - track.mean_lag_s) * went_back
        return int(track.epoch)
    return int(track.run_epoch)


@inner
def _is_orderly(track: Record, time: float) -> bool:
    return bool(track.epoch and time > track.orderly_from and track.disorder_s < _TOUCHING_S)


@inner
def _queue_s(track: Record, offset: float, time: float) -> float:
    """How far behind the feed was as its clock stepped. A restart or a silence may end a queue."""
    lag_s = track.last_time - track.last_s - track.floor
    at_once = time < track.last_time + LIVE_S and offset - lag_s < track.floor + LONGEST_STEP_S
    queued = lag_s > _LEAST_QUEUE_S and time > track.queue.empty_at + LIVE_S
    return float(lag_s) if at_once and queued else 0.0


@inner
def _is_delay(track: Record, lag: float, time: float) -> bool:
    if not track.run_went_back:
        return True
    straggles = lag <= LIVE_S or (lag <= LONGEST_STEP_S and track.run_frames == 1)
    return bool(straggles and not _is_orderly(track, time))


@inner
def _run_is_floor(track: Record, offset: float, time: float) -> bool:
    rise, lasted = track.run_floor - track.floor, time - track.run_since
    if track.run_frames < 2:
        return False
    if not track.epoch or rise < 0.0:
        return True
    if track.run_went_back:
        return bool(rise > LONGEST_STEP_S or (track.run_frames > 2 and lasted >= _JUMP_BACK_S))
    if queues.has_queue(track.queue, time):
        return False
    level = offset - track.run_floor < _JUMP_BACK_S  # else a queue is still growing
    return bool(level and lasted >= (_QUEUE_LASTS_S if rise <= LIVE_S else PAUSE_SHOWN_S))


@inner
def _adopt_run(track: Record, seconds: float, time: float) -> None:
    if not track.epoch:
        track.mean_lag_s, track.orderly_from = LIVE_S / 3.0, max(track.orderly_from, time + LIVE_S)
    track.former_floor, track.former_epoch = track.floor, track.epoch
    track.floor, track.run_floor = track.run_floor, track.floor
    track.epoch, track.run_frames = track.run_epoch, 0
    track.adopted, track.seen, track.newest = time, time, seconds
    track.last_s, track.last_time = seconds, time
    _touch(track, time)


@inner
def _check_format(track: Record, clock: int, time: float) -> None:
    """Read as 12 MHz, a GPS stamp runs 89 times too fast. Two wrong rates running change format."""
    elapsed = time - track.probe_time
    draining = track.run_frames and not track.run_went_back and track.run_floor > track.floor
    if track.probe_clock == 0:
        from_utc = gps_seconds(clock) - (time - _DAY_S * math.floor(time / _DAY_S))
        track.gps = abs(from_utc) < 20.0
    else:
        if track.gps:
            wrong = abs((clock - track.probe_clock) / COUNTS_PER_S - elapsed) < LIVE_S
            wrong &= not queues.kept_time(track.queue, track.adopted)  # else its line may crawl
            wrong |= time < track.not_gps_until
        else:
            step = gps_seconds(clock) - gps_seconds(track.probe_clock)
            wrong = 0.5 * elapsed < step < 1.5 * elapsed and time > track.not_gps_until
            wrong = wrong and not (track.epoch and draining)  # a backlog can come at any speed
        if wrong and track.format_doubted:
            track.gps = not track.gps
            forget(track)
        track.format_doubted = wrong and not track.format_doubted
    track.probe_clock, track.probe_time = clock, time
