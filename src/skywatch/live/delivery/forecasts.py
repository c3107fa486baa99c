"""Who is next: the aircraft that will fly into an event's interference, by the fit of its source.

An aircraft's receiver has borne what it has met so far. So its chance is that it cannot bear the
further level which lies on its straight course.
"""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.callsigns import callsign_of
from skywatch.core.engine.sequencing.position.cpr import FOOT_M
from skywatch.formats.warnings import AHEAD_S, AircraftWarning
from skywatch.live.delivery.fleets import callsign_codes
from skywatch.live.delivery.grouping import Source
from skywatch.live.delivery.regions import ROUTE, Regions
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.source import Fit
from skywatch.live.delivery.stories import length, place_of

LEAST_CHANCE: Final = 0.35
"""A lower one warns of more losses, and is wrong more often. journal/warnings.md has figures."""

_AHEAD_S = np.linspace(0, AHEAD_S, 6)
_SOON, _SOON_SHARE = 2, 0.2  # with less of its chance in two minutes, a warning can wait
_BEHIND_S = 300.0, 150.0  # it is taken to have flown straight for so long
_FADING = 0.6  # lets an aircraft be struck at a level that it has borne before
_DEGRADED = 3.0  # times as likely, since its receiver is known to be near the end of its strength
_FLOWN_KM = 100.0  # within AHEAD_S
_LEVELS_M = 300.0, 12_500.0  # where a descent or a climb ends


class Courses(NamedTuple):
    """Of the aircraft round an event that have a fix."""

    time: float
    on_s: float  # for how long its source has been on
    aircraft: Array
    callsigns: Array
    places: Array  # as in `Flights`
    per_s: Array  # and how they change
    is_degraded: Array

    @classmethod
    def round(cls, scene: Scene, source: Source) -> "Courses":
        census, area = scene.census, source.area
        is_near = length(census.places - area.middle) <= 1.3 * area.radius_km + 60 + _FLOWN_KM
        victims = scene.aircraft[source.members[scene.goes_on[source.members]]]
        is_own = np.isin(census.aircraft, victims)
        is_near &= ~np.isin(census.aircraft, scene.aircraft[scene.goes_on & ~scene.is_degraded])
        per_s = census.motion(rows := np.flatnonzero(is_near))
        rows, per_s = (each[per_s.any(axis=1)] for each in (rows, per_s))
        places = np.c_[census.places[rows], census.altitude_m[rows]]
        on_s, who = scene.judged - source.since, (census.aircraft[rows], census.callsigns[rows])
        return cls(scene.judged, on_s, *who, places, per_s, is_own[rows])


def chances(fit: Fit, courses: Courses) -> Array:
    """By aircraft, the chance that it has been struck by each of the times ahead."""
    flown_s = np.append(-np.minimum(courses.on_s, _BEHIND_S), _AHEAD_S)
    places = courses.places[:, None] + flown_s[:, None] * courses.per_s[:, None]
    places[:, :, 3] = np.clip(places[:, :, 3], *_LEVELS_M)
    exposure, shares = fit.exposure(places.reshape(-1, 4))
    exposure = exposure.reshape(*places.shape[:2], len(shares))
    met = np.maximum.accumulate(exposure, axis=1)[:, -len(_AHEAD_S) :]
    borne, ahead = met[:, :1], exposure[:, -len(_AHEAD_S) :].max(axis=1, keepdims=True)
    lasting = np.minimum(ahead, borne) * (1 - borne) * (_AHEAD_S / AHEAD_S)[:, None]
    struck = (shares * (met - borne + _FADING * lasting)).mean(axis=2)
    struck /= (1 - shares * borne).mean(axis=2)
    tries = np.where(courses.is_degraded, _DEGRADED, 1.0)[:, None]
    return np.asarray(1 - (1 - np.minimum(struck, 1)) ** tries)


def forecast(name: str, fit: Fit, courses: Courses) -> list[AircraftWarning]:
    """Each is expected where half of its chance has passed."""
    by_then, warnings = chances(fit, courses), []
    is_soon = by_then[:, _SOON] >= _SOON_SHARE * by_then[:, -1]
    for row in np.flatnonzero(is_soon & (by_then[:, -1] >= LEAST_CHANCE)).tolist():
        at, chance = courses.places[row], float(by_then[row, -1])
        in_s = float(np.interp(chance / 2, by_then[row], _AHEAD_S))
        places = (*place_of(at[:3]), *place_of(at[:3] + in_s * courses.per_s[row, :3]))
        lat, lon, expected_lat, expected_lon = (round(each, 3) for each in places)
        warning = AircraftWarning(
            aircraft=f"{courses.aircraft[row]:06x}",
            callsign=callsign_of(courses.callsigns[row]),
            area_event=name,
            issued=round(courses.time, 3),
            lat=lat,
            lon=lon,
            altitude_ft=None if np.isnan(at[3]) else round(at[3] / FOOT_M / 100) * 100,
            chance=round(chance, 2),
            expected=round(courses.time + in_s),
            expected_lat=expected_lat,
            expected_lon=expected_lon,
        )
        warnings.append(warning)
    return warnings


def addressed(
    warnings: list[AircraftWarning], regions: Regions
) -> list[tuple[AircraftWarning, list[str]]]:
    """Each goes to the operators of its aircraft, where that is and where it is to be struck."""
    rows = [
        (w.lat, w.lon, w.expected_lat, w.expected_lon, int(w.aircraft, 16), callsign)
        for w, callsign in zip(warnings, callsign_codes(w.callsign for w in warnings), strict=True)
    ]
    operators: list[list[str]] = [[] for _ in warnings]
    for operator, row in regions.recipients(np.array(rows, ROUTE)).pairs(np.ones(len(rows), bool)):
        operators[row].append(operator)
    return [*zip(warnings, operators, strict=True)]
