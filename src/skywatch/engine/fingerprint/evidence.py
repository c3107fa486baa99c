"""One track's fingerprint: tallies of its messages, weighed against the places it might be instead.

Each tally is fitted at the claim and at rivals in rings around it. The ratios add up over the
track, each tally counting for as much as its fading is new. The claim is clean to a ring when it
beats the rivals on and beyond that ring, and suspect when a rival beats it by far without the
receiver that is most against it.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.exact import exp, log, sin_cos
from skywatch.base.geo import Point, distance_m, dot, east_north_up, to_lat_lon
from skywatch.base.jit import Array, Record, inner
from skywatch.engine.fingerprint.crowd import Crowd
from skywatch.engine.fingerprint.locate import displaced, locate
from skywatch.engine.fingerprint.panel import (
    NOWHERE,
    Scratch,
    centre_of_hearers,
    fit,
    seat_hearers,
    seat_silent,
)
from skywatch.engine.fingerprint.tally import TALLY, add, begin, claimed
from skywatch.model.cells import WINDOW

_RING_KM: Final = (50.0, 100.0, 200.0)
_RING_STARTS: Final = (0, 6, 14, 24)
_OFFSETS_KM: Final = np.array(
    [
        np.multiply(km, sin_cos(360 * step / rivals))
        for km, rivals in zip(_RING_KM, np.diff(_RING_STARTS).tolist(), strict=True)
        for step in range(rivals)
    ]
)
_AMONG_HEARERS: Final = len(_OFFSETS_KM)
_BEFORE_JUMP: Final = _AMONG_HEARERS + 1
_RIVALS: Final = _BEFORE_JUMP + 1

_FADING_S: Final = 60.0
_MEMORY_S: Final = 240.0
_LONGEST_TALLY_S: Final = 20.0
_STALE_S: Final = 45.0

_CLEAN: Final = 1.0
_DOUBT: Final = 5.0
_SUSPECT: Final = 14.0
_SUSPECT_AFTER_JUMP: Final = 3.0

FINDING = np.dtype(
    [
        ("time", "f8"),  # of the tally's last message
        ("resolution_km", "f4"),  # read it with `resolution_km`
        ("true_lat", "f4"),  # this and the next two are NaN unless it is suspect or in doubt
        ("true_lon", "f4"),
        ("radius_km", "f4"),
        ("farthest_km", "f4"),  # from the claim to a hearer
        ("strength", "f4"),  # the best rival's log-likelihood ratio
        ("witnesses", "i2"),
        ("unexpected", "i2"),  # hearers that the claim is out of reach of
        ("missing", "i2"),  # listeners that should have heard the claim
        ("suspect", "?"),
        ("doubt", "?"),
    ],
    align=True,
)

FINGERPRINT = np.dtype(
    [
        ("tally", TALLY),
        ("finding", FINDING),
        ("rest_until", "f8"),
        ("jump_east_km", "f4"),  # from the claim to where the track was before it jumped
        ("jump_north_km", "f4"),
        ("for_claim", "f4", _RIVALS),  # log-likelihood ratios of the claim over each rival
        ("for_rival", "f4", _RIVALS),  # and the reverse, without the most damning receiver
    ],
    align=True,
)
"""All zeros is a fresh track."""


@inner
def note_jump(state: Record, here: Record, there: Record) -> None:
    """The track began with an impossible jump from `there`, so one of the two places is false."""
    east, north, up = east_north_up((here.x, here.y, here.z))
    old = (there.x, there.y, there.z)
    scale = dot((here.x, here.y, here.z), up) / max(dot(old, up), 1e6) / 1000
    state.jump_east_km, state.jump_north_km = dot(old, east) * scale, dot(old, north) * scale


@inner
def absorb(state: Record, claim: Record, copies: Array, count: int, crowd: Crowd) -> None:
    """Count one message, once its late copies are in."""
    if claim.time < state.rest_until or math.isnan(claim.alt_m):
        return
    tally = state.tally
    if not 0 < tally.messages < WINDOW or claim.time - tally.start > _LONGEST_TALLY_S:
        begin(tally, claim.time)
    add(tally, claim, copies, count, crowd.masts, crowd.radios)


@inner
def resolution_km(state: Record, time: float) -> float:
    """The error that the crowd rules out for a message sent at this time, or infinity."""
    finding = state.finding
    fresh = finding.resolution_km > 0 and time - finding.time < _STALE_S
    return float(finding.resolution_km) if fresh else math.inf


@inner
def assess(state: Record, verified: bool, crowd: Crowd, spans: Array, scratch: Scratch) -> bool:
    """Renew `state.finding` if a tally has just been completed, and say whether one has.

    A track that clocks have `verified` is sampled less often.
    """
    tally, finding = state.tally, state.finding
    if tally.messages < WINDOW or tally.end <= finding.time:
        return False
    _weigh(state, crowd, spans, scratch.panel)
    settled = not finding.doubt and finding.resolution_km < math.inf
    state.rest_until = tally.end + (0.0 if finding.doubt else 20.0 if verified else 10.0 * settled)
    return True


@inner
def _weigh(state: Record, crowd: Crowd, spans: Array, panel: Array) -> None:
    tally, finding = state.tally, state.finding
    since_s = tally.end - finding.time if finding.time else math.inf
    tally.weight = min(since_s / _FADING_S, 1.0)
    finding.time = tally.end
    finding.resolution_km = math.inf
    finding.true_lat = finding.true_lon = finding.radius_km = math.nan
    finding.suspect = finding.doubt = False
    hearers = finding.witnesses = seat_hearers(panel, tally, crowd, spans, False)
    if hearers < 2:
        return
    claim, height_km = claimed(tally)
    centre = centre_of_hearers(panel, hearers, distance_m(claim, NOWHERE), crowd)
    size = seat_silent(panel, hearers, tally, claim, NOWHERE, crowd, spans, False)
    if distance_m(claim, centre) > 200_000:
        size = seat_silent(panel, size, tally, centre, claim, crowd, spans, False)
    claim_fit = fit(panel, hearers, size, claim, height_km, crowd)[0]
    _describe(finding, panel, size)
    kept = exp(-min(since_s / _MEMORY_S, 700.0))
    strength = _weigh_rivals(state, panel, hearers, size, centre, claim_fit, kept, crowd)
    finding.strength = strength
    finding.suspect = strength > _SUSPECT or state.for_rival[_BEFORE_JUMP] > _SUSPECT_AFTER_JUMP
    finding.doubt = finding.suspect or strength > _DOUBT
    if finding.suspect:
        true, finding.radius_km = locate(panel, hearers, size, centre, height_km, crowd)
        finding.true_lat, finding.true_lon = to_lat_lon(true)
    elif not finding.doubt and hearers >= 3:
        finding.resolution_km = _resolution_km(state)


@inner
def _describe(finding: Record, panel: Array, size: int) -> None:
    """Note what is odd about the claim, which was fitted last."""
    finding.unexpected = finding.missing = 0
    finding.farthest_km = 0.0
    for index in range(size):
        witness = panel[index]
        witness.claim_fit = witness.fit
        if witness.heard:
            finding.farthest_km = max(finding.farthest_km, witness.km)
            finding.unexpected += witness.band < 0 or witness.by_power[0] < -4.5
        else:
            finding.missing += witness.fit < -1.5


@inner
def _weigh_rivals(
    state: Record,
    panel: Array,
    hearers: int,
    size: int,
    centre: Point,
    claim_fit: float,
    kept: float,
    crowd: Crowd,
) -> float:
    """Add this tally to each rival's ratios. Returns the strongest case against the claim."""
    claim, height_km = claimed(state.tally)
    east, north, _ = east_north_up(claim)
    strength = -math.inf
    for rival in range(_RIVALS if _jump_km(state) else _BEFORE_JUMP):
        if rival < _AMONG_HEARERS:
            place = displaced(claim, east, north, _OFFSETS_KM[rival, 0], _OFFSETS_KM[rival, 1])
        elif rival == _BEFORE_JUMP:
            place = displaced(claim, east, north, state.jump_east_km, state.jump_north_km)
        else:
            place = centre
        ratio = fit(panel, hearers, size, place, height_km, crowd)[0] - claim_fit
        robust = ratio - _discount(panel, size)
        state.for_claim[rival] = state.for_claim[rival] * kept - state.tally.weight * ratio
        state.for_rival[rival] = state.for_rival[rival] * kept + state.tally.weight * robust
        strength = max(strength, robust, state.for_rival[rival])
    return strength


