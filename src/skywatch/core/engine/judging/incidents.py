"""An aircraft's incident. It has at most one open. A revision or a late verdict never ends one.

| state  | event                                                   | change  |
| ------ | ------------------------------------------------------- | ------- |
| none   | a suspect verdict, or a second look's finding           | opened  |
| open   | the claim decodes, or the truth is 3 times sharper      | updated |
| open   | it is confirmed, resumes or triples: it is `renewed`    | updated |
| open   | the offset is well above the largest that was told      | updated |
| open   | a minute since the last alert                           | updated |
| open   | 30 s of clean verdicts, with no other claim among them  | closed  |
| open   | 30 minutes unheard                                      | closed  |

A second look's finding that is known to be over opens and closes at once, whatever else is open.
While one is open, a verdict is clean only if it is fine enough: see `clearing`.
"""

import math

from msgspec.structs import replace

from skywatch.base.geo import to_point
from skywatch.base.jit import Record, inner, kernel
from skywatch.core.engine.judging.context import Change, ChangeRow, Output
from skywatch.core.engine.judging.distances import surface_m
from skywatch.core.engine.judging.reasons import confirms
from skywatch.core.engine.judging.records import Aircraft, Incident
from skywatch.core.engine.judging.timing.honest import LEAST_ERROR_M
from skywatch.core.engine.outcome import LONG_WAIT, Found, IncidentChange, Verdict, VerdictRow

UNHEARD_S = 1800.0
LEAST_OFFSET_KM = 1e-3 * LEAST_ERROR_M
CLEARING_S = 30.0
UNSEEN_S = 60.0  # spoofing may have gone on for this long before its incident, if never clean
LONGEST_STEP_S = 3.0  # a longer gap between clean verdicts counts as this

_RETELL_S = 60.0
PAUSE_S = 10.0  # with a clean verdict and no suspect one, after which a spoof is a new one
_GROWTH, _GROWN_KM = 3.0, 10.0  # the second, so that a drag-off is not renewed at every stage
_LARGER, _LARGER_KM = 1.25, 1.0
_NO_CHANGE = -1
_TIMES = "spoofed_from", "spoofed_until", "renewed"


@inner
def follow(
    aircraft: Aircraft,
    verdict: VerdictRow,
    sent: float,
    offset_km: float,
    reason: int,
    issued: float,
    out: Output,
) -> None:
    """Take in a verdict, and name the incident in it. Its `time` may be long after `sent`."""
    incident, change = aircraft.incident, _NO_CHANGE
    current, offset_km = not (verdict.revision or verdict.late), max(offset_km, LEAST_OFFSET_KM)
    if verdict.verdict == Verdict.SUSPECT.value:
        covered = incident.covers_from <= verdict.time <= incident.closed
        if incident.began or current or not covered:
            change = _suspect(incident, verdict, sent, offset_km, reason, issued)
    elif verdict.verdict == Verdict.CLEAN.value and current and not incident.began:
        incident.honest_until = verdict.time
    elif verdict.verdict == Verdict.CLEAN.value and current:
        _count_clean(incident, verdict.time)
        if incident.clean_s >= CLEARING_S:
            change = Change.CLOSED.value
    verdict.incident, verdict.confirmed = incident.began, incident.confirmed
    if change != _NO_CHANGE:
        entry = _announce(incident, change, verdict.time, issued, out)
        entry.verdict, entry.reason = verdict, reason
        entry.verdict.callsign = verdict.callsign or aircraft.callsign  # a revision's is old


@inner
def _count_clean(incident: Incident, time: float) -> None:
    if incident.clean_at:
        incident.clean_s += min(time - incident.clean_at, LONGEST_STEP_S)
    else:
        incident.clean_from = time
    incident.clean_at, incident.paused = time, True


