"""Measures a track's claims as they stand: for a drag-off, or spoofing with no jump seen."""

import math

from skywatch.base.geo import Point, distance_m
from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Claim
from skywatch.core.engine.judging.reasons import Reason
from skywatch.core.engine.judging.records import Track
from skywatch.core.engine.judging.timing import (
    decisions,
    dissent,
    doubts,
    errors,
    growth,
    height,
    honest,
    misfit,
    odds,
    offsets,
    seams,
    truth,
    window,
)
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.decisions import Case, Drift, Grounds
from skywatch.core.engine.judging.timing.misfit import Gap
from skywatch.core.engine.judging.timing.ranges import Range

_DISPUTE_S = 30.0
_BACKED_S = 60.0
_TOLD_APART_M, _TOLD_APART_GAPS = 3000.0, 10.0
_SURE_M, _FAIRLY_SURE_M = 450.0, 900.0
_LAGS_M = 30.0  # a mean of the last 3 s understates an error that grows, by this at 10 m/s
_KNOWN_SITES = 3  # that can contradict a claim by themselves
_FORGERS = 3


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
    track.vertical_resolution_m = math.inf
    if honest.is_barometric(body) and not track.allowed_m:
        sure = doubts.known_sites_first(ranges, seams.tied_first(ranges, count), roughly=False)
        too_high_m = height.weigh(track, ranges, sure, time)
        track.vertical_resolution_m = height.resolution_m(track, time)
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
    offsets.follow(track.offset, time, rg.total(ranges, timed)[0] if count < timed else sums, sums)
    track.growing = growth.is_parting(track.growth, time)
    if _awaits_confirming(track) and growth.is_beyond_three(track.growth, track.misfit.since):
        misfit.note_unfeigned(track.misfit)
    dragged = Reason.NONE.value
    if track.growing and not shared:
        dragged = decisions.on_drift(_drift_of(track, near, time), grounds)
    together = _assess(track, disc, near, time)
    gap = Gap(0.0, False, 0.0)
    if not contradicts:
        telling = count > 3 or together < window.WAVERING
        misfit.shorten(track.misfit, ranges[:count], step_s, telling)
    else:
        gap = misfit.gap(ranges, count, east_m, north_m)
        misfit.extend(track.misfit, time, step_s, gap.metres, gap.wide_m > 0.0)
        if gap.metres > misfit.GROSS_M:
            window.back(track.window, ranges, dissent.backers(ranges, count, disc[2]))
    if contradicts and max(together, track.timing_against) >= 1.0:
        case = _case_of(track, claim, place, ranges, count, height_m, gap, grounds)
        found = decisions.on_case(case, grounds, shared)
        return _if_likely(found or dragged, track, gap.is_beyond_echo, grounds, time)
    if contradicts and _awaits_confirming(track):
        accusers, meeting = dissent.accusers(ranges[:count], disc), rg.fits(sums, honest.FREE_M2)
        misfit.note_accusers(track.misfit, count, accusers, count * meeting)
    dragged = _if_likely(dragged, track, False, grounds, time)
    if dragged:
        truth.locate(track, claim, place, ranges, timed, height_m)
    return dragged


@inner
def _if_likely(reason: int, track: Track, is_beyond_echo: bool, grounds: int, time: float) -> int:
    """Returns the `Reason`, unless echoes explain the ranges nearly as well."""
    least = decisions.least_log_odds(reason, is_beyond_echo, grounds)
    is_likely = not least or odds.of_spoofing(track.growth, time, track.allowed_m) > least
    return reason if is_likely else Reason.NONE.value


@inner
def _drift_of(track: Track, near: honest.Disc, time: float) -> Drift:
    """An aircraft that is `near` its claim is too little out to be called spoofed."""
    clocks, to_feign = growth.witnesses(track.growth, time)
    return Drift(
        beyond_chi2=offsets.beyond_chi2(track.offset, near),
        to_feign=to_feign,
        clocks=clocks,
        hearers=int(track.fingerprint.finding.witnesses),
        is_overruled=track.timing_resolution_m < _SURE_M,
        is_unfeigned=misfit.is_unfeigned(track.misfit),
    )


