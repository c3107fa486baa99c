"""Writes a verdict: its fields, the receptions that it used, and where it must be sent."""

import math

from skywatch.base.geo import distance_m, moved, to_lat_lon, to_point
from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import UNNAMED, Copy
from skywatch.core.engine.judging import incidents
from skywatch.core.engine.judging.context import Output
from skywatch.core.engine.judging.records import Aircraft
from skywatch.core.engine.outcome import LONG_WAIT, TimeBasis, Verdict, VerdictRow
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.sequencing.records import MAX_COPIES, NONE, UNKNOWN_AGE_S, Message, Route
from skywatch.core.intake.records import HEARSAY
from skywatch.core.physics import FASTEST_M_S

_ROUTE_LASTS_S = 60.0
_EARSHOT_M = 600_000.0
_NEAR_M = 60_000.0
_VOTERS = 16
_HEARD_GRID_DEGREES = 0.25  # so that a rough true position gives away nobody's home


@inner
def begin(
    message: Message, copies: Rows[Copy], kind: int, resolution_km: float, out: Output
) -> VerdictRow:
    counts = out.counts[0]
    verdict = out.verdicts[counts.verdicts]
    counts.verdicts += 1
    verdict.time = min(message.claim.time if message.timed else math.inf, message.first_seen)
    verdict.time_basis = TimeBasis.SENT.value if message.timed else TimeBasis.ARRIVED.value
    waited_s = verdict.time - message.claim.time if message.spread_s < UNKNOWN_AGE_S else LONG_WAIT
    verdict.waited_s = int(min(max(waited_s, 0.0), LONG_WAIT))
    verdict.lat, verdict.lon = message.claim.lat, message.claim.lon
    verdict.head, verdict.body = message.head, message.body
    verdict.verdict, verdict.resolution_km, verdict.revision = kind, resolution_km, message.judged
    verdict.vertical_resolution_km = math.nan
    verdict.true_lat = verdict.true_lon = verdict.true_radius_km = math.nan
    verdict.witnesses = verdict.unexpected = verdict.missing = 0
    verdict.callsign = verdict.late_number = 0
    verdict.late = verdict.outvoted = False
    own = copies[message.copies : message.copies + message.count]
    used = _list_ids(own, out.receptions[counts.receptions :])
    verdict.used, counts.receptions = used, counts.receptions + used
    return verdict


@inner
def _list_ids(copies: Rows[Copy], ids: Array) -> int:
    """Those of the named copies, ascending, which the archive packs best. Returns how many.

    Counting the lower ones takes no branch, so it is quicker than sorting at these sizes.
    """
    keys, used = ids[len(copies) :], 0
    for copy in copies:
        keys[used] = copy.id * MAX_COPIES + used
        used += not copy.flags & UNNAMED
    for key in keys[:used]:
        lower = 0
        for place in range(used):
            lower += keys[place] < key
        ids[lower] = key // MAX_COPIES
    return used


@inner
def route(
    aircraft: Aircraft, message: Message, verdict: VerdictRow, copies: Rows[Copy], sites: Array
) -> None:
    """Fix where a first verdict goes. Its revisions follow it."""
    to = message.route
    to.lat, to.lon = verdict.lat, verdict.lon
    message.callsign = verdict.callsign = aircraft.callsign
    if math.isnan(to.lat) and verdict.time - aircraft.last_time < _ROUTE_LASTS_S:
        to.lat, to.lon = aircraft.route.lat, aircraft.route.lon
    _complete(message, verdict, copies, sites)
    keep_route(aircraft, (to.lat, to.lon), (to.true_lat, to.true_lon), verdict)


@inner
def keep_route(
    aircraft: Aircraft, claim: tuple[float, float], true: tuple[float, float], verdict: VerdictRow
) -> None:
    """For its `lost`. Who was following a suspect where it really is must hear of that too.

    So that place is kept through verdicts that decide nothing, as a fading aircraft's last do,
    until they have been told.
    """
    route = aircraft.route
    route.lat, route.lon = claim
    aircraft.last_callsign = verdict.callsign
    is_followed = aircraft.incident.began != 0 and not aircraft.lost
    if verdict.verdict != Verdict.INSUFFICIENT_COVERAGE.value or not is_followed:
        route.true_lat, route.true_lon = true