@inner
def _suspect(
    incident: Incident,
    verdict: VerdictRow,
    sent: float,
    offset_km: float,
    reason: int,
    issued: float,
) -> int:
    """Open the incident or bring it up to date. Returns the change to tell of, if any."""
    radius_km = math.inf if math.isnan(verdict.true_radius_km) else verdict.true_radius_km
    decoded, time = not math.isnan(verdict.lat), verdict.time
    if incident.began and verdict.waited_s == LONG_WAIT and sent == time:  # nothing dates it
        sent = incident.spoofed_until
    if not incident.began:
        recent = sent - UNSEEN_S < incident.onset < sent
        _open(incident, incident.onset if recent else sent, sent, issued)
        incident.largest_offset_km = offset_km
        incident.renewed, incident.level_km, incident.at_level = 0.0, offset_km, time
        incident.confirmed, change = confirms(reason), Change.OPENED.value
    elif confirms(reason) and not incident.confirmed:
        # Whoever set it aside for its doubt must look again.
        incident.renewed, incident.level_km, incident.at_level = issued, offset_km, time
        incident.confirmed, change = True, Change.UPDATED.value
    elif verdict.late and time < incident.spoofed_until:
        return _NO_CHANGE  # a later message has already been told of
    else:
        sharper = 3.0 * radius_km < incident.told_radius_km or decoded > incident.told_claim
        renewed = _renew(incident, sent, offset_km, issued)
        told_km = incident.largest_offset_km
        larger = offset_km > max(_LARGER * told_km, told_km + _LARGER_KM)
        due = renewed or sharper or larger or time > incident.told + _RETELL_S
        change = Change.UPDATED.value if due else _NO_CHANGE
    if change != _NO_CHANGE:
        incident.told, incident.told_radius_km, incident.told_claim = time, radius_km, decoded
        incident.largest_offset_km = max(incident.largest_offset_km, offset_km)
    incident.offset_km, incident.reason = offset_km, reason
    incident.spoofed_until = max(incident.spoofed_until, sent)
    if change == Change.OPENED.value or time >= incident.clean_from or not incident.clean_at:
        incident.paused = False
        interrupt(incident)
    return int(change)


@kernel
def next_began(incident: Incident, issued: float) -> int:
    """Two incidents may open within a second, and need different ids."""
    incident.last_began = max(int(issued), incident.last_began + 1)
    return int(incident.last_began)


@inner
def _open(incident: Incident, since: float, until: float, issued: float) -> None:
    incident.began = next_began(incident, issued)
    incident.spoofed_from, incident.spoofed_until = since, until
    incident.covers_from = max(since - UNSEEN_S, min(incident.honest_until, since) - CLEARING_S)


@inner
def _renew(incident: Incident, time: float, offset_km: float, issued: float) -> bool:
    """Whether a person who has seen to this spoof should look again."""
    gap_s = PAUSE_S if incident.paused else UNSEEN_S
    grown = offset_km > max(_GROWTH * incident.level_km, _GROWN_KM)
    if renewed := grown or time > incident.spoofed_until + gap_s:
        incident.renewed = issued
    # A measured offset can dip for a few verdicts, so the level falls only once it has stayed low.
    if renewed or time > incident.at_level + PAUSE_S:
        incident.level_km = offset_km if renewed else min(offset_km, incident.level_km)
    if _GROWTH * offset_km >= incident.level_km:
        incident.at_level = time
    return renewed


@inner
def interrupt(incident: Incident) -> None:
    """The time that clears it starts again."""
    incident.clean_s = incident.clean_at = 0.0


def recall(incident: Record, told: IncidentChange) -> None:
    """Take up an alert that another engine gave of this incident."""
    incident["offset_km"] = incident["level_km"] = max(told.offset_km or 0.0, LEAST_OFFSET_KM)
    for name in ("largest_offset_km", "spoofed_from", "renewed"):
        incident[name] = getattr(told, name) or 0.0
    incident["told"] = incident["at_level"] = told.time
    incident["spoofed_until"] = max(incident["spoofed_until"], told.spoofed_until or told.time)
    incident["told_radius_km"] = told.true_radius_km or math.inf
    incident["told_claim"] = told.lat is not None


def adopt(incident: Record, found: Found, issued: float) -> int:
    """Open an incident for a spoof that a second look found. Returns its `began`."""
    since, until = found.spoofed_from or found.time, found.spoofed_until or found.time
    _open_found(incident, since, until, float(issued))
    recall(incident, replace(found, renewed=None))
    incident["confirmed"], incident["clean_s"] = found.confidence == "confirmed", found.clean_s
    return int(incident["began"])


