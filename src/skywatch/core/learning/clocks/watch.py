"""Checks each new message against the clocks as they stand, before it can change them."""

import math
from typing import Final

from skywatch.base.cache import prefetch
from skywatch.base.geo import distance_m
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.judging.timing import fix
from skywatch.core.engine.judging.timing.ranges import altitude_m
from skywatch.core.learning.clocks import bearings, succession, ties, vantage
from skywatch.core.learning.clocks.acquire import Scratch
from skywatch.core.learning.clocks.adjust import add_terms
from skywatch.core.learning.clocks.collusion import note_dissent
from skywatch.core.learning.clocks.consensus import (
    FIXING,
    OUTLIER_SIGMAS,
    Consensus,
    against_others,
    agree,
    as_claimed,
    gather,
    refit,
    relocate,
    unclaimed,
)
from skywatch.core.learning.clocks.islands import link
from skywatch.core.learning.clocks.tracks import (
    MIN_NOISE_M,
    TRACK,
    VOUCHERS,
    is_fresh,
    lose,
    site_error_m,
)
from skywatch.core.learning.clocks.window import (
    Basis,
    Window,
    copy_at,
    is_kept,
    message_at,
    point_of,
)

_TRACK_BYTES: Final = TRACK.itemsize
_STEP_M: Final = 300.0  # the smallest step looked for: a microsecond
_ALARM_NATS: Final = 12.5
_MOST_NATS: Final = 3.2  # from one ordinary copy, so that it takes four to raise the alarm
_TELLING_M: Final = 250.0  # the others must fix the time this well for a copy to vouch
_TELLING_LOCATED_M: Final = 600.0  # in a siege there is nothing better
WARY_M: Final = 400.0  # the error allowed to every claim that corrects a clock
_OUTLIER_MEMORY: Final = 128.0  # copies
_PLACED_M, _ANY_HEIGHT_M = 60.0, 3000.0  # so that only a clear fault leaves no place
_STALE_S: Final = 1.0
_RESTART_S: Final = 10.0  # the most that a counter may slip against server time


@kernel
def watch(
    window: Window,
    tracks: Array,
    sectors: Array,
    first: int,
    scratch: Scratch,
    terms: Array,
    unknowns: Array,
) -> int:
    """Check the messages from serial number `first` on. Returns how many `terms` they gave."""
    count, last, witnesses = 0, window.written[0].messages, scratch.witnesses
    for serial in range(max(first, last - len(window.messages)), last):
        message = message_at(window, serial)
        if not is_kept(window, message.first):
            continue
        _fetch_tracks(window, tracks, message_at(window, min(serial + 1, last - 1)))
        _check_counters(window, tracks, message)
        island = _next_island(window, tracks, message, 0)
        if island and message.basis == Basis.LOCATED.value:
            relocate(window, tracks, message, island, witnesses)
        while island and message.basis != Basis.FALSE.value:
            present = witnesses[: gather(window, tracks, message, island, -1, witnesses)]
            island = _next_island(window, tracks, message, island)
            if len(present) < _fewest_to_teach(message):
                continue
            fit = agree(message, present, message.basis == Basis.BELIEVED.value)
            if fit.agreeing:
                message.support = _support(tracks, present, fit)
                wary = refit(present, fit, WARY_M)
                note_dissent(tracks, message, present, fit)
                _judge(tracks, message, present, fit, wary)
                add_terms(terms[count:], unknowns, present, wary, message.time)
                count += fit.agreeing
            elif _fit_no_place(tracks, message, present, scratch.ranges):
                _accuse_all(tracks, message, present)
            agreeing = _agreeing(present)
            if message.basis == Basis.BELIEVED.value:
                bearings.note(sectors, tracks, message, present, as_claimed(message, present, fit))
            if fit.agreeing:
                _note_fixed(tracks, message, present, agreeing)
    return count


@inner
def _fewest_to_teach(message: Record) -> int:
    """With no claim to believe, three clocks place the aircraft and have nothing left to learn."""
    return 2 if message.basis == Basis.BELIEVED.value else FIXING + 1


@inner
def _fetch_tracks(window: Window, tracks: Array, message: Record) -> None:
    for serial in range(message.first, message.first + message.count):
        prefetch(tracks[copy_at(window, serial).receiver], 0, _TRACK_BYTES)


