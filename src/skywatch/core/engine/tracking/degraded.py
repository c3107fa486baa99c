"""Decides that an aircraft is degraded: its NIC or NACp has fallen, and it still gives positions.

Each figure has a grade. A copy that gives the other grade opens a poll of the aircraft's hearers,
and their latest words decide. So a flicker, a slow feed or a lying feeder changes nothing.
See journal/degraded-fixes.md.
"""

import math
from typing import Final

from skywatch.base.jit import Array, inner
from skywatch.core.engine.outcome import NoFix
from skywatch.core.engine.sequencing.outvoting import CROWD
from skywatch.core.engine.tracking import no_fix
from skywatch.core.engine.tracking.records import Figure, Followed
from skywatch.core.intake.frames import GOOD, POOR, UNGRADED, grade_of_nic

POLL_S: Final = 1.5
"""A change is believed at the first position that comes this long after it."""

_UNOPPOSED_S = 5.5  # two operational statuses, in which a crowd would have given a poor NACp
_VOID_S = 10.0  # a poll that has decided nothing by then is dropped
_LEAP_DEGREES, _SHARED_LEAPS = 0.2, 8  # after so many, nothing tells whose a figure is
_UNHEARD_S = 30.0  # after this long with no position, its grades are no longer known
_WATCHED_S = 5.0  # a figure that is poor this soon after that may have fallen anywhere


@inner
def take_nacp(aircraft: Followed, grade: int, receiver: int, time: float) -> None:
    _vote(aircraft.nacp, grade, receiver, time)
    if aircraft.nacp.polled:
        aircraft.usual_nic = UNGRADED


@inner
def take_position(aircraft: Followed, body: int, receiver: int, time: float) -> bool:
    """Call it before `no_fix` takes the position. Returns whether there is a listing to make."""
    grade, is_back = grade_of_nic(body), aircraft.listed or time > aircraft.placed + _UNHEARD_S
    if grade == aircraft.usual_nic and not is_back:
        return False
    nic, nacp = aircraft.nic, aircraft.nacp
    if is_back:
        aircraft.resumed, aircraft.degraded = time, False
        _settle(nic, UNGRADED, time)
        _settle(nacp, UNGRADED, time)
    _vote(nic, grade, receiver, time)
    _count(nic, aircraft.witnesses, time)
    _count(nacp, aircraft.witnesses, time)
    was_degraded, is_alone = aircraft.degraded, aircraft.leaps < _SHARED_LEAPS
    aircraft.degraded = is_alone and (_has_fallen(nic) or _has_fallen(nacp))
    aircraft.usual_nic = UNGRADED if aircraft.degraded or nic.polled or nacp.polled else nic.grade
    if aircraft.degraded and not was_degraded:
        aircraft.degraded_since = min(_fell(nic, time), _fell(nacp, time))
    is_due = aircraft.degraded and time >= aircraft.degraded_told + no_fix.EVERY_S
    is_due &= grade == POOR or _has_fallen(nacp)  # or it may have recovered in a silence
    if is_due or aircraft.degraded != was_degraded:
        aircraft.degraded_told = time
        return True
    return False


@inner
def take_place(aircraft: Followed, lat: float, lon: float, time: float) -> None:
    """Count the leaps between believed places. Two aircraft that share an address take turns."""
    moved = abs(lat - aircraft.lat) + abs(lon - aircraft.lon)
    if moved > _LEAP_DEGREES and time < aircraft.fix_time + _VOID_S:
        aircraft.leaps = min(aircraft.leaps + 1, _SHARED_LEAPS)


@inner
def describe(aircraft: Followed, listing: NoFix) -> None:
    no_fix.describe_last_fix(aircraft, listing)
    listing.since, listing.time = aircraft.degraded_since, aircraft.degraded_told
    if not aircraft.degraded:
        listing.time = max(aircraft.nic.since, aircraft.nacp.since, listing.since)
    listing.altitude_m = aircraft.last_altitude_m or math.nan
    listing.route_true_lat, listing.route_true_lon = aircraft.lat, aircraft.lon
    listing.witnesses, listing.regained = aircraft.witnesses, not aircraft.degraded
    listing.lost_there = aircraft.degraded_since > aircraft.resumed + _WATCHED_S
    listing.again, listing.adsb_off = aircraft.recovered, False


def defer_to(table: Array, rows: Array, since: Array) -> None:
    """Another engine, which has heard more of their flights, lists these rows as degraded."""
    for name in "nic", "nacp":
        figures = table[name]
        figures["was_good"][rows] |= figures["grade"][rows] == POOR
    is_poor = (table["nic"]["grade"][rows] == POOR) | (table["nacp"]["grade"][rows] == POOR)
    rows = rows[is_poor]
    table["degraded"][rows], table["usual_nic"][rows] = True, UNGRADED
    table["degraded_since"][rows] = since[is_poor]


@inner
def _vote(figure: Figure, grade: int, receiver: int, time: float) -> None:
    if time < figure.since:
        return
    if time > figure.polled + _VOID_S:
        figure.polled = 0.0
    if not figure.polled and grade != figure.grade:
        figure.polled, figure.voters = time, 0
    if not figure.polled or time < figure.polled:
        return
    for seat in range(len(figure.receivers)):
        if seat == figure.voters or figure.receivers[seat] == receiver:
            figure.receivers[seat], figure.grades[seat] = receiver, grade
            figure.voters = max(figure.voters, seat + 1)
            return


@inner
def _count(figure: Figure, witnesses: int, time: float) -> None:
    """Decide a poll that is due. While a crowd hears the aircraft, a fall takes a crowd's word.

    That is because hearers of a good NACp are mostly not passed on, and so cannot vote.
    """
    if not figure.polled or time < figure.polled + POLL_S:
        return
    poor = 0
    for seat in range(figure.voters):
        poor += figure.grades[seat] == POOR
    good = figure.voters - poor
    if time > figure.polled + _VOID_S or poor == good:
        figure.polled = 0.0
    elif good > poor:
        if good >= CROWD or witnesses < CROWD or time > figure.polled + _UNOPPOSED_S:
            _settle(figure, GOOD, figure.polled)
    elif poor >= CROWD or witnesses < CROWD or figure.grade == POOR:
        _settle(figure, POOR, figure.polled)


@inner
def _settle(figure: Figure, grade: int, time: float) -> None:
    if grade != figure.grade:
        figure.grade, figure.since = grade, time
    figure.was_good |= grade == GOOD
    figure.polled = 0.0


@inner
def _has_fallen(figure: Figure) -> bool:
    return figure.was_good and figure.grade == POOR


@inner
def _fell(figure: Figure, otherwise: float) -> float:
    return figure.since if _has_fallen(figure) else otherwise