@kernel
def _open_found(incident: Incident, since: float, until: float, issued: float) -> None:
    _open(incident, since, until, issued)
    incident.paused = False
    interrupt(incident)


def widen(incident: Record, found: IncidentChange) -> bool:
    """Take such a spoof into the open incident. Returns whether its offset is worth telling."""
    since, until = found.spoofed_from or found.time, found.spoofed_until or found.time
    if until > max(incident["spoofed_until"], incident["clean_from"]):
        incident["clean_s"] = incident["clean_at"] = 0.0
    incident["spoofed_from"] = min(incident["spoofed_from"], since)
    incident["spoofed_until"] = max(incident["spoofed_until"], until)
    told_km, offset_km = incident["largest_offset_km"], found.largest_offset_km or 0.0
    if offset_km > max(_GROWTH * told_km, _GROWN_KM):
        incident["renewed"] = found.issued
    if is_larger := offset_km > max(_LARGER * told_km, told_km + _LARGER_KM):
        incident["largest_offset_km"] = offset_km
    return bool(is_larger)


def so_far(incident: Record) -> dict[str, object]:
    """Its facts, for a change that no verdict has caused."""
    times = {name: float(incident[name]) or None for name in _TIMES}
    largest_km = round(float(incident["largest_offset_km"]), 1)
    confidence = "confirmed" if incident["confirmed"] else "unconfirmed"
    return {**times, "confidence": confidence, "largest_offset_km": largest_km}


@inner
def recall_suspect(incident: Record, verdict: Record) -> None:
    """And one of its verdicts, which may show that the offset has shrunk since the last alert."""
    if verdict.waited_s < LONG_WAIT:
        incident.spoofed_until = max(incident.spoofed_until, verdict.time - verdict.waited_s)
    if not math.isnan(verdict.lat + verdict.true_lat):
        true = to_point(float(verdict.true_lat), float(verdict.true_lon), 0.0)
        apart_km = 1e-3 * surface_m(to_point(verdict.lat, verdict.lon, 0.0), true)
        incident.offset_km = max(min(incident.offset_km, apart_km), LEAST_OFFSET_KM)


@inner
def recall_clearing(incident: Incident, verdict: VerdictRow) -> None:
    """And a numbered one. It does not say which track it was on, so only a clean one is trusted."""
    if verdict.verdict == Verdict.CLEAN.value:
        _count_clean(incident, verdict.time)
    else:
        interrupt(incident)


@inner
def abandon(aircraft: Aircraft, address: int, out: Output) -> None:
    """Close the incident of an aircraft that has gone, in the name of its last verdict."""
    began = aircraft.incident.began
    verdict = _announce(
        aircraft.incident, Change.ABANDONED.value, aircraft.last_time, aircraft.last_issued, out
    ).verdict
    verdict.head, verdict.seq, verdict.revision = address, aircraft.last_seq, 0
    verdict.incident, verdict.time, verdict.late = began, aircraft.last_time, False
    verdict.lat = verdict.lon = math.nan
    verdict.body = verdict.callsign = 0
    verdict.true_lat = verdict.true_lon = verdict.true_radius_km = math.nan
    route = aircraft.route
    verdict.route_lat, verdict.route_lon = route.lat, route.lon
    verdict.route_true_lat, verdict.route_true_lon = route.true_lat, route.true_lon


@inner
def _announce(
    incident: Incident, change: int, time: float, verdict_issued: float, out: Output
) -> ChangeRow:
    entry = out.changes[out.counts[0].changes]
    out.counts[0].changes += 1
    entry.change, entry.verdict_issued, entry.offset_km = change, verdict_issued, incident.offset_km
    entry.spoofed_from, entry.spoofed_until = incident.spoofed_from, incident.spoofed_until
    entry.renewed, entry.confirmed = incident.renewed, incident.confirmed
    # It is 0 if none was recalled.
    entry.largest_offset_km = incident.largest_offset_km or incident.offset_km
    if change >= Change.CLOSED.value:
        incident.began, incident.closed = 0, time
    return entry
