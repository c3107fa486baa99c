"""Gives lines to the clocks that have none, joins islands, and finds misplaced sites.

All three are one step: fit a clock to its recent copies, as the largest island nearby times them.
An island begins with two clocks that agree, and grows outwards through the window's messages.
"""

import math
from enum import Enum
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.geo import LIGHT_M_S, distance_m
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.judging.timing.ranges import MAX_RANGES, RANGE
from skywatch.core.learning.clocks import ties
from skywatch.core.learning.clocks.consensus import WITNESS
from skywatch.core.learning.clocks.history import (
    HISTORY_S,
    best_island,
    companion,
    drop_false,
    recall,
    take_pegs,
)
from skywatch.core.learning.clocks.line import (
    FEWEST_PEGS,
    MAX_PEGS,
    PEG,
    Line,
    fit_line,
    fit_site,
)
from skywatch.core.learning.clocks.tracks import (
    FEWEST_VOUCHERS,
    MAX_NOISE_M,
    MOVED,
    MOVED_M,
    USUAL_NOISE_M,
    VOUCHERS,
    begin,
    is_fresh,
    note_move,
)
from skywatch.core.learning.clocks.window import MAX_COPIES, Window, copy_at, message_of, point_of
from skywatch.core.model.clocks import Proof

_MOST_COPIES: Final = 256
_FITS_A_ROUND: Final = 8000
"""About a third of a second. A calibrator that falls far behind loses samples, and starts again."""
_TRIES: Final = 4  # for one clock in one second, as its neighbours gain lines
_LONGEST_RETRY_S: Final = 10.0
_HELD_S: Final = 1.0  # of copies since a jump. A slow feed's wait is over before they have come.
_REVIEW_S: Final = 20.0
_SITE_AIRCRAFT: Final = 6  # twice what a site and an offset need
_SITE_M: Final = 100.0  # the least shift worth making
_VAGUE_SITE_M: Final = 400.0
_BETTER: Final = 3.0  # in variance


class _Aim(Enum):
    NOTHING = 0
    LINE = 1
    SITE = 2  # and a line there
    BRIDGE = 3  # to a larger island


class Scratch(NamedTuple):
    """Working space, since compiled code here allocates nothing."""

    serials: Array
    witnesses: Array
    pegs: Array
    work: Array
    queue: Array
    ranges: Array


def new_scratch(receivers: int) -> Scratch:
    return Scratch(
        np.zeros(_MOST_COPIES, np.int64),
        np.zeros(MAX_COPIES, WITNESS),
        np.zeros(MAX_PEGS, PEG),
        np.zeros(MAX_PEGS),
        np.zeros(receivers * _TRIES + 1, np.int64),
        np.zeros(MAX_RANGES + 1, RANGE),
    )