@inner
def _check_counters(window: Window, tracks: Array, message: Record) -> None:
    """Catch restarts and wraps, even those that neighbours share, as GPS clocks do at midnight."""
    for serial in range(message.first, message.first + message.count):
        copy = copy_at(window, serial)
        track = tracks[copy.receiver]
        if track.inherited:
            succession.date(track, copy.reading_s, message.time)
        slip_s = copy.reading_s - track.reading_s - (message.time - track.anchored)
        if message.time > track.since and abs(slip_s) > _RESTART_S:
            track.published_island = 0
            track.wild += 3.0 * _MOST_NATS
            _sound_alarm(track, message.time)


@inner
def _next_island(window: Window, tracks: Array, message: Record, after: int) -> int:
    """The message's largest island that is smaller than `after`, or 0."""
    found = 0
    for serial in range(message.first, message.first + message.count):
        track = tracks[copy_at(window, serial).receiver]
        if track.island > after:
            track.borders |= after > 0
            found = min(found, track.island) if found else track.island
    return found


@inner
def _support(tracks: Array, witnesses: Array, fit: Consensus) -> int:
    """Doubted sites put honest aircraft elsewhere too, and would keep them from their survey."""
    if not fit.loose:
        return int(fit.agreeing >= FIXING)
    placed = 0
    for witness in witnesses:
        placed += witness.agrees and not tracks[witness.receiver].blur_m
    return -int(placed >= FIXING)


@inner
def _judge(
    tracks: Array, message: Record, witnesses: Array, fit: Consensus, wary: Consensus
) -> None:
    telling_m = _TELLING_LOCATED_M if message.basis == Basis.LOCATED.value else _TELLING_M
    for witness in witnesses:
        track = tracks[witness.receiver]
        late_m, variance_m2 = against_others(fit, witness)
        witness.confirms = witness.agrees and variance_m2 < telling_m**2 + 3.0 * track.noise_m2
        if not witness.agrees:
            _accuse(track, message, late_m, variance_m2, fit)
        elif witness.confirms:
            _weigh_step(track, message, late_m, variance_m2)
            _learn_noise(track, *against_others(wary, witness))
            _vouch(track, message, not fit.loose)
            if message.basis == Basis.LOCATED.value and fit.agreeing <= FIXING + 1:
                _loosen_if_stepped(track)
        _sound_alarm(track, message.time)
    link(tracks, witnesses)
    if not fit.loose or message.basis == Basis.LOCATED.value:
        ties.note(tracks, witnesses, not fit.loose)
    vantage.note(tracks, witnesses, fit.sent_m, not fit.loose)


@inner
def _agreeing(witnesses: Array) -> int:
    """Returns a bit for each witness that agrees."""
    agreeing = 0
    for index, witness in enumerate(witnesses):
        agreeing |= witness.agrees << index
    return agreeing


@inner
def _note_fixed(tracks: Array, message: Record, witnesses: Array, agreeing: int) -> None:
    """Try the clocks that lack a third voucher against those that have one, with no claim.

    This spoils the witnesses.
    """
    fresh = lacking = 0
    for index, witness in enumerate(witnesses):
        sound = is_fresh(tracks[witness.receiver], message.time)
        witness.confirms, witness.agrees = witness.confirms and not sound, sound & agreeing >> index
        fresh, lacking = fresh + witness.agrees, lacking + witness.confirms
    if lacking and fresh >= FIXING:
        fit = unclaimed(witnesses)
        for witness in witnesses:
            track = tracks[witness.receiver]
            late_m, variance_m2 = against_others(fit, witness)
            close = late_m * late_m + variance_m2 < _TELLING_M**2
            if witness.confirms and close and not track.wild:
                track.fixed = max(track.fixed, message.time)


@inner
def _accuse(
    track: Record, message: Record, late_m: float, variance_m2: float, fit: Consensus
) -> None:
    """Count an outlier. A step shows as the same error from one aircraft after another."""
    small = abs(late_m) < 3.0 * _STEP_M
    same = (late_m - track.accused_m) ** 2 < 2.0 * OUTLIER_SIGMAS * variance_m2
    repeated = message.aircraft == track.accuser
    track.accuser, track.accused_m = message.aircraft, late_m
    if not repeated:
        nats = _MOST_NATS if fit.agreeing > 3 else _MOST_NATS / 2.0
        track.wild += 3.0 * nats if same and not small else nats
        if small:
            _weigh_step(track, message, late_m, variance_m2)
    if fit.agreeing > 2 and not (repeated and same):  # else it may be the aircraft's height
        track.outliers += (1.0 - track.outliers) / _OUTLIER_MEMORY
        if late_m * late_m < 4.0 * OUTLIER_SIGMAS**2 * variance_m2:
            _learn_noise(track, late_m, variance_m2)