@inner
def finish_aside(
    aircraft: Aircraft, message: Message, verdict: VerdictRow, copies: Rows[Copy], sites: Array
) -> None:
    """A late or outvoted verdict goes by its own claim, and leaves its aircraft's route alone.

    A late one that cannot be decoded follows that route, if it may have been sent near there.
    Any other keeps the likeliest reading, which is already its message's route.
    """
    verdict.callsign, verdict.incident = aircraft.callsign, 0
    verdict.confirmed = aircraft.incident.confirmed
    if not verdict.late:
        verdict.incident = aircraft.incident.began
    if not math.isnan(verdict.lat):
        message.route.lat, message.route.lon = verdict.lat, verdict.lon
    elif not verdict.outvoted and _may_be_near(aircraft.route, message):
        message.route.lat, message.route.lon = aircraft.route.lat, aircraft.route.lon
    _complete(message, verdict, copies, sites)
    _address(verdict, message.route)


@inner
def finish(
    aircraft: Aircraft,
    message: Message,
    verdict: VerdictRow,
    offset_km: float,
    reason: int,
    issued: float,
    out: Output,
) -> None:
    _address(verdict, message.route)
    verdict.seq, verdict.callsign = message.seq, message.callsign
    waited_s = math.floor(max(verdict.time - message.claim.time, 0.0))  # if `time` is an arrival
    verdict.true_radius_km += 1e-3 * FASTEST_M_S * waited_s
    message.judged, message.verdict, message.count_judged = True, verdict.verdict, message.count
    incidents.follow(aircraft, verdict, verdict.time - waited_s, offset_km, reason, issued, out)


@inner
def _may_be_near(to: Route, message: Message) -> bool:
    if math.isnan(to.lat) or not cpr.has_position(message.body):
        return not math.isnan(to.lat)
    lat, lon = cpr.decode_near(message.body, to.lat, to.lon)
    if math.isnan(lat):
        return False
    return distance_m(to_point(lat, lon, 0.0), to_point(to.lat, to.lon, 0.0)) < _NEAR_M


@inner
def _address(verdict: VerdictRow, to: Route) -> None:
    verdict.route_lat, verdict.route_lon = to.lat, to.lon
    verdict.route_true_lat, verdict.route_true_lon = to.true_lat, to.true_lon


@inner
def _complete(message: Message, verdict: VerdictRow, copies: Rows[Copy], sites: Array) -> None:
    """Fill in what the verdict does not know from where its message was heard."""
    to, own = message.route, copies[message.copies : message.copies + min(message.count, _VOTERS)]
    to.true_lat, to.true_lon = verdict.true_lat, verdict.true_lon
    unlocated = verdict.verdict == Verdict.SUSPECT.value and math.isnan(to.true_lat)
    central = _most_central(own, sites) if math.isnan(to.lat) or unlocated else NONE
    if central != NONE and math.isnan(to.lat):
        to.lat, to.lon = cpr.decode_near(message.body, sites[central].lat, sites[central].lon)
        if math.isnan(to.lat):  # it has no fix
            to.lat, to.lon = _middle_around(central, own, sites)
    if central != NONE and unlocated:
        to.true_lat, to.true_lon = _middle_around(central, own, sites)


@inner
def _apart_m(sites: Array, one: int, other: int) -> float:
    a, b = sites[one], sites[other]
    return distance_m((a.x, a.y, a.z), (b.x, b.y, b.z))


@inner
def _most_central(copies: Rows[Copy], sites: Array) -> int:
    """The receiver nearest to the others, so that a far-off minority cannot move a route."""
    best, least_m = NONE, math.inf
    for copy in copies:
        if copy.receiver < len(sites):
            total_m = 1e9 if copy.flags & HEARSAY else 0.0
            for other in copies:
                if not other.flags & HEARSAY:
                    total_m += _apart_m(sites, copy.receiver, other.receiver)
            if total_m < least_m:
                best, least_m = copy.receiver, total_m
    return best


@inner
def _middle_around(central: int, copies: Rows[Copy], sites: Array) -> tuple[float, float]:
    middle, count = (0.0, 0.0, 0.0), 0
    for copy in copies:
        counts = copy.receiver == central or not copy.flags & HEARSAY
        if counts and _apart_m(sites, copy.receiver, central) < _EARSHOT_M:
            site = sites[copy.receiver]
            middle = moved(middle, (site.x, site.y, site.z), 1.0)
            count += 1
    lat, lon = to_lat_lon(moved((0.0, 0.0, 0.0), middle, 1.0 / count))
    grid = _HEARD_GRID_DEGREES
    return grid * math.floor(lat / grid + 0.5), grid * math.floor(lon / grid + 0.5)