@inner
def _discount(panel: Array, size: int) -> float:
    """The part of a rival's lead that is owed to one receiver, or to hearers not yet trusted."""
    worst = untrusted = 0.0
    for index in range(size):
        witness = panel[index]
        lead = witness.fit - witness.claim_fit
        if not witness.trusted and lead > 0:
            untrusted += lead / 2
            lead /= 2
        worst = max(worst, lead)
    return worst + untrusted


@inner
def _resolution_km(state: Record) -> float:
    if _jump_km(state) >= 80 and state.for_claim[_BEFORE_JUMP] < 4:
        return math.inf
    resolution = math.inf
    for ring in range(len(_RING_KM) - 1, -1, -1):
        mass = 0.0
        for rival in range(_RING_STARTS[ring], _RING_STARTS[ring + 1]):
            mass += exp(min(-state.for_claim[rival], 50.0))
        if -log(mass / (_RING_STARTS[ring + 1] - _RING_STARTS[ring]) + 1e-30) < _CLEAN:
            break
        resolution = _RING_KM[ring]
    return resolution if resolution <= 100 else math.inf


@inner
def _jump_km(state: Record) -> float:
    east_km, north_km = float(state.jump_east_km), float(state.jump_north_km)
    return math.sqrt(east_km * east_km + north_km * north_km)