@inner
def _fit_no_place(tracks: Array, message: Record, witnesses: Array, ranges: Array) -> bool:
    """With no consensus the claim may be at fault, but only if some other place explains them."""
    count, claim = len(witnesses), point_of(message)
    for index in range(count):
        one, two, entry = witnesses[index - 1], witnesses[index], ranges[index]
        track = tracks[two.receiver]
        apart_m = distance_m(point_of(tracks[one.receiver]), point_of(track))
        if abs(one.sent_m - two.sent_m) > 2.0 * apart_m + 10.0 * _STEP_M:
            return True
        entry.x, entry.y, entry.z = point_of(track)
        entry.range_m = two.sent_m - witnesses[0].sent_m + distance_m(claim, point_of(track))
        entry.variance_m2 = 1.0 / two.weight + site_error_m(track) ** 2 + _PLACED_M**2
    if count <= FIXING:
        return False
    return not fix.locate(ranges, count, claim, altitude_m(claim), _ANY_HEIGHT_M)[2]


@inner
def _accuse_all(tracks: Array, message: Record, witnesses: Array) -> None:
    for witness in witnesses:
        track = tracks[witness.receiver]
        track.wild += _MOST_NATS / 2.0 * (message.aircraft != track.accuser)
        track.accuser = message.aircraft
        _sound_alarm(track, message.time)


@inner
def _weigh_step(track: Record, message: Record, late_m: float, variance_m2: float) -> None:
    """Page's cumulative sums. A copy that comes late may date from before the step."""
    if message.time < track.watched - _STALE_S or message.aircraft == track.vouchers[0]:
        return
    track.watched = max(track.watched, message.time)
    step_m = max(_STEP_M, 2.0 * math.sqrt(track.noise_m2))
    late = step_m * (late_m - step_m / 2.0) / variance_m2
    early = step_m * (-late_m - step_m / 2.0) / variance_m2
    track.late = max(track.late + min(max(late, -_MOST_NATS), _MOST_NATS), 0.0)
    track.early = max(track.early + min(max(early, -_MOST_NATS), _MOST_NATS), 0.0)
    if late_m * late_m < OUTLIER_SIGMAS**2 * variance_m2:
        track.wild = max(track.wild - _MOST_NATS / 2.0, 0.0)


@inner
def _learn_noise(track: Record, late_m: float, variance_m2: float) -> None:
    """Nudge the noise by its part in the surprise. Near outliers count, as heavy tails."""
    part = track.noise_m2 / variance_m2
    track.checks = min(track.checks + part, 100.0)
    surprise = min(late_m * late_m / variance_m2, OUTLIER_SIGMAS**2) - 1.0
    track.noise_m2 = max(track.noise_m2 * (1.0 + part * surprise / track.checks), MIN_NOISE_M**2)


@inner
def _vouch(track: Record, message: Record, honest: bool) -> None:
    """Move the aircraft to the front of the vouchers, once every accusation is outweighed.

    Among clocks that have all gone wrong, some agree by chance.
    """
    track.outliers -= track.outliers / _OUTLIER_MEMORY
    if track.wild:
        return
    aircraft, time = message.aircraft, max(message.time, track.vouched[0])
    if honest:
        track.honest[1] = track.honest[int(aircraft == track.honest_by)]
        track.honest[0], track.honest_by = time, aircraft
    for place in range(VOUCHERS):
        aircraft, track.vouchers[place] = track.vouchers[place], aircraft
        time, track.vouched[place] = track.vouched[place], time
        if aircraft == message.aircraft:
            break


@inner
def _loosen_if_stepped(track: Record) -> None:
    """With one clock to spare, a misfit is any one's fault, and in a siege no line is regained.

    So a line that seems to have stepped a little is doubted by that much, and left to be corrected.
    """
    if max(track.early, track.late) > _ALARM_NATS - _MOST_NATS:
        track.offset_m2 += _STEP_M**2
        track.wander_m2_s3 *= 4.0
        track.early = track.late = 0.0


@inner
def _sound_alarm(track: Record, time: float) -> None:
    if track.island and max(track.early, track.late, track.wild) > _ALARM_NATS:
        if track.wild < _ALARM_NATS:  # so small a step may be a clock that outran its filter
            track.wander_m2_s3 *= 4.0
        lose(track, max(time, track.watched))
