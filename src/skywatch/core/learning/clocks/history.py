"""One clock's recent copies: who else heard those messages, and how the others time them."""

from typing import Final

from skywatch.base.geo import LIGHT_M_S, east_north_up
from skywatch.base.jit import Array, Record, inner
from skywatch.core.learning.clocks.consensus import FIXING, agree, expected, gather, located, sight
from skywatch.core.learning.clocks.line import FEWEST_PEGS, MAX_PEGS
from skywatch.core.learning.clocks.window import (
    DISORDER_S,
    Basis,
    Window,
    copy_at,
    is_kept,
    message_of,
    point_of,
)
from skywatch.core.model.clocks import is_echoed

HISTORY_S: Final = 30.0
_VAGUE_M: Final = 400.0  # a peg less sure than this is no use


@inner
def recall(window: Window, track: Record, now: float, span_s: float, serials: Array) -> int:
    """Fill in and count the serial numbers of the clock's copies, newest first."""
    count, serial = 0, track.latest
    start = max(track.since, now - span_s)
    while count < len(serials) and is_kept(window, serial):
        message = message_of(window, serial)
        if message.time < start - DISORDER_S:
            break
        if message.time > start:
            serials[count] = serial
            count += 1
        serial = copy_at(window, serial).previous
    return count


@inner
def drop_false(window: Window, serials: Array) -> int:
    """Keep and count the copies whose messages have a position."""
    count = 0
    for serial in serials:
        serials[count] = serial
        count += message_of(window, serial).basis != Basis.FALSE.value
    return count


@inner
def best_island(window: Window, tracks: Array, serials: Array, receiver: int) -> int:
    """The largest island that heard enough of these messages for a fit, or 0."""
    island = 0
    while True:
        shared = following = 0
        for serial in serials:
            message, present = message_of(window, serial), False
            for other in range(message.first, message.first + message.count):
                peer = copy_at(window, other).receiver
                theirs = tracks[peer].island if peer != receiver else 0
                present |= theirs == island
                if theirs > island and (theirs < following or not following):
                    following = theirs
            shared += present
        if island and shared >= FEWEST_PEGS:
            return island
        if not following:
            return 0
        island = following


@inner
def companion(window: Window, tracks: Array, serials: Array, receiver: int) -> int:
    """A copy from a clock with no line that hears many of these messages too, or 0.

    The choice changes with each failure, since the fault may have been the companion's.
    """
    message = message_of(window, serials[tracks[receiver].failures * 5 % len(serials)])
    best, best_score = 0, 0.0
    for serial in range(message.first, message.first + message.count):
        peer = copy_at(window, serial).receiver
        track = tracks[peer]
        if peer != receiver and not track.island and message.time > track.since:
            score = _times_heard(window, serials[:MAX_PEGS], peer) / (2.0 + track.failures)
            if score > best_score:
                best, best_score = serial, score
    return best


@inner
def _times_heard(window: Window, serials: Array, peer: int) -> int:
    count = 0
    for serial in serials:
        message = message_of(window, serial)
        for other in range(message.first, message.first + message.count):
            count += copy_at(window, other).receiver == peer
    return count


@inner
def _company(window: Window, tracks: Array, serial: int, island: int) -> int:
    """How many other copies of this copy's message are from an island."""
    message, count = message_of(window, serial), 0
    for other in range(message.first, message.first + message.count):
        count += other != serial and tracks[copy_at(window, other).receiver].island == island
    return count


@inner
def take_pegs(
    window: Window,
    tracks: Array,
    serials: Array,
    island: int,
    believe: bool,
    witnesses: Array,
    pegs: Array,
) -> int:
    """Fill in and count pegs: these copies, as timed by the other clocks of an island."""
    fewest = 1 if believe else FIXING
    shared = count = credit = 0
    for serial in serials:
        shared += _company(window, tracks, serial, island) >= fewest
    for serial in serials:
        credit += MAX_PEGS * (_company(window, tracks, serial, island) >= fewest)
        if credit < max(shared, MAX_PEGS):  # too many are thinned evenly
            continue
        credit -= max(shared, MAX_PEGS)
        copy, message = copy_at(window, serial), message_of(window, serial)
        others = witnesses[: gather(window, tracks, message, island, copy.receiver, witnesses)]
        believed = believe and message.basis == Basis.BELIEVED.value
        if len(others) < (1 if believed else FIXING):
            continue
        fit = agree(message, others, believed)
        if fit.agreeing:
            axes, track = east_north_up(point_of(message)), tracks[copy.receiver]
            _, east, north, up = sight(message, track, axes)
            if is_echoed(track, east, north):
                continue
            peg = pegs[count]
            peg.variance_m2 = expected(fit, east, north)[1] + (up * message.height_m) ** 2
            (peg.x, peg.y, peg.z), sent_m = located(fit, message, axes)
            peg.elapsed_s = copy.reading_s - copy_at(window, serials[0]).reading_s
            peg.sent_m, peg.aircraft = sent_m - peg.elapsed_s * LIGHT_M_S, message.aircraft
            count += peg.variance_m2 < _VAGUE_M**2
    return count