@inner
def _case_of(
    track: Track,
    claim: Claim,
    place: Point,
    ranges: Rows[Range],
    count: int,
    height_m: float,
    gap: Gap,
    grounds: int,
) -> Case:
    """Search for where a contradicting message came from, add that to its run, and sum it up."""
    run, disc = track.misfit, honest.disc_of(track, place)
    accusers = dissent.accusers(ranges[:count], disc) if _awaits_confirming(track) else 0
    is_vouched, vouched_wide_m = misfit.on_vouched_clocks(run, ranges, count, disc)
    site_m = errors.wrong_site_m(ranges, count, window.swing(track.window, ranges, count))
    known = _known_sites_against(ranges, count, disc, roughly=False)
    roughly_known = known or _known_sites_against(ranges, count, disc, roughly=True)
    doubtful = known < min(count, _KNOWN_SITES) and gap.metres < errors.UNTRIED_SITE_M
    agreeing = truth.locate(track, claim, place, ranges, count, height_m)  # it aims them elsewhere
    is_located = agreeing >= max(5, count - count // 8)
    misfit.note_place(run, is_located or window.is_shifted(track.window))
    misfit.note_accord(run, agreeing, count)
    misfit.note_accusers(run, count, accusers, agreeing)
    backers, others = window.sides(track.window)
    has_lasted = misfit.has_lasted(run, grounds != Grounds.NONE.value)
    has_lasted |= misfit.is_borne_out(run, track.messages, track.motion.time - track.began)
    # Sites are proven by a fit with their neighbours' clocks, which a seam would have spoiled.
    may_be_seam = misfit.could_be_seam(run) and not doubts.are_proven(ranges, count)
    return Case(
        gap_m=float(run.peak_m),
        is_wide=misfit.is_wide(run),
        is_vouched=is_vouched,
        is_beyond_sites=vouched_wide_m > site_m,
        without_any=float(track.timing_against),
        has_lasted=has_lasted,
        has_lasted_long=misfit.has_lasted_long(run),
        is_sudden=run.sudden,
        is_astray=run.astray > 0,
        accord=int(run.accord),
        is_located=is_located,
        backers=backers,
        others=others,
        hearers=int(track.fingerprint.finding.witnesses),
        may_be_seam=may_be_seam,
        taught_m=float(track.window.blind_m) * (not track.growing),
        may_be_slip=errors.any_slips_often(ranges[:count]),
        may_be_far_sites=not roughly_known,
        needs_doubted_site=doubtful,
        is_unfeigned=misfit.is_unfeigned(run),
    )


@inner
def _awaits_confirming(track: Track) -> bool:
    return track.misfit.since > 0.0 and not misfit.is_unfeigned(track.misfit)


@inner
def _known_sites_against(ranges: Rows[Range], count: int, disc: honest.Disc, roughly: bool) -> int:
    """How many of the sites are known, if those contradict the claim by themselves. Else 0."""
    known = doubts.known_sites_first(ranges, count, roughly)
    if known < 2:
        return 0
    sums = rg.total(ranges, known)[0]
    return known * misfit.contradicts(sums, honest.best_in(disc, sums)[2])


@inner
def _assess(track: Track, disc: honest.Disc, near: honest.Disc, time: float) -> float:
    """Bring the track's conclusions up to date. Returns the case of all its receivers together."""
    near = near[0], near[1], near[2] - _LAGS_M * track.growing
    together, track.timing_against, resolution_m = window.assess(track.window, disc, near)
    if max(together, track.timing_against) >= 1.0:
        track.disputed = time
    # A straight-line fit explains a gross misfit by a fraction of the error behind it.
    vague = is_disputed(track, time) and resolution_m > truth.LINEAR_M
    track.timing_resolution_m = math.inf if vague else resolution_m
    return together
