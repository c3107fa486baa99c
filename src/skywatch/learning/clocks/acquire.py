"""Gives lines to the clocks that have none, and joins islands that share enough aircraft.

An island begins with two clocks that agree, and grows outwards through the window's messages.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.geo import LIGHT_M_S, Point, distance_m, dot, east_north_up, moved
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.learning.clocks.consensus import WITNESS, agree, expected, gather, located, sight
from skywatch.learning.clocks.line import MARK, MAX_MARKS, Line, fit_line, fit_site
from skywatch.learning.clocks.tracks import MAX_NOISE_M, VOUCHERS, WANDER_M2_S3
from skywatch.learning.clocks.window import MAX_COPIES, Window, copy_at, is_kept, point_of

_HISTORY_S: Final = 30.0
_MOST_COPIES: Final = 1024
_FEWEST_MARKS: Final = 12
_SHORTEST_SPAN_S: Final = 2.0
_VAGUE_M: Final = 400.0  # a mark less sure than this is no use
_LONGEST_RETRY_S: Final = 12.0
_TRIES: Final = 4  # for one clock in one second, as its neighbours gain lines
_SITE_AIRCRAFT: Final = 8
_SITE_CHECK_S: Final = 30.0
_SUSPICIOUS_NOISE_M: Final = 70.0
_MISPLACED_M: Final = 100.0


class Scratch(NamedTuple):
    serials: Array  # the copies of the clock in hand, newest first
    witnesses: Array
    marks: Array
    work: Array
    queue: Array


def new_scratch(receivers: int) -> Scratch:
    return Scratch(
        np.zeros(_MOST_COPIES, np.int64),
        np.zeros(MAX_COPIES, WITNESS),
        np.zeros(MAX_MARKS, MARK),
        np.zeros(MAX_MARKS),
        np.zeros(receivers * _TRIES + 1, np.int64),
    )


@kernel
def acquire(
    window: Window, tracks: Array, places: Array, due: Array, islands: int, now: float, s: Scratch
) -> None:
    """Try a fit for each receiver in `due`, and for the neighbours that it brings within reach."""
    for first in due:
        s.queue[0], head, tail = first, 0, int(tracks[first].tries == 0)
        while head < tail:
            receiver, head = s.queue[head], head + 1
            track = tracks[receiver]
            track.queued, track.tries = False, track.tries + 1
            serials = s.serials[: _recent(window, track, now, s.serials)]
            island = _best_island(window, tracks, serials, receiver)
            if track.island:
                _review(window, tracks, places[receiver], receiver, serials, island, now, s)
                continue
            ruler = -1
            if not island:
                ruler, island = (
                    _appoint_ruler(window, tracks, serials, receiver, islands + 1),
                    islands + 1,
                )
            if _lock(window, tracks, places[receiver], receiver, serials, island, now, s):
                islands = max(islands, island)
                tail = _enqueue_neighbours(window, tracks, serials, now, s.queue, tail)
            elif ruler >= 0:
                tracks[ruler].island = 0


@inner
def _recent(window: Window, track: Record, now: float, serials: Array) -> int:
    """Up to MAX_MARKS of the clock's copies, spread over its recent past."""
    count, serial = 0, track.latest
    start = max(track.since, now - _HISTORY_S)
    while count < len(serials) and is_kept(window, serial):
        copy = copy_at(window, serial)
        message = window.messages[copy.message]
        if message.time < start - 3.0:  # samples come out of order by less than this
            break
        if message.time > start and not message.doubted:
            serials[count], count = serial, count + 1
        serial = copy.previous
    kept = min(count, MAX_MARKS)
    for index in range(kept):
        serials[index] = serials[index * count // kept]
    return kept


@inner
def _best_island(window: Window, tracks: Array, serials: Array, receiver: int) -> int:
    """The largest island that shares enough of these messages, else any that shares one."""
    island = fallback = 0
    while True:
        shared, following = 0, 0
        for serial in serials:
            message, present = window.messages[copy_at(window, serial).message], False
            for other in range(message.first, message.first + message.count):
                peer = copy_at(window, other).receiver
                theirs = tracks[peer].island if peer != receiver else 0
                present |= theirs == island
                if theirs > island and (theirs < following or not following):
                    following = theirs
            shared += present
        if island and shared >= _FEWEST_MARKS:
            return island
        if not following:
            return fallback
        island = following


@inner
def _appoint_ruler(
    window: Window, tracks: Array, serials: Array, receiver: int, island: int
) -> int:
    """Let a frequent companion's clock define a new island's time. Each attempt picks another."""
    turn = tracks[receiver].failures
    best, best_shared = -1, _FEWEST_MARKS - 1
    if len(serials) < _FEWEST_MARKS:
        return best
    message = window.messages[copy_at(window, serials[turn * 5 % len(serials)]).message]
    reading_s = 0.0
    for other in range(message.first, message.first + message.count):
        copy = copy_at(window, other)
        peer = tracks[copy.receiver]
        if copy.receiver != receiver and not peer.island and message.time > peer.since:
            shared = _shared(window, serials, copy.receiver) // (1 + peer.failures // 2)
            if shared > best_shared or best < 0:
                best, best_shared, reading_s = copy.receiver, shared, copy.reading_s
    if best >= 0:
        ruler = tracks[best]
        _start(ruler, island, message.time)
        ruler.reading_s, ruler.island_s, ruler.rate = reading_s, 0.0, 1.0
        ruler.offset_m2, ruler.cross_m2_s, ruler.rate_m2_s2 = 50.0**2, 0.0, 10.0**2
        ruler.noise_m2 = _SUSPICIOUS_NOISE_M**2
    return best


@inner
def _shared(window: Window, serials: Array, peer: int) -> int:
    count = 0
    for serial in serials:
        message = window.messages[copy_at(window, serial).message]
        for other in range(message.first, message.first + message.count):
            count += copy_at(window, other).receiver == peer
    return count


@inner
def _mark(
    window: Window, tracks: Array, serials: Array, island: int, believe: bool, s: Scratch
) -> int:
    """Time these copies by the other clocks of an island."""
    count = 0
    for serial in serials:
        copy = copy_at(window, serial)
        message = window.messages[copy.message]
        others = s.witnesses[: gather(window, tracks, message, island, copy.receiver, s.witnesses)]
        if len(others) < (1 if believe else 3):
            continue
        fit = agree(message, others, believe)
        if not fit.agreeing:
            continue
        _, east, north, height_m2 = sight(
            message, tracks[copy.receiver], east_north_up(point_of(message))
        )
        mark = s.marks[count]
        mark.variance_m2 = expected(fit, east, north)[1] + height_m2
        (mark.x, mark.y, mark.z), sent_m = located(fit, message)
        mark.elapsed_s = copy.reading_s - copy_at(window, serials[0]).reading_s
        mark.sent_m, mark.aircraft = sent_m - mark.elapsed_s * LIGHT_M_S, message.aircraft
        count += mark.variance_m2 < _VAGUE_M**2
    return count


@inner
def _is_sound(line: Line, marks: int, aircraft: int) -> bool:
    """Most marks agree, from enough aircraft, and the line will still hold in a few seconds."""
    ahead_m2 = line.offset_m2 + 4.0 * line.cross_m2_s + 4.0 * line.rate_m2_s2
    return (
        line.noise_m2 < MAX_NOISE_M**2
        and line.agreeing >= max(_FEWEST_MARKS, 0.65 * marks)
        and line.aircraft >= aircraft
        and ahead_m2 < 120.0**2 + line.noise_m2
    )


@inner
def _lock(
    window: Window,
    tracks: Array,
    place: Record,
    receiver: int,
    serials: Array,
    island: int,
    now: float,
    s: Scratch,
) -> bool:
    track = tracks[receiver]
    marks = s.marks[: _mark(window, tracks, serials, island, True, s)]
    if len(marks) < _FEWEST_MARKS:
        track.due = now + (0.0 if len(serials) < _FEWEST_MARKS else 1.0)
        return False
    line = fit_line(marks, point_of(track), s.work)
    if not _is_sound(line, len(marks), VOUCHERS) and not line.noise_m2 < MAX_NOISE_M**2:
        found = track.failures > 0 and _resite(
            window, tracks, place, receiver, serials, island, line.noise_m2, s
        )
        if not found and track.tries == 1:
            track.failures += 1
            track.due = now + min(1.5**track.failures - 1.5, _LONGEST_RETRY_S)
        return found
    if not _is_sound(line, len(marks), VOUCHERS):
        return False
    _adopt(window, track, line, serials[0], island)
    track.due = now + 5.0
    return True


@inner
def _review(
    window: Window,
    tracks: Array,
    place: Record,
    receiver: int,
    serials: Array,
    island: int,
    now: float,
    s: Scratch,
) -> None:
    """Join a clock's island to a larger one that it borders, or else check its site."""
    track = tracks[receiver]
    track.due = now + (2.0 if track.borders else _SITE_CHECK_S)
    if 0 < island < track.island:
        marks = s.marks[: _mark(window, tracks, serials, island, True, s)]
        if len(marks) >= _FEWEST_MARKS:
            line = fit_line(marks, point_of(track), s.work)
            if (
                _is_sound(line, len(marks), VOUCHERS + 1)
                and line.noise_m2 < 4.0 * track.noise_m2 + 100.0**2
            ):
                _merge(window, tracks, receiver, line, serials[0], island)
    elif track.noise_m2 > _SUSPICIOUS_NOISE_M**2:
        _resite(window, tracks, place, receiver, serials, track.island, track.noise_m2, s)


@inner
def _resite(
    window: Window,
    tracks: Array,
    place: Record,
    receiver: int,
    serials: Array,
    island: int,
    noise_m2: float,
    s: Scratch,
) -> bool:
    """Move the site if that clearly fits better.

    Aircraft shifted together look just like a shifted site, so only positions that the other
    receivers fix by themselves are used.
    """
    track = tracks[receiver]
    marks = s.marks[: _mark(window, tracks, serials, island, False, s)]
    if len(marks) < 2 * _FEWEST_MARKS:
        return False
    line = fit_site(marks, _starting_site(marks, track, noise_m2), s.work)
    shift_m2 = distance_m(line.site, point_of(track)) ** 2
    if not (
        _is_sound(line, len(marks), _SITE_AIRCRAFT)
        and line.site_m2 < 150.0**2
        and shift_m2 > _MISPLACED_M**2 + 16.0 * line.site_m2
    ):
        return False
    track.moves += 1.0
    track.x, track.y, track.z = line.site
    _adopt(window, track, line, serials[0], island)
    return True


@inner
def _starting_site(marks: Array, track: Record, noise_m2: float) -> Point:
    """The present site, unless nothing fits there: then the ground amid the aircraft heard."""
    site, middle = point_of(track), (0.0, 0.0, 0.0)
    for mark in marks:
        middle = moved(middle, point_of(mark), 1.0 / len(marks))
    if distance_m(site, middle) < 250e3:
        return site
    return moved((0.0, 0.0, 0.0), middle, math.sqrt(dot(site, site) / dot(middle, middle)))


@inner
def _start(track: Record, island: int, time: float) -> None:
    """Begin a line. It is not published until new messages vouch for it."""
    track.island, track.anchored = island, time
    track.early = track.late = track.wild = track.lag_m = 0.0
    track.checks, track.wander_m2_s3 = 8.0, max(track.wander_m2_s3, WANDER_M2_S3)
    for place in range(VOUCHERS):
        track.vouchers[place], track.vouched[place] = 0, -math.inf


@inner
def _adopt(window: Window, track: Record, line: Line, serial: int, island: int) -> None:
    copy = copy_at(window, serial)
    _start(track, island, window.messages[copy.message].time)
    track.reading_s, track.island_s = copy.reading_s, line.offset_m / LIGHT_M_S
    track.rate, track.noise_m2 = 1.0 + line.rate_m_s / LIGHT_M_S, line.noise_m2
    # The marks share the errors of a few aircraft and neighbours, which the fit cannot know.
    track.offset_m2, track.cross_m2_s = 3.0 * line.offset_m2, 3.0 * line.cross_m2_s
    track.rate_m2_s2, track.failures = 3.0 * line.rate_m2_s2, 0


@inner
def _merge(
    window: Window, tracks: Array, receiver: int, line: Line, serial: int, into: int
) -> None:
    """Move a whole island onto the time of another, in which `line` fits one of its clocks."""
    bridge, copy = tracks[receiver], copy_at(window, serial)
    island = bridge.island
    pivot_s = bridge.island_s + (copy.reading_s - bridge.reading_s) * bridge.rate
    stretch = (1.0 + line.rate_m_s / LIGHT_M_S) / bridge.rate
    for track in tracks:
        if track.island == island:
            track.island_s = line.offset_m / LIGHT_M_S + (track.island_s - pivot_s) * stretch
            track.island, track.rate, track.borders = into, track.rate * stretch, False
            track.offset_m2 += line.offset_m2
            track.rate_m2_s2 += line.rate_m2_s2


@inner
def _enqueue_neighbours(
    window: Window, tracks: Array, serials: Array, now: float, queue: Array, tail: int
) -> int:
    for serial in serials:
        message = window.messages[copy_at(window, serial).message]
        for other in range(message.first, message.first + message.count):
            receiver = copy_at(window, other).receiver
            peer = tracks[receiver]
            waiting = peer.due <= now or peer.tries > 0
            if waiting and not (peer.island or peer.queued) and peer.tries < _TRIES:
                peer.queued, queue[tail], tail = True, receiver, tail + 1
    return tail