@kernel
def acquire(
    window: Window, tracks: Array, due: Array, unused_island: int, now: float, scratch: Scratch
) -> None:
    """Try a fit for each receiver in `due`, and for the neighbours that it brings within reach.

    Those that are within reach when the round's fits run out stay `queued`.
    """
    fits = 0
    for first in due:
        scratch.queue[0], head, tail = first, 0, int(tracks[first].tries == 0)
        while head < tail:
            if fits == _FITS_A_ROUND:
                return
            receiver, head, fits = scratch.queue[head], head + 1, fits + 1
            track = tracks[receiver]
            track.queued, track.tries = False, track.tries + 1
            serials = scratch.serials[: recall(window, track, now, HISTORY_S, scratch.serials)]
            serials = serials[: drop_false(window, serials)]
            if len(serials) < FEWEST_PEGS or track.heard < track.since + _HELD_S:
                continue
            island, ruler = best_island(window, tracks, serials, receiver), 0
            if not island and not track.island and track.tries == 1:
                ruler = companion(window, tracks, serials, receiver)
            if ruler:
                island, unused_island = unused_island, unused_island + 1
                _found_island(window, tracks, ruler, island)
            if _try_fit(window, tracks, receiver, serials, island, now, scratch):
                tail = _enqueue_neighbours(window, tracks, serials, now, scratch.queue, tail)
            elif ruler:  # if every clock is useless, try seldom, and not all in one second
                tracks[copy_at(window, ruler).receiver].island = 0
                track.due += min(track.failures // 3 * (2 + receiver % 7), _LONGEST_RETRY_S * 2.0)


@inner
def _found_island(window: Window, tracks: Array, serial: int, island: int) -> None:
    """Let this copy's clock define a new island's time."""
    copy = copy_at(window, serial)
    track = tracks[copy.receiver]
    begin(track, island, message_of(window, serial).time, copy.reading_s)
    ties.begin(track.ties, point_of(track))
    track.island_s, track.rate, track.noise_m2 = 0.0, 1.0, USUAL_NOISE_M**2
    track.offset_m2, track.cross_m2_s, track.rate_m2_s2 = 50.0**2, 0.0, 10.0**2


@inner
def _try_fit(
    window: Window,
    tracks: Array,
    receiver: int,
    serials: Array,
    island: int,
    now: float,
    scratch: Scratch,
) -> bool:
    """Returns whether the clock gained a line."""
    track = tracks[receiver]
    aim = _choose_aim(track, island, now)
    if aim == _Aim.NOTHING:
        return False
    # Aircraft shifted together look just like a shifted site. So a site is fitted only to
    # positions that the other receivers fix by themselves.
    resite = aim == _Aim.SITE
    witnesses, pegs, work = scratch.witnesses, scratch.pegs, scratch.work
    pegs = pegs[: take_pegs(window, tracks, serials, island, not resite, witnesses, pegs)]
    if len(pegs) < FEWEST_PEGS * (1 + resite):
        _postpone(track, now, resite)
        return False
    if resite:
        line = fit_site(pegs, point_of(track), work)
    else:
        line = fit_line(pegs, point_of(track), 0.0, False, work)
    if not _is_sound(line, len(pegs)) or (resite and not _has_moved(track, line, pegs, work)):
        _postpone(track, now, resite or not line.noise_m2 < MAX_NOISE_M**2)
        return False
    reading_s = copy_at(window, serials[0]).reading_s
    if aim == _Aim.BRIDGE:
        _merge(tracks, track, line, reading_s, island)
        return False
    if resite and track.proof == Proof.PROVEN.value:
        track.disputed = True  # its neighbours may be forgers, so a survey must agree
        track.rival[0], track.rival[1], track.rival[2] = line.site
        _postpone(track, now, True)
        return False
    if resite:
        note_move(track, distance_m(line.site, point_of(track)), line.site_m2)
        each_way_m2 = line.site_m2 / 2.0 * line.agreeing / line.aircraft  # each repeats its errors
        track.site_m2[0], track.site_m2[1], track.site_m2[2] = each_way_m2, 0.0, each_way_m2
    begin(track, island, message_of(window, serials[0]).time, reading_s)
    _adopt(track, line)
    ties.begin(track.ties, line.site)
    track.due = now + _REVIEW_S / 4.0
    return True


@inner
def _choose_aim(track: Record, island: int, now: float) -> _Aim:
    """What a fit against this island would be for."""
    if island and track.island != island and not is_fresh(track, now):
        track.island = 0  # nothing ties it to its own island, so it can be no bridge
    if not track.island:
        return _Aim.NOTHING if not island else _Aim.SITE if track.failures % 3 == 1 else _Aim.LINE
    if 0 < island < track.island:
        track.due = now + 2.0
        return _Aim.BRIDGE
    track.due = now + _REVIEW_S / (2.0 if track.moves > MOVED else 1.0)
    noisy = track.noise_m2 > USUAL_NOISE_M**2
    return _Aim.SITE if noisy and island == track.island else _Aim.NOTHING


@inner
def _postpone(track: Record, now: float, failed: bool) -> None:
    """Back off from a clock that has no line, if the fit failed for more than want of pegs."""
    if failed and not track.island and track.tries == 1:
        track.failures += 1
        track.due = now + min(1.5 ** min(track.failures, 10) - 1.5, _LONGEST_RETRY_S)


@inner
def _is_sound(line: Line, pegs: int) -> bool:
    """Most pegs agree, from enough aircraft, and the line will still hold in two seconds."""
    ahead_m2 = line.offset_m2 + 4.0 * line.cross_m2_s + 4.0 * line.rate_m2_s2
    return (
        line.noise_m2 < MAX_NOISE_M**2
        and line.agreeing >= max(FEWEST_PEGS, 0.65 * pegs)
        and line.aircraft >= FEWEST_VOUCHERS
        and ahead_m2 < 120.0**2 + line.noise_m2
    )


@inner
def _has_moved(track: Record, line: Line, pegs: Array, work: Array) -> bool:
    """A survey is finer than this search, so its place is left only for one that is far better."""
    shift_m = distance_m(line.site, point_of(track))
    if track.proof >= Proof.SURVEYED.value and (
        shift_m < MOVED_M
        or fit_line(pegs, point_of(track), 0.0, False, work).noise_m2 < _BETTER * line.noise_m2
    ):
        return False
    return (
        line.aircraft >= _SITE_AIRCRAFT
        and line.site_m2 < _VAGUE_SITE_M**2
        and shift_m > math.sqrt(_SITE_M**2 + 16.0 * line.site_m2)
    )


@inner
def _adopt(track: Record, line: Line) -> None:
    track.island_s, track.rate = line.offset_m / LIGHT_M_S, 1.0 + line.rate_m_s / LIGHT_M_S
    track.x, track.y, track.z = line.site
    track.noise_m2, track.failures = line.noise_m2, 0
    # The pegs share the errors of a few aircraft and neighbours, which the fit cannot know.
    track.offset_m2, track.cross_m2_s = 3.0 * line.offset_m2, 3.0 * line.cross_m2_s
    track.rate_m2_s2 = 3.0 * line.rate_m2_s2


@inner
def _merge(tracks: Array, bridge: Record, line: Line, reading_s: float, into: int) -> None:
    """Move the bridge's whole island onto the time of another, in which `line` fits it."""
    if line.aircraft <= VOUCHERS or line.noise_m2 > 4.0 * bridge.noise_m2 + _SITE_M**2:
        return
    island = bridge.island
    pivot_s = bridge.island_s + (reading_s - bridge.reading_s) * bridge.rate
    stretch = (1.0 + line.rate_m_s / LIGHT_M_S) / bridge.rate
    for track in tracks:
        if track.island == island:
            track.island_s = line.offset_m / LIGHT_M_S + (track.island_s - pivot_s) * stretch
            track.island, track.rate = into, track.rate * stretch
            track.offset_m2 += 3.0 * line.offset_m2
            track.rate_m2_s2 += 3.0 * line.rate_m2_s2


@inner
def _enqueue_neighbours(
    window: Window, tracks: Array, serials: Array, now: float, queue: Array, tail: int
) -> int:
    for serial in serials:
        message = message_of(window, serial)
        for other in range(message.first, message.first + message.count):
            receiver = copy_at(window, other).receiver
            peer = tracks[receiver]
            ready = peer.due <= now or (peer.tries > 0 and not peer.failures)
            if ready and not (peer.island or peer.queued) and peer.tries < _TRIES:
                peer.queued, queue[tail], tail = True, receiver, tail + 1
    return tail
