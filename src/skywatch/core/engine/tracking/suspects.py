"""Gives a suspect verdict, and so its alert, the true position from its aircraft's filter."""

import math

from skywatch.base.geo import distance_m, to_lat_lon, to_point
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.reasons import is_of_height
from skywatch.core.engine.judging.records import Aircraft, Sky, Track
from skywatch.core.engine.judging.timing import height
from skywatch.core.engine.outcome import VerdictRow
from skywatch.core.engine.sequencing.records import FEW_OPEN, NONE
from skywatch.core.engine.tracking import altitude, belief, gathering, pursuing
from skywatch.core.engine.tracking.records import LOST_M, Pursuit, Tick
from skywatch.core.intake.records import BACKLOG, HEARSAY

_MISDATED_S = 0.25  # its own frame may be dated this much later here
_SURE_M = 10_000.0


@inner
def locate(verdict: VerdictRow, pursuit: Pursuit, slot: int, sky: Sky, tick: Tick) -> None:
    """The place that convicted it stands if far sharper, or if the two cannot be one aircraft."""
    aircraft = sky.aircraft[slot]
    if not pursuit.has_open_messages:
        pursuit.has_open_messages = True
        _gather_open_messages(pursuit, aircraft, sky, tick)
    if not pursuit.belief.has_false_altitude and _has_altitude_leapt(sky.tracks[slot]):
        altitude.refute(pursuit.belief)
    is_suspected = is_of_height(aircraft.incident.reason)
    for track in sky.tracks[slot]:
        is_suspected |= height.is_suspected(track, verdict.time)
        is_suspected |= height.has_stepped(track, verdict.time)
    altitude.suspect(pursuit.belief, is_suspected)
    believed = pursuing.belief_at(pursuit, verdict.time + _MISDATED_S, tick)
    judged, judged_m = (0.0, 0.0, 0.0), 1e3 * verdict.true_radius_km
    if not math.isnan(judged_m):
        judged = to_point(float(verdict.true_lat), float(verdict.true_lon), 0.0)
    if judged_m < _SURE_M:
        belief.keep_near(pursuit.belief, judged, judged_m, verdict.time)
    place, radius_m = belief.place_at(believed, verdict.time)
    at_wrong_height = believed.has_false_altitude or altitude.doubt_m(believed) > judged_m
    if not radius_m < LOST_M or (2.0 * judged_m < radius_m and not at_wrong_height):
        return
    if not verdict.revision and _open_message(verdict, aircraft, sky) == NONE:
        return  # its route cannot follow, since a revision or a `lost` may have taken it already
    lat, lon = to_lat_lon(place)
    if distance_m(judged, to_point(lat, lon, 0.0)) > 2.0 * (judged_m + radius_m):
        return
    verdict.true_lat, verdict.true_lon, verdict.true_radius_km = lat, lon, 1e-3 * radius_m


@inner
def _has_altitude_leapt(tracks: Rows[Track]) -> bool:
    """With the position, and so before the first frame that its pursuit is given."""
    newer = int(tracks[1].began > tracks[0].began)
    new, old = tracks[newer], tracks[1 - newer]
    apart_s = new.motion.time - old.motion.time
    return new.leap_m > 0 and altitude.is_leap(new.alt_m - old.alt_m, apart_s)


@inner
def reroute(verdict: VerdictRow, aircraft: Aircraft, sky: Sky) -> None:
    """A first verdict goes to its true position, and its revisions and `lost` follow it."""
    index = _open_message(verdict, aircraft, sky)
    if index == NONE or verdict.revision or verdict.late or math.isnan(verdict.true_lat):
        return
    route = sky.messages[index].route
    verdict.route_true_lat = route.true_lat = verdict.true_lat
    verdict.route_true_lon = route.true_lon = verdict.true_lon
    if verdict.seq == aircraft.last_seq:
        aircraft.route = route


@inner
def _open_message(verdict: VerdictRow, aircraft: Aircraft, sky: Sky) -> int:
    """Or NONE, also if it is far down a flood."""
    index = aircraft.newest
    for _ in range(min(aircraft.open, FEW_OPEN)):
        if sky.messages[index].judged and sky.messages[index].seq == verdict.seq:
            return index
        index = sky.messages[index].older
    return NONE


@inner
def _gather_open_messages(pursuit: Pursuit, aircraft: Aircraft, sky: Sky, tick: Tick) -> None:
    """They hold the last two seconds, so that even an incident's first alert has a flight."""
    index, timed = aircraft.newest, tick.timed[0]
    while index != NONE:
        message = sky.messages[index]
        timed.time, timed.head, timed.body = message.claim.time, message.head, message.body
        for copy in sky.copies[message.copies : message.copies + message.count]:
            timed.receiver, timed.reading_s = copy.receiver, copy.reading_s
            if not copy.flags & (BACKLOG | HEARSAY) and gathering.is_usable(timed, tick.clocks):
                gathering.gather(pursuit, timed, tick.clocks)
        index = message.older
