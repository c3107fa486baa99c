"""One track's fingerprint: what the engine calls.

Runs of messages are tallied, and each tally is fitted at the claim and at its rivals. The claim is
clean to a distance when it beats the rivals that far away. It is suspect when one of them beats it
by far, even without the receiver that is most against it.
"""

import math
from typing import Final

from skywatch.base.exact import exp
from skywatch.base.geo import Point, distance_m, dot, east_north_up, to_lat_lon
from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Float64, Int16, Row, Rows, dtype_of
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.judging.fingerprint import ducts, rivals
from skywatch.core.engine.judging.fingerprint.crowd import Crowd
from skywatch.core.engine.judging.fingerprint.likelihood import aim, fit, fit_rivals
from skywatch.core.engine.judging.fingerprint.link import decades
from skywatch.core.engine.judging.fingerprint.locate import locate, put
from skywatch.core.engine.judging.fingerprint.panel import (
    LEVEL,
    Scratch,
    Witness,
    centre_of_hearers,
    line_of_hearers,
    seat_hearers,
    seat_silent,
    spread_of_hearers_km,
)
from skywatch.core.engine.judging.fingerprint.rivals import Rivals
from skywatch.core.engine.judging.fingerprint.tally import (
    Tally,
    add,
    begin,
    claimed,
    copies_per_message,
)
from skywatch.core.engine.judging.listening import Span
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.sequencing.records import Message
from skywatch.core.model.cells import WINDOW

_FADING_S: Final = 60.0
"""Tallies this far apart count as independent."""
_LONGEST_TALLY_S: Final = 20.0
_FRESH_S, _STALE_S = 30.0, 60.0
_DRAG_KM_S: Final = 0.4
_LIKELY_HEIGHTS_KM: Final = (1.0, 2.5, 5.0, 8.5, 13.0)
_WELL_HEARD_COPIES: Final = 4.0
_MARGIN_PER_COPY: Final = 2.0
"""With few copies, one quirk that the model lacks weighs more, so clean takes more evidence."""

_MARGIN_IF_UNEXPLAINED: Final = 6.0
"""A backlog can hide a jump among brief tracks, and a track after one is far more often false."""

_DOUBT: Final = 4.0
_MOST_ABSENT: Final = 1.0
_LOUD_KM: Final = 70.0
_SHADED_SHARE: Final = 0.25  # of the hearers, as when it flies along the edge of a shade
_AMONG_SPREADS: Final = 1.5  # from the hearers' centre, within which they stand on all sides

_FIT_RENEWED: Final = 0.3  # by each tally, since one of a duct's many will fit by chance


class Finding(Row):
    time: Float64  # of the tally's last message
    resolution_km: Float32  # read it with `resolution_km`
    true_lat: Float32  # this and the next two are NaN unless it was located
    true_lon: Float32
    radius_km: Float32
    strength: Float32  # of the best rival's case, as a log-likelihood ratio
    witnesses: Int16
    unexpected: Int16  # hearers that the claim is out of reach of
    missing: Int16  # listeners that should have heard the claim
    suspect: bool
    doubt: bool


class Fingerprint(Row):
    """All zeros is a fresh track."""

    rest_until: Float64
    finding: Finding
    heightless: bool  # no message of the tally gave an altitude
    untaught: bool  # the last tally's hearers had learned nothing
    in_shade: bool  # they have its claim in a shade, and it is not loud
    fit: Float32  # by how much its best place has lately fitted better than a duct's would
    tally: Tally
    rivals: Rivals


FINGERPRINT = dtype_of(Fingerprint)


@inner
def note_jump(state: Fingerprint, here: Point, there: Point) -> None:
    """The track began with an impossible jump from `there`, which becomes one of its rivals."""
    east, north, up = east_north_up(here)
    scale = dot(here, up) / max(dot(there, up), 1e6) / 1000
    state.rivals.jump_east_km = dot(there, east) * scale
    state.rivals.jump_north_km = dot(there, north) * scale


@inner
def inherit(state: Fingerprint, old: Fingerprint) -> None:
    """Carry a track's sums over a gap. It takes a new tally to draw a conclusion from them."""
    state.rivals, state.fit = old.rivals, old.fit
    state.finding.time, state.finding.doubt = old.finding.time, old.finding.doubt


@inner
def note_verified(state: Fingerprint) -> None:
    """Clocks have ruled out every rival. That makes the track hard to convict, but not clean."""
    if state.finding.strength > rivals.LOWEST_CASE:  # else there has been no tally since
        state.finding.strength = rivals.LOWEST_CASE
        rivals.acquit(state.rivals)


