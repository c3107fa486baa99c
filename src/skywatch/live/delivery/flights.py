"""Follows each jammed or spoofed aircraft, and gives accounts of those in area events.

None of this is part of the dispatcher's state. A successor reads again what may be unsaved,
and readers add its accounts to the earlier ones.
"""

import math
from collections.abc import Iterable
from copy import copy
from dataclasses import dataclass
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record
from skywatch.core.engine.callsigns import callsign_of
from skywatch.core.engine.outcome import Outcome, Verdict
from skywatch.core.engine.sequencing.position.cpr import FOOT_M
from skywatch.core.engine.tracking import no_fix
from skywatch.formats.alerts import Alert, Delivery
from skywatch.formats.reports import Account, Flight, Footprint, Place
from skywatch.formats.routes import Routes
from skywatch.live.delivery.area_events import AreaEvents
from skywatch.live.delivery.areas import REACH_KM
from skywatch.live.delivery.dispatch import Incident
from skywatch.live.delivery.fixes import Fixes
from skywatch.live.delivery.jamming import beyond_km
from skywatch.live.delivery.stories import length, points

SAVE_EVERY_S: Final = 60.0
"""While a flight goes on. It is also saved when it joins an event, is first placed, and ends."""

_QUIET_S = 5.0
UNSAVED_S: Final = SAVE_EVERY_S + 2 * _QUIET_S  # the oldest news that no account may have yet
_FORGET_S = 150.0  # longer than lies between an incident's alerts
_FRESH_S, _VAGUEST_KM = 60.0, 100.0  # of a place that still says where its aircraft is
_FEWEST, _GROWTH = 3, 1.15  # an event's footprint is saved anew when it has this many times more
_MOST_IN_FOOTPRINT = 3000
_POINT = ["aircraft", "time", "lat", "lon", "radius_m", "altitude_m"]


@dataclass(slots=True)
class _Followed:
    flight: Flight
    heard: tuple[float, float]
    event: str | None = None
    saved: tuple[str, Flight] | None = None  # its event and its flight, as of its last account


class Flights:
    def __init__(self, inherited: Iterable[Incident] = ()) -> None:
        self._followed: dict[int, _Followed] = {}
        self._struck: dict[str, int] = {}  # by event: how many its footprint has
        for incident in inherited:
            self._take_alert(incident.latest, incident.operators)

    def take(self, outcome: Outcome, routes: Routes | None) -> None:
        followed, listings, verdicts = self._followed, outcome.no_fix, outcome.verdicts
        for listing in listings[listings["corroborated"]]:
            if listing["regained"]:  # after a silence, it may have had its fix for long
                if each := followed.get(int(listing["aircraft"])):
                    until, time = each.flight.until, float(listing["time"])
                    each.flight.until = round(max(until, min(time, until + no_fix.EVERY_S)), 3)
                continue
            heard = float(listing["route_true_lat"]), float(listing["route_true_lon"])
            flight = self._add(_listed(listing), heard).flight
            if listing["callsign"]:
                flight.callsign = callsign_of(int(listing["callsign"]))
        standing = listings["corroborated"] & ~listings["regained"]
        for operator, row in routes.no_fix.pairs(standing) if routes else ():
            followed[int(listings["aircraft"][row])].flight.operators |= {operator}
        suspects = verdicts[verdicts["verdict"] == Verdict.SUSPECT]
        for head, time in zip(suspects["head"].tolist(), suspects["time"].tolist(), strict=True):
            if each := followed.get(head & 0xFFFFFF):
                each.flight.until = max(each.flight.until, round(time, 3))
        for address, time, lat, lon, radius_m, altitude_m in outcome.tracks[_POINT].tolist():
            # An aircraft is still tracked while its incident is being cleared.
            if (each := followed.get(address)) and time <= each.flight.until + no_fix.EVERY_S:
                sent_m = altitude_m if each.flight.levels_ft else math.nan  # else it is from before
                each.flight.was_at(_place(time, lat, lon, round(radius_m / 1000, 2), sent_m))

    def take_alerts(self, deliveries: Iterable[Delivery]) -> None:
        for delivery in deliveries:
            self._take_alert(delivery.alert, delivery.seqs)

    def places(self, now: float) -> dict[int, Place]:
        """Of the aircraft that are affected now, as far as they are known."""
        return {
            address: last
            for address, each in self._followed.items()
            if (last := each.flight.last)
            and each.flight.until > now - _QUIET_S
            and last.time > now - _FRESH_S
            and (last.radius_km or 0.0) <= _VAGUEST_KM
        }

    def review(self, areas: AreaEvents, fixes: Fixes, now: float) -> list[Account]:
        """What is due to be saved. Messages sent up to `now` have been judged."""
        self._join_jams(areas)
        accounts: dict[str, Account] = {}
        for address, each in [*self._followed.items()]:
            if each.event and areas.was_over(each.event, each.flight.until):
                each.event = None
            if each.event and _is_due(each, now):
                each.saved = each.event, copy(each.flight)
                accounts.setdefault(each.event, Account(each.event)).flights.append(each.saved[1])
            if each.flight.until < now - _FORGET_S or (
                each.event and not areas.going_on(each.event)
            ):
                del self._followed[address]
        struck: dict[str, list[tuple[float, float]]] = {}
        for address, place in (affected := self.places(now)).items():
            if name := self._followed[address].event:
                struck.setdefault(name, []).append((place.lat, place.lon))
        self._struck = {name: count for name, count in self._struck.items() if areas.going_on(name)}
        for name, places in struck.items() if fixes.has_counted_all(now) else ():
            if len(places) >= max(_FEWEST, _GROWTH * self._struck.get(name, 0)):
                self._struck[name] = len(places)
                footprint = _footprint(places, fixes.with_fix([*affected]))
                accounts.setdefault(name, Account(name)).footprint = footprint
        return [*accounts.values()]

    def _take_alert(self, alert: Alert, operators: Iterable[str]) -> None:
        each = self._add(alerted(alert), (alert.heard_lat, alert.heard_lon))
        each.flight.operators = each.flight.operators.union(operators)
        each.event = alert.area_event or each.event

    def _add(self, flight: Flight, heard: tuple[float, float]) -> _Followed:
        each = self._followed.setdefault(int(flight.aircraft, 16), _Followed(flight, heard))
        each.flight.add(flight)
        each.heard = heard
        return each

    def _join_jams(self, areas: AreaEvents) -> None:
        jams = areas.jams()
        for each in self._followed.values():
            each.event = each.event and areas.heir(each.event)
            for event, jam in () if each.event else jams:
                is_known = each.flight.aircraft in event.no_fix  # perhaps from an earlier flight
                if is_known and beyond_km(jam, points([each.heard])) <= 2 * REACH_KM:
                    each.event = jam.area_event


