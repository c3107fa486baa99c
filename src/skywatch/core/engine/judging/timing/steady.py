"""Timing evidence about a track's claims as they stand: drag-off, or spoofing with no jump seen."""

import math

from skywatch.base.geo import Point, distance_m
from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Claim
from skywatch.core.engine.judging.reasons import Reason
from skywatch.core.engine.judging.records import Track
from skywatch.core.engine.judging.timing import (
    dissent,
    doubts,
    growth,
    height,
    honest,
    misfit,
    seams,
    truth,
    window,
)
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.misfit import Grounds
from skywatch.core.engine.judging.timing.ranges import Range

_DISPUTE_S = 30.0
_BACKED_S = 60.0
_TOLD_APART_M, _TOLD_APART_GAPS = 3000.0, 10.0
_SURE_M, _FAIRLY_SURE_M = 450.0, 900.0
_BEYOND_SEAM = 2.0
_LEAST_GAP_M = 250.0  # warm air bends a city's clocks by less, in the pattern of a far offset
_WRONG_SITE_M = 3000.0  # can pass unnoticed where receivers stand in a chain
_UNTRIED_SITE_M = 40_000.0  # and this, from a direction that no other aircraft has confirmed
_PROVEN_SITE_M = 300.0  # and this, once the survey has proved it
# For a growing error to be over the least that is spoofing. It passes that only once, where a
# steady one is estimated anew for minutes. The second is for a claim with more against it.
_GROWING_CHI2, _HINTED_CHI2 = 2.5, 0.5
# However good the clocks, a drift bends them a little, and the filters run on after it stops.
_RUNS_ON_M = 30.0
_PARTED_S = 2.0  # the pair that sees it best may not have heard this message
_FEW_HEARERS = 3  # among more, one liar and one honest clock could outvote the crowd
_SMALL_CROWD = 5  # three receivers, whose ranges always meet somewhere, are most of it
_FORGERS = 3
_IN_ACCORD = 2  # messages


@inner
def is_wanted(track: Track, time: float) -> bool:
    """A track that is confirmed finely needs only every second or fourth message."""
    seen_m, rested_s = track.timing_resolution_m + track.motion.strain_m, time - track.window.time
    troubled = track.misfit.since or track.growing or height.has_stepped(track, time)
    if troubled or seen_m > _FAIRLY_SURE_M:
        return True
    return rested_s > (1.75 if seen_m < _SURE_M else 0.75)


@inner
def is_disputed(track: Track, time: float) -> bool:
    return time - track.disputed < _DISPUTE_S


@inner
def rules_out(track: Track, claim: Claim, rival: Point, clocks: Array) -> bool:
    """Whether the clocks that have lately timed it, however few, fit the claim far better."""
    point = claim.x, claim.y, claim.z
    if claim.time - track.window.time > _BACKED_S:
        return False
    if _TOLD_APART_GAPS * track.window.blind_m > distance_m(point, rival):
        return False
    least_m = max(_TOLD_APART_M, _TOLD_APART_GAPS * track.misfit.peak_m)
    return window.parting_m(track.window, clocks, point, rival) > least_m