@inner
def absorb(
    state: Fingerprint, message: Message, copies: Rows[Copy], count: int, crowd: Crowd
) -> None:
    """Count one message, once its late copies are in."""
    claim = message.claim
    if claim.time < state.rest_until or math.isnan(claim.alt_m):
        return
    tally = state.tally
    if not 0 < tally.messages < WINDOW or claim.time - tally.start > _LONGEST_TALLY_S:
        begin(tally, claim.time)
        state.heightless = True
    state.heightless &= math.isnan(cpr.altitude_m(message.body))
    add(tally, claim, copies, count, crowd.masts, crowd.radios)


@inner
def resolution_km(state: Fingerprint, time: float) -> float:
    """The error that the crowd rules out for a message sent at this time, or infinity."""
    finding = state.finding
    if not finding.resolution_km > 0 or time - finding.time >= _STALE_S:
        return math.inf
    return finding.resolution_km + _DRAG_KM_S * max(time - finding.time - _FRESH_S, 0.0)


@inner
def can_convict(state: Fingerprint) -> bool:
    """So little is heard from a shade that its depth is never known. But it makes no claim jump."""
    return not state.in_shade or rivals.has_jumped(state.rivals)


@inner
def assess(
    state: Fingerprint,
    verified: bool,
    unlocated: bool,
    crowd: Crowd,
    spans: Rows[Span],
    scratch: Scratch,
) -> bool:
    """Renew `state.finding` if a tally has just been completed, and say whether one has.

    A track that clocks have `verified` is sampled less often. One that is `unlocated` is located.
    """
    tally, finding = state.tally, state.finding
    if tally.messages < WINDOW or tally.end <= finding.time:
        return False
    young = not finding.time
    _weigh(state, unlocated, crowd, spans, scratch)
    state.rest_until = tally.end + _rest_s(finding, verified, young)
    return True


@inner
def _rest_s(finding: Finding, verified: bool, young: bool) -> float:
    """Tallies close together say much the same, so only an open question is worth their cost."""
    if verified:
        return 35.0
    if finding.resolution_km < math.inf:
        return 15.0
    if finding.suspect:
        return 10.0
    return 0.0 if young or finding.doubt else 5.0


@inner
def _weigh(
    state: Fingerprint, unlocated: bool, crowd: Crowd, spans: Rows[Span], scratch: Scratch
) -> None:
    tally, finding, panel = state.tally, state.finding, scratch.panel
    since_s = tally.end - finding.time if finding.time else math.inf
    tally.weight = min(since_s / _FADING_S, 1.0)
    finding.time, finding.resolution_km = tally.end, math.inf
    finding.true_lat = finding.true_lon = finding.radius_km = math.nan
    finding.suspect, tally.margin = False, math.nan
    hearers = finding.witnesses = seat_hearers(panel, tally, crowd, spans, False)
    if hearers < 2:
        return
    untaught, state.untaught = state.untaught, _is_untaught(panel[:hearers], crowd)
    if untaught and not state.untaught:
        since_s, tally.weight = math.inf, 1.0  # what physics alone made of it is forgotten
    if state.heightless:
        _assume_best_height(tally, hearers, crowd, spans, scratch)
    claim, height_km = claimed(tally)
    centre = centre_of_hearers(panel, hearers, math.sqrt(dot(claim, claim)), crowd)
    size = seat_silent(panel, hearers, tally, claim, crowd, spans, False)
    if distance_m(claim, centre) > 200_000:
        size = seat_silent(panel, size, tally, centre, crowd, spans, False)
    to_line = line_of_hearers(panel[:hearers], claim, crowd)
    count = rivals.lay_out(state.rivals, scratch.places, claim, centre, to_line)
    fit_rivals(scratch, hearers, size, count, height_km, crowd)
    _count_oddities(finding, panel[:size])
    finding.strength = rivals.add_tally(state.rivals, scratch, hearers, size, tally, since_s)
    tally.margin = rivals.margin(state.rivals)
    spread_km = spread_of_hearers_km(panel[:hearers], centre, crowd)
    finding.suspect = rivals.convicts(
        state.rivals, finding.strength, panel[:hearers], spread_km, height_km
    )
    finding.doubt = finding.suspect or finding.strength > _DOUBT
    loud = _is_loud(panel[:hearers], crowd)
    state.in_shade = not loud and _is_in_shade(panel[:hearers], crowd)
    if finding.suspect or unlocated:
        may_be_ducted = ducts.is_beyond_horizon(panel[:hearers], distance_m(claim, centre))
        may_be_ducted &= not (loud or rivals.has_jumped(state.rivals))
        true, true_km, finding.radius_km = locate(scratch, hearers, size, centre, height_km, crowd)
        finding.true_lat, finding.true_lon = to_lat_lon(true)
        if finding.suspect and may_be_ducted:
            put(scratch.places[0], true, 0.0, 0.0)
            fit(scratch, hearers, size, 1, true_km, aim(panel, size, true, true_km, crowd), crowd)
            spare = ducts.spare_fit(scratch, hearers, size, claim, centre, crowd)
            state.fit += (spare - state.fit) * (_FIT_RENEWED if state.fit else 1.0)
            finding.suspect = state.fit > 0.0
    elif not (finding.doubt or state.heightless or _is_outnumbered(panel[:size], hearers)):
        lacking = max(_WELL_HEARD_COPIES - copies_per_message(tally), 0.0)
        needed = crowd.margin + _MARGIN_PER_COPY * lacking
        needed += _MARGIN_IF_UNEXPLAINED * state.rivals.unexplained
        among_them = loud and distance_m(claim, centre) < 1e3 * _AMONG_SPREADS * spread_km
        plain = among_them and state.rivals.tallies > 1
        blind = state.untaught or (_is_shaded(panel[:hearers], crowd) and not plain)
        if hearers >= 3 and not blind and tally.margin > needed:
            finding.resolution_km = rivals.ruled_out_km(
                state.rivals, crowd.lasting, crowd.least_lasting
            )