def alerted(alert: Alert) -> Flight:
    since = min(alert.spoofed_from or alert.time, alert.last_suspect)
    flight = Flight(alert.aircraft, since, alert.last_suspect, alert.callsign, spoofed=True)
    if alert.state != "closed":
        flight.flew_at(alert.altitude_ft)
        if alert.true_lat is not None and alert.true_lon is not None:
            where = alert.true_lat, alert.true_lon, alert.true_radius_km
            flight.was_at(Place(alert.time, *where, alert.altitude_ft))
    return flight


def _listed(row: Record) -> Flight:
    since, until = round(float(row["since"]), 3), round(float(row["time"]), 3)
    flight = Flight(f"{row['aircraft']:06x}", since, until, no_fix=True)
    flight.flew_at(_feet(row["altitude_m"]))
    if row["lost_there"]:
        altitude_m = row["altitude_m"] if until < since + _FRESH_S else math.nan
        flight.was_at(_place(row["fix_time"], row["route_lat"], row["route_lon"], None, altitude_m))
    return flight


def _place(
    time: float, lat: float, lon: float, radius_km: float | None, altitude_m: float
) -> Place:
    lat, lon = round(float(lat), 4), round(float(lon), 4)
    return Place(round(float(time), 3), lat, lon, radius_km, _feet(altitude_m))


def _feet(metres: float) -> int | None:
    return None if math.isnan(metres) else round(float(metres) / FOOT_M)


def _is_due(each: _Followed, now: float) -> bool:
    if not each.saved:
        return True
    (event, saved), flight = each.saved, each.flight
    is_over = flight.until < now - _QUIET_S
    return (
        (event, saved.operators, not saved.first)
        != (each.event, flight.operators, not flight.first)
        or (saved.no_fix, saved.spoofed) != (flight.no_fix, flight.spoofed)
        or flight.until > saved.until + SAVE_EVERY_S * (not is_over)
    )


def _footprint(struck: list[tuple[float, float]], fixed: Array) -> Footprint:
    """A large one is thinned evenly, which keeps the share that was struck."""
    own, others = points(struck), np.column_stack([fixed["lat"], fixed["lon"]]).astype(float)
    middle = own.mean(axis=0)
    near = length(points(others) - middle) <= length(own - middle).max() + REACH_KM
    step = -(-(len(struck) + near.sum()) // _MOST_IN_FOOTPRINT)
    step = min(step, max(len(struck) // 100, 1))
    return Footprint(struck[::step], [*map(tuple, others[near][::step].round(2).tolist())])
