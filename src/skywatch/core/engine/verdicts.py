"""Writes a verdict: its fields, the receptions that it used, and where it must be sent."""

import math

from skywatch.base.geo import moved, to_lat_lon
from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine import incidents
from skywatch.core.engine.context import Output
from skywatch.core.engine.outcome import Verdict
from skywatch.core.engine.position import cpr

_ROUTE_LASTS_S = 60.0
_HEARD_GRID_DEGREES = 0.25  # so that a rough true position gives away nobody's home


@inner
def begin(message: Record, copies: Array, kind: int, resolution_km: float, out: Output) -> Record:
    counts = out.counts[0]
    verdict = out.verdicts[counts.verdicts]
    counts.verdicts += 1
    verdict.time, verdict.lat, verdict.lon = (
        message.claim.time,
        message.claim.lat,
        message.claim.lon,
    )
    verdict.head, verdict.body, verdict.used = message.head, message.body, message.count
    verdict.verdict, verdict.resolution_km, verdict.revision = kind, resolution_km, message.judged
    verdict.true_lat = verdict.true_lon = verdict.true_radius_km = math.nan
    verdict.witnesses = verdict.unexpected = verdict.missing = 0
    verdict.callsign = verdict.late_number = 0
    verdict.late = verdict.outvoted = False
    for place in range(message.count):
        out.receptions[counts.receptions + place] = copies[message.copies + place].id
    counts.receptions += message.count
    return verdict


@inner
def route(aircraft: Record, message: Record, verdict: Record, copies: Array, sites: Array) -> None:
    """Fix where a first verdict goes. Its revisions follow it."""
    to = message.route
    to.lat, to.lon = verdict.lat, verdict.lon
    if math.isnan(to.lat) and verdict.time - aircraft.last_time < _ROUTE_LASTS_S:
        to.lat, to.lon = aircraft.route.lat, aircraft.route.lon
    newest = message.copies + message.count - 1
    if math.isnan(to.lat) and copies[newest].receiver < len(sites):
        site = sites[copies[newest].receiver]
        to.lat, to.lon = cpr.decode_near(message.body, site.lat, site.lon)
    to.true_lat, to.true_lon = verdict.true_lat, verdict.true_lon
    if verdict.verdict == Verdict.SUSPECT.value and math.isnan(to.true_lat):
        to.true_lat, to.true_lon = _middle_of_witnesses(message, copies, sites)
    aircraft.route = to


@inner
def finish(
    aircraft: Record,
    message: Record,
    verdict: Record,
    offset_km: float,
    reason: int,
    issued: float,
    out: Output,
) -> None:
    to = message.route
    verdict.route_lat, verdict.route_lon = to.lat, to.lon
    verdict.route_true_lat, verdict.route_true_lon = to.true_lat, to.true_lon
    verdict.seq = message.seq
    message.judged, message.verdict, message.count_judged = True, verdict.verdict, message.count
    incidents.follow(aircraft.incident, verdict, offset_km, reason, issued, out)


@inner
def _middle_of_witnesses(message: Record, copies: Array, sites: Array) -> tuple[float, float]:
    middle, count = (0.0, 0.0, 0.0), 0
    for copy in copies[message.copies : message.copies + message.count]:
        if copy.receiver < len(sites):
            site = sites[copy.receiver]
            middle = moved(middle, (site.x, site.y, site.z), 1.0)
            count += 1
    lat, lon = to_lat_lon(moved((0.0, 0.0, 0.0), middle, 1.0 / count))
    grid = _HEARD_GRID_DEGREES
    return grid * math.floor(lat / grid + 0.5), grid * math.floor(lon / grid + 0.5)
