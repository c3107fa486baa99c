"""Which clocks may be used, how far each can be trusted, and what its owner is told."""

import math
from typing import Final

from skywatch.base.geo import dot, east_north_up, minus
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.judging.timing.ranges import MAX_RANGES
from skywatch.core.learning.clocks import ties, unproven, vantage
from skywatch.core.learning.clocks.tracks import (
    FRESH_S,
    MAX_NOISE_M,
    MOVING,
    USUAL_NOISE_M,
    VOUCHERS,
    is_fresh,
    line_variance_m2,
    site_error_m,
    vouched_at,
)
from skywatch.core.learning.clocks.watch import WARY_M
from skywatch.core.learning.clocks.window import point_of
from skywatch.core.model.clocks import ClockState

_COAST_S: Final = 120.0
_TRIAL_S: Final = 30.0  # for a new line to be vouched for
_FORGIVE_S: Final = 90.0
_SETTLING_S: Final = 900.0  # a moving site can go minutes without a refit that succeeds
_SLIPS_REMEMBERED_S: Final = 3600.0
_USUAL_SLIPS, _USUAL_SLIPS_IN_S = 1.0, 9000.0  # taken as seen, before any clock has been watched
_OTHERS_SLIPS: Final = 0.5  # the whole network's rate counts for so many of a clock's own
_RESTLESS_M2_S3, _KNOWN_S = 10.0, 40.0  # any clock may wander so, until it has been watched
_WATCHED_BY_TWO: Final = 0.25
_BRIDGE_EVERY_S: Final = 2.0
_MAX_BIAS_M: Final = 400.0
_LEAST_BIAS_M: Final = 15.0
_LED_M_S2, _HONESTLY_LED_M, _MOST_LED_M = 0.1, 200.0, 3000.0
_MISPLACED_M: Final = 100.0
MAX_OUTLIERS: Final = 0.07
_TAILS: Final = 20.0  # each 5% of outliers adds the noise's variance again
_LEAST_PER_S, _MOST_PER_S = 2.5, 10.0
"""Copies wanted from each receiver. The more share its messages, the less rests on its clock."""
_PER_S_AMONG_ONE: Final = 120.0
_LARGE: Final = 8000
"""Among more receivers, a clock is also sampled only as far as the engine uses its copies."""
_NEW_S, _NEW_BOOST = 12.0, 1.6  # for the delays, which are learned from a fifth as many


@kernel
def age(tracks: Array, now: float, elapsed_s: float, sampled_s: float, due: Array) -> None:
    """Let time pass, and mark the clocks that are due for a fit.

    Shares go by the time that was sampled, or a calibrator that skipped some would ask for more.
    """
    fade = math.exp(-elapsed_s / _FORGIVE_S)
    settling = math.exp(-elapsed_s / _SETTLING_S)
    remembered = math.exp(-elapsed_s / _SLIPS_REMEMBERED_S)
    for receiver in range(len(tracks)):
        track = tracks[receiver]
        track.faults *= fade
        track.slips *= remembered
        track.lined_s = track.lined_s * remembered + elapsed_s * _watchfulness(track, now)
        track.moves *= settling if track.moves > MOVING else fade
        if track.island and _has_lapsed(track, now):
            track.island, track.due = 0, now
        if sampled_s > 0.0:
            _set_share(track, sampled_s, len(tracks) > _LARGE)
        track.tries = 0
        sound = track.island and is_fresh(track, now) and track.noise_m2 < USUAL_NOISE_M**2
        needy = track.borders or not sound
        if track.borders and sound:
            track.due = min(track.due, now + _BRIDGE_EVERY_S)
        due[receiver] = needy and track.due <= now and now - track.heard < FRESH_S


@inner
def _watchfulness(track: Record, now: float) -> float:
    """Two aircraft can miss a wrong rate for a while. But a thin sky seldom has a third."""
    return 1.0 if is_fresh(track, now) else _WATCHED_BY_TWO * (now - vouched_at(track) < FRESH_S)


@inner
def _has_lapsed(track: Record, now: float) -> bool:
    vouched = vouched_at(track)
    if vouched == -math.inf:
        return bool(now - track.anchored > _TRIAL_S)
    return bool(now - vouched > _COAST_S or line_variance_m2(track, now) > _MAX_BIAS_M**2)


@inner
def _set_share(track: Record, sampled_s: float, is_large: bool) -> None:
    track.sampled_s += sampled_s * (track.prompted > 0)
    company = max(track.company, 1.0)
    usual = min(max(_PER_S_AMONG_ONE / company, _LEAST_PER_S), _MOST_PER_S)
    used = min(MAX_RANGES / company, 1.0) if is_large else 1.0
    per_s = usual * _NEW_BOOST if track.sampled_s < _NEW_S else max(usual * used, _LEAST_PER_S)
    wanted = per_s * sampled_s
    change = math.sqrt((wanted + 1.0) / (track.prompted + 1.0))
    track.share = min(max(track.share * change, 0.002), 1.0)


