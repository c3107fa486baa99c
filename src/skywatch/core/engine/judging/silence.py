"""What becomes of an aircraft that is no longer heard.

| unheard for | it loses |
| --- | --- |
| 10 s | its standing: operators are sent `lost` |
| 3 minutes | its tracks |
| 10 minutes | its slot and its history, unless a log is held, and keeps only its next `seq` |
| 30 minutes | its incident, which keeps the slot until then, as does a second look |
"""

import math
from typing import Final

from skywatch.base.jit import inner
from skywatch.core.engine.judging import incidents
from skywatch.core.engine.judging.context import Output, Work
from skywatch.core.engine.judging.records import Sky
from skywatch.core.engine.sequencing.history import chains
from skywatch.core.engine.sequencing.records import GONE

LOST_S: Final = 10.0
LEEWAY_S: Final = 1.5
"""In doubt, silence counts from up to this much later. `lost` then still comes within 12 s."""
ON_ITS_WAY_S: Final = 0.8
"""A copy that came in time to end a silence may reach the engine this much later, unannounced. It
may have waited for another node's receipt, or its log may have been passed over."""

_TRACKS_KEPT_S = 180.0
_AWAITS_S = 60.0  # at a time, for a second look or a held log


@inner
def tell_lost(sky: Sky, slot: int, now: float, out: Output) -> float:
    """For an aircraft with no message waiting. Returns when it will be lost, unless it is."""
    aircraft = sky.aircraft[slot]
    if not aircraft.lost:
        repeated = min(aircraft.last_copied + ON_ITS_WAY_S, aircraft.last_heard + LEEWAY_S)
        due = max(aircraft.last_heard + ON_ITS_WAY_S, repeated) + LOST_S
        if now < due:
            return due
        aircraft.lost = True
        lost, route = out.lost[out.counts[0].lost], aircraft.route
        out.counts[0].lost += 1
        lost.aircraft, lost.route_lat, lost.route_lon = sky.addresses[slot], route.lat, route.lon
        lost.route_true_lat, lost.route_true_lon = route.true_lat, route.true_lon
        lost.callsign = aircraft.last_callsign
    return math.inf


@inner
def mind(sky: Sky, slot: int, now: float, work: Work, out: Output) -> float:
    """For a lost aircraft with no message in line. Returns when it is next due, or GONE."""
    aircraft, tracks, address = sky.aircraft[slot], sky.tracks[slot], sky.addresses[slot]
    if tracks[0].generation or tracks[1].generation:
        if now < aircraft.last_heard + _TRACKS_KEPT_S:
            return aircraft.last_heard + _TRACKS_KEPT_S
        if not aircraft.open:  # an outvoted message may still refer to them
            tracks[0] = tracks[1] = work.blank_track[0]
    if aircraft.incident.began:
        if now < aircraft.last_heard + incidents.UNHEARD_S:
            return aircraft.last_heard + incidents.UNHEARD_S
        incidents.abandon(aircraft, address, out)
    if aircraft.open:
        return math.inf
    remembered_until = max(aircraft.last_judged + chains.KEPT_S, aircraft.registered_until)
    if now < remembered_until:
        return remembered_until
    if aircraft.arrears.owed_at or sky.aging[0] < remembered_until:
        return now + _AWAITS_S
    chains.forget(sky, aircraft)
    return GONE