@inner
def weigh(
    track: Track,
    claim: Claim,
    body: int,
    ranges: Rows[Range],
    count: int,
    grounds: int,
    shared: bool,
) -> int:
    """Add a message to the track's timing evidence. Returns the `Reason` if that convicts it."""
    if count < 2:
        return Reason.NONE.value
    time, height_m = claim.time, honest.height_error_m(body)
    place = rg.aim_at_height(ranges, count, honest.likeliest_place(track, claim), height_m)
    too_high_m = 0.0
    if track.allowed_m:
        honest.aim_within(ranges, count, place, height_m, honest.least_error_m(track.allowed_m))
        rg.loosen(ranges, count, track.allowed_m)
    doubts.allow_for_sites(ranges, count)
    doubts.allow_for_ducts(ranges, count)
    if honest.is_barometric(body) and not track.allowed_m:
        sure = doubts.known_sites_first(ranges, seams.tied_first(ranges, count))
        too_high_m = height.weigh(track, ranges, sure, time)
    timed = count
    count = dissent.screen(track.dissent, ranges, count, honest.variance_m2(track.allowed_m), time)
    if too_high_m:
        track.misfit_m = too_high_m
        truth.offer(track, claim, place, honest.LEAST_ERROR_M + truth.doubt_m(track, place, place))
        accusers = dissent.accusers(ranges[:timed], honest.disc_of(track, place))
        unfeigned = height.has_stepped(track, time) or accusers > _FORGERS + 1  # and one mistimed
        return Reason.HEIGHT.value if unfeigned else Reason.HEIGHT_SMALL_CROWD.value
    if count < 2:
        return Reason.NONE.value
    doubts.allow_for_heights(ranges, timed)
    blind_m = seams.allow_for_clocks(ranges, timed)
    disc, sums = honest.disc_of(track, place), rg.total(ranges, count)[0]
    east_m, north_m, chi2 = honest.best_in(disc, sums)
    contradicts = misfit.contradicts(sums, chi2)
    if not contradicts and misfit.is_blind_to(track.misfit, ranges[:count]):
        return Reason.NONE.value
    step_s = max(time - track.window.time, 0.0)
    window.absorb(track.window, ranges[:count], time, disc, chi2, blind_m)
    near = window.with_blindness(track.window, honest.near_claim(track, place))
    # With those who dissent, since the first to see a drag-off is often alone in it.
    speed = honest.level_velocity(track, place)
    growth.follow(track.growth, ranges[:timed], time, speed, disc, near[2], track.allowed_m)
    track.growing = growth.is_parting(track.growth, time)
    if _awaits_confirming(track) and growth.is_beyond_three(track.growth, track.misfit.since):
        misfit.note_unfeigned(track.misfit)
    dragged = _dragged(track, near, time, grounds) if not shared else Reason.NONE.value
    together = _assess(track, disc, near, time)
    if not contradicts:
        telling = count > 3 or together < window.WAVERING
        misfit.shorten(track.misfit, ranges[:count], step_s, telling)
    else:
        gap_m, wide_m = misfit.gap(ranges, count, east_m, north_m)
        misfit.extend(track.misfit, time, step_s, gap_m, wide_m > 0.0)
        if gap_m > misfit.GROSS_M:
            window.back(track.window, ranges, dissent.backers(ranges, count, disc[2]))
    in_question = contradicts and _awaits_confirming(track)
    accusers = dissent.accusers(ranges[:count], disc) if in_question else 0
    if not contradicts or max(together, track.timing_against) < 1.0:
        if in_question:
            meeting = count * rg.fits(sums, honest.FREE_M2)
            misfit.note_accusers(track.misfit, count, accusers, meeting)
        if dragged:
            truth.locate(track, claim, place, ranges, timed, height_m)
        return dragged
    against, wide_m = misfit.on_vouched_clocks(track.misfit, ranges, count, disc)
    swing = window.swing(track.window, ranges, count)
    untried, proven = (
        min(swing, doubts.least_tried(ranges, count)),
        doubts.are_proven(ranges, count),
    )
    excused_m = max(_WRONG_SITE_M * swing, _UNTRIED_SITE_M * untried)
    if doubts.may_have_passed(ranges, count):
        excused_m = max(excused_m, _UNTRIED_SITE_M)
    vouched = against, wide_m > (_PROVEN_SITE_M * swing if proven else excused_m)
    doubtful = gap_m < _UNTRIED_SITE_M and _needs_doubted_site(ranges, count, disc)
    agreeing = truth.locate(track, claim, place, ranges, count, height_m)
    located = agreeing >= max(5, count - count // 8)
    misfit.note_place(track.misfit, located or window.is_shifted(track.window))
    misfit.note_accord(track.misfit, agreeing, count)
    misfit.note_accusers(track.misfit, count, accusers, agreeing)
    divided = _may_be_divided(track, located)
    if divided and track.misfit.sudden and track.misfit.accord < 0:
        return dragged
    if not _convicts(track, grounds, shared, located, proven, vouched):
        return dragged
    if track.timing_against < 1.0:
        return Reason.ONE_CLOCK.value
    if doubtful:
        return Reason.DOUBTED_SITE.value
    unfeigned = misfit.is_unfeigned(track.misfit) and not divided
    return Reason.TIMING.value if unfeigned else Reason.DIVIDED_CLOCKS.value


@inner
def _awaits_confirming(track: Track) -> bool:
    return track.misfit.since > 0.0 and not misfit.is_unfeigned(track.misfit)


@inner
def _may_be_divided(track: Track, located: bool) -> bool:
    """Whether a small crowd accuses it, suddenly or with ranges that have not been seen to meet."""
    run, (backers, others) = track.misfit, window.sides(track.window)
    unmet = run.accord < (_IN_ACCORD if backers + others > _FEW_HEARERS else 0)
    return others <= _SMALL_CROWD and (unmet or (run.sudden and not located))


@inner
def _needs_doubted_site(ranges: Rows[Range], count: int, disc: honest.Disc) -> bool:
    """Whether too few of the receivers whose sites are known contradict the claim."""
    known = doubts.known_sites_first(ranges, count)
    if known == count:
        return False
    if known < _FEW_HEARERS:
        return True
    sums = rg.total(ranges, known)[0]
    return not misfit.contradicts(sums, honest.best_in(disc, sums)[2])


@inner
def _dragged(track: Track, near: honest.Disc, time: float, grounds: int) -> int:
    """The `Reason`, if its error has grown to beyond `near`."""
    if time - track.growth.parted > _PARTED_S:
        return Reason.NONE.value
    hinted = grounds != Grounds.NONE.value
    near = near[0], near[1], near[2] + _RUNS_ON_M * (not hinted)
    if growth.beyond_chi2(track.growth, time, near) < (_HINTED_CHI2 if hinted else _GROWING_CHI2):
        return Reason.NONE.value
    clocks, to_feign = growth.witnesses(track.growth, time)
    if to_feign > 2:
        unfeigned = misfit.is_unfeigned(track.misfit)
        return Reason.GROWTH.value if unfeigned else Reason.GROWTH_SMALL_CROWD.value
    if track.timing_resolution_m < _SURE_M:  # by a crowd, of which few may have kept their seats
        return Reason.NONE.value
    alone = clocks == 2 and track.fingerprint.finding.witnesses <= _FEW_HEARERS
    enough = to_feign > 1 or alone or (hinted and clocks <= _FEW_HEARERS)
    return Reason.GROWTH_FEW_CLOCKS.value if enough else Reason.NONE.value


@inner
def _assess(track: Track, disc: honest.Disc, near: honest.Disc, time: float) -> float:
    """Bring the track's conclusions up to date. Returns the case of all its receivers together."""
    together, track.timing_against, resolution_m = window.assess(track.window, disc, near)
    if max(together, track.timing_against) >= 1.0:
        track.disputed = time
    # A straight-line fit explains a gross misfit by a fraction of the error behind it.
    vague = is_disputed(track, time) and resolution_m > truth.LINEAR_M
    track.timing_resolution_m = math.inf if vague else resolution_m
    return together


@inner
def _convicts(
    track: Track,
    grounds: int,
    shared: bool,
    located: bool,
    proven: bool,
    vouched: tuple[bool, bool],
) -> bool:
    """The table in `misfit`. It is `located` if five or more, and nearly all, agree on a place.

    Sites are `proven` by a fit with their neighbours' clocks, which a seam would have spoiled.
    """
    run, without_any = track.misfit, track.timing_against >= 1.0
    if grounds == Grounds.INCIDENT.value:
        return without_any or misfit.is_wide(run)
    if grounds == Grounds.LEAP.value and not run.sudden:
        return misfit.has_lasted(run, grounds, shared)
    if run.peak_m < _LEAST_GAP_M or run.astray:
        return False
    backers, others = window.sides(track.window)
    placed = located or run.accord >= _IN_ACCORD
    contested = backers > 0 and misfit.is_gross(run) and (run.sudden or not placed)
    if not misfit.has_lasted(run, grounds, shared or contested):
        return False
    seam = misfit.could_be_seam(run) and not proven
    if without_any:
        if seam and not located and track.timing_against < _BEYOND_SEAM:
            return False
        return (located or vouched[0]) and not (contested and backers > max(others, 2))
    few = max(others, track.fingerprint.finding.witnesses) <= _FEW_HEARERS
    hinted = grounds == Grounds.HINT.value
    enough = hinted or (few and not seam)
    return enough and not backers and vouched[1] and misfit.is_wide(run)