@kernel
def report(tracks: Array, places: Array, now: float, clocks: Array) -> None:
    slips, lined_s = _USUAL_SLIPS, _USUAL_SLIPS_IN_S
    for track in tracks:
        slips, lined_s = slips + min(track.slips, 1.0), lined_s + track.lined_s
    for receiver in range(len(tracks)):
        track, clock = tracks[receiver], clocks[receiver]
        state = _state(track, places[receiver], now)
        clock.state = track.state = state.value
        clock.share = track.share
        clock.x, clock.y, clock.z = point_of(track)
        clock.proof = track.proof
        for index in range(4):
            clock.site_m2[index] = track.site_m2[index]
        if ClockState.CALIBRATED.value <= state.value <= ClockState.COASTING.value:
            _describe(track, now, clock)
            others_s = _OTHERS_SLIPS * lined_s / slips
            clock.slips_hz = (track.slips + _OTHERS_SLIPS) / (track.lined_s + others_s)
        track.prompted, track.borders = 0, False


@inner
def _state(track: Record, place: Record, now: float) -> ClockState:
    if not track.island and now - track.heard > _TRIAL_S:
        return ClockState.UNHEARD
    if now < track.barred_until:
        return ClockState.FORGED
    if track.outliers > MAX_OUTLIERS * (0.5 if track.state == ClockState.MISTIMED.value else 1.0):
        return ClockState.MISTIMED
    if track.moves > MOVING:
        return ClockState.MOVING
    if track.island and vouched_at(track) > -math.inf:
        if track.noise_m2 > MAX_NOISE_M**2:
            return ClockState.ROUGH
        if not is_fresh(track, now):
            return ClockState.COASTING
        shift, up = minus(point_of(track), point_of(place)), east_north_up(point_of(place))[2]
        misplaced = dot(shift, shift) - dot(shift, up) ** 2 > _MISPLACED_M**2
        return ClockState.RELOCATED if misplaced else ClockState.CALIBRATED
    if track.faults > 2.0:
        return ClockState.UNSTABLE
    if track.failures > 3:
        return ClockState.ROUGH
    return ClockState.JUMPED if now - track.since < _TRIAL_S else ClockState.LEARNING


@inner
def _describe(track: Record, now: float, clock: Record) -> None:
    clock.reading_s, clock.island_s, clock.rate = track.reading_s, track.island_s, track.rate
    clock.island, clock.vouched = track.island, vouched_at(track)
    clock.direct, clock.echoing = track.direct, track.echoing
    clock.noise_m = math.sqrt(track.noise_m2 * (1.0 + _TAILS * track.outliers))
    coasted_s, youth = now - clock.vouched + FRESH_S, 1.0 / (1.0 + track.lined_s / _KNOWN_S) ** 2
    wander_m2_s3 = max(track.wander_m2_s3, _RESTLESS_M2_S3 * youth)
    clock.wander_m_s = 1.5 * math.sqrt(track.rate_m2_s2 + wander_m2_s3 * coasted_s / 3.0)
    # Young neighbours can share a wrong rate that two aircraft do not show, whoever places them.
    # One aircraft that alone joins them to the rest can take up all that its claim is allowed.
    run_m = clock.wander_m_s * (clock.vouched - track.vouched[VOUCHERS - 1])
    led_m = max(_led_m(track), youth * min(run_m, WARY_M))
    lasting_m2 = line_variance_m2(track, min(now, clock.vouched + 2.0)) + track.lag_m**2
    lasting_m2 += site_error_m(track) ** 2
    clock.bias_m = math.sqrt(lasting_m2 + led_m**2 + _LEAST_BIAS_M**2)
    vantage.describe(track.vantage, math.sqrt(track.noise_m2), clock)
    unproven.describe(track, clock)
    ties.describe(track.ties, clock)


@inner
def _led_m(track: Record) -> float:
    """How far two aircraft may have led the line astray, since a third last bore them out.

    If one is dragged away the line follows, but only until the two no longer agree. That is not far
    while both claims still fit as they stand, and nowhere if other clocks place the aircraft.
    """
    alone_s = max(vouched_at(track) - max(track.vouched[VOUCHERS - 1], track.fixed), 0.0)
    loose_s = min(vouched_at(track) - track.honest[1], alone_s)
    led_m = min(_LED_M_S2 * alone_s * alone_s, _HONESTLY_LED_M + _LED_M_S2 * loose_s * loose_s)
    return float(min(led_m, _MOST_LED_M))