@inner
def _is_untaught(hearers: Rows[Witness], crowd: Crowd) -> bool:
    """Physics alone guesses at ranges. That can convict a gross spoof, but clears nothing."""
    taught = 0
    for witness in hearers:
        taught += witness.trusted or not math.isnan(crowd.radios[witness.receiver].gain_db)
    return 2 * taught < len(hearers)


@inner
def _is_loud(hearers: Rows[Witness], crowd: Crowd) -> bool:
    """Whether two sites hear it as only a near aircraft is heard. No shade or duct does that."""
    sites = 0.0
    for witness in hearers:
        radio = crowd.radios[witness.receiver]
        km = _LOUD_KM * _least_stretch(witness.receiver, crowd)
        near_db = radio.gain_db - radio.slope_db * decades(km)
        sites += witness.say * (witness.reading[LEVEL] > near_db)
    return sites > 1.5


@inner
def _is_shaded(hearers: Rows[Witness], crowd: Crowd) -> bool:
    """To them, a far aircraft in the open sounds like a near one in the shade, between rivals."""
    shaded = 0
    for witness in hearers:
        shaded += _least_stretch(witness.receiver, crowd) < 1.0
    return 2 * shaded > len(hearers)


@inner
def _is_in_shade(hearers: Rows[Witness], crowd: Crowd) -> bool:
    """Whether the place last aimed at is on the shaded side of a fair share of them."""
    shaded = 0
    for witness in hearers:
        if witness.receiver < len(crowd.stretch):
            shaded += crowd.stretch[witness.receiver, witness.sector] > 1.0
    return shaded > _SHADED_SHARE * len(hearers)


@inner
def _least_stretch(receiver: int, crowd: Crowd) -> float:
    """That of its open side."""
    least = 1.0
    if receiver < len(crowd.stretch):
        for stretch in crowd.stretch[receiver]:
            least = min(least, stretch)
    return least


@inner
def _assume_best_height(
    tally: Tally, hearers: int, crowd: Crowd, spans: Rows[Span], scratch: Scratch
) -> None:
    """Give the claim the benefit of the doubt. It can then be convicted, but not called clean."""
    claim, best, best_km = claimed(tally)[0], -math.inf, 0.0
    tally.alt_m = 1000 * _LIKELY_HEIGHTS_KM[-1] * tally.messages  # the same panel for all
    size = seat_silent(scratch.panel, hearers, tally, claim, crowd, spans, False)
    put(scratch.places[0], claim, 0.0, 0.0)
    for height_km in _LIKELY_HEIGHTS_KM:
        shift = aim(scratch.panel, size, claim, height_km, crowd)
        fit(scratch, hearers, size, 1, height_km, shift, crowd)
        if scratch.places[0].fit > best:
            best, best_km = scratch.places[0].fit, height_km
    tally.alt_m = 1000 * best_km * tally.messages


@inner
def _is_outnumbered(panel: Rows[Witness], hearers: int) -> bool:
    """Whether the silent say that there is no aircraft at all. No rival place tests that."""
    expected = 0.0
    for witness in panel[hearers:]:
        expected += witness.say * (1.0 - exp(float(witness.fit[rivals.CLAIM])))
    return expected > _MOST_ABSENT * hearers


@inner
def _count_oddities(finding: Finding, panel: Rows[Witness]) -> None:
    finding.unexpected = finding.missing = 0
    for witness in panel:
        if witness.heard:
            finding.unexpected += witness.sight <= 1
        else:
            finding.missing += witness.fit[rivals.CLAIM] < -1.5
