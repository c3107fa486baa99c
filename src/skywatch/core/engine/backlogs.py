"""The engine's side of a second look: it says what it is owed, and takes what was found."""

import math
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from skywatch.base.jit import Array, Record
from skywatch.core.engine.callsigns import callsign_of
from skywatch.core.engine.episodes import LATEST_ALERT_S, Episodes, covered_until, span_of
from skywatch.core.engine.judging import arrears, incidents
from skywatch.core.engine.judging.context import Tick, Work
from skywatch.core.engine.judging.reasons import EVIDENCE, Reason
from skywatch.core.engine.judging.records import Sky
from skywatch.core.engine.outcome import Found, IncidentChange, incident_id
from skywatch.core.engine.roster import Roster
from skywatch.core.engine.sequencing.records import NONE

_FIELDS: Final = {"since": "owed_since", "until": "owed_until", "at": "owed_at"}
_WHERE: Final = [("receiver", "i4"), ("lat", "f4"), ("lon", "f4")]
OWED = np.dtype([*((name, "f8") for name in _FIELDS), ("aircraft", "u4"), *_WHERE], align=True)
"""A span of an aircraft's flight that wants a second look, and has since its copies came `at`.

`receiver` is one of its late hearers, and so tells roughly where it really was if `lat` is NaN.
"""

_SAME_S: Final = 2.0  # times that differ by less are not worth a correction
_FOUND_LATE: Final = "This was found afterwards, in receptions that were held up on their way."
_ENDINGS: Final = {
    "cleared": "It was over when it was found: the receivers had confirmed the position for 30 s.",
    "unheard": "The aircraft was then not heard for 30 minutes. It was never cleared.",
}


class Taken(NamedTuple):
    """What one look has covered."""

    since: int
    until: int
    aircraft: tuple[int, ...]


class Missed(NamedTuple):
    """Some spans between these times of sending got no look, since they were too old for one."""

    since: float
    until: float
    at: float  # when the last was given up


class Review(NamedTuple):
    """What second looks hand to a tick."""

    looked: float  # the looks that were owed at this `now` have all been taken; 0 if none
    alerts: Sequence[Found]
    only: Taken | None = None  # or just this one has been taken


NO_REVIEW: Final = Review(0.0, ())


class Backlogs:
    """All the state is in the aircraft's rows. This only spares most ticks a search of them."""

    def __init__(self) -> None:
        self.due = self._worth_a_look_at = math.inf
        self.missed: Missed | None = None
        """The last that it gave up. This is no part of a snapshot."""

    def note(self, sky: Sky, receptions: Array, slots: Array, delivered: Array, tick: Tick) -> None:
        if arrears.note(sky.aircraft, receptions, slots, delivered, tick):
            self.due = tick.now

    def advance(self, sky: Sky, now: float, review: Review, work: Work) -> None:
        if review.looked:
            _strike_off(sky, review)
        ends = np.array([math.inf, -math.inf])
        self.due, self._worth_a_look_at = arrears.advance(sky, now, work, ends)
        if ends[0] < ends[1]:
            self.missed = Missed(float(ends[0]), float(ends[1]), now)

    def owed(self, sky: Sky, now: float) -> Array:
        if now < self._worth_a_look_at:
            return np.zeros(0, OWED)
        rows, addresses = sky.aircraft["arrears"], np.asarray(sky.addresses)
        slots = np.flatnonzero((rows["owed_at"] > 0.0) & (addresses != NONE))
        owed = np.zeros(len(slots), OWED)
        owed["aircraft"] = addresses[slots]
        for name in *_FIELDS, *dict(_WHERE):
            owed[name] = rows[_FIELDS.get(name, name)][slots]
        owed["at"] = np.minimum(owed["at"], rows["grew"][slots])  # it may have waited for its turn
        return owed


def _strike_off(sky: Sky, review: Review) -> None:
    """A span shrinks only from its start, so a look that failed is never passed over."""
    rows, until = sky.aircraft["arrears"], math.inf
    covered = (rows["owed_at"] > 0.0) & (rows["owed_at"] <= review.looked)
    if look := review.only:
        covered &= np.isin(sky.addresses, look.aircraft)
        covered &= rows["owed_since"] >= look.since
        until = look.until
    done = np.minimum(rows["owed_until"][covered], until)
    rows["owed_since"][covered] = np.maximum(rows["owed_since"][covered], done)


def take_findings(
    roster: Roster, past: Episodes, alerts: Sequence[Found], issued: float
) -> list[IncidentChange]:
    """Each spoof is part of an incident that is known, or else gets its own."""
    changes = list[IncidentChange]()
    for found in alerts:
        (slot,) = roster.known_slots(np.array([int(found.aircraft, 16)], np.uint32))
        if slot != NONE and issued <= found.time + LATEST_ALERT_S:
            past.note(taken := _take(roster.sky.aircraft[slot], past, found, issued))
            changes += taken
    return changes


def _take(aircraft: Record, past: Episodes, found: Found, issued: float) -> list[IncidentChange]:
    address, incident = int(found.aircraft, 16), aircraft["incident"]
    since, until = span_of(found)
    reach = max(found.reach, until + incidents.UNSEEN_S * (not found.ending))
    name = incident_id(address, int(incident["began"])) if incident["began"] else None
    known_from = float(incident["spoofed_from"]) or since  # it is 0 if no alert was recalled
    known_until = float(incident["spoofed_until"])
    change = replace(
        IncidentChange(*astuple(found)[: len(IncidentChange.__struct_fields__)]),
        issued=issued,
        callsign=callsign_of(int(aircraft["callsign"])),
        renewed=None,
        ending=None,
    )
    if not (name and found.told_as == name):
        if known := past.meeting(address, since, reach, found.told_as):
            change = replace(change, incident=known[0], ending="cleared")
            return [] if _may_be_return(found, known[2]) else _added(change, found, *known[1:])
        if found.told_as:  # it closed under an earlier engine
            return []
        over_at = float(incident["closed"]) if incident["closed"] > known_until else math.inf
        end = covered_until(int(incident["began"]), known_until, over_at)
        if not name or (found.ending and (until < known_from or since > end)):
            is_over = found.ending and (name or not found.is_cut)
            began = incidents.next_began(incident, float(issued)) if is_over else None
            name = incident_id(address, began or incidents.adopt(incident, found, issued))
            evidence = f"{found.evidence} {_FOUND_LATE}"
            opened = replace(change, incident=name, state="opened", evidence=evidence)
            closed = [_closed(opened, found)] if is_over else []
            return [opened, *closed, *_added(opened, found, since, until)]
    if _may_be_return(found, known_until):
        return []
    is_larger = incidents.widen(incident, change)
    change = replace(change, incident=name, **incidents.so_far(incident))
    changes = _added(change, found, known_from, known_until, is_larger)
    if found.ending and not found.is_cut and until > known_until - _SAME_S:
        incident["closed"] = until + incidents.CLEARING_S
        if not found.told_as:  # what verdicts have convicted, only verdicts clear
            incident["began"] = 0
            changes.append(_closed(change, found))
    return changes


def _added(
    change: IncidentChange, found: Found, since: float, until: float, is_larger: bool = False
) -> list[IncidentChange]:
    """What the finding adds to an incident that had these times, and to its spells."""
    first, last = span_of(found)
    times = {"spoofed_from": min(first, since), "spoofed_until": max(last, until)}
    is_news = is_larger or first < since - _SAME_S or last > until + _SAME_S
    changes = [replace(change, state="widened", **times)] * is_news
    if is_news or found.stretches[1:] or first > since + _SAME_S or last < until - _SAME_S:
        like = replace(change, state="paused", ending=None, true_lat=None, true_lon=None)
        for first, last, time in found.stretches:
            changes.append(replace(like, spoofed_from=first, spoofed_until=last, time=time))
    return changes if found.reach else []


def _may_be_return(found: Found, known_until: float) -> bool:
    """A look that knows of no earlier spoof takes the leap back from it for another."""
    is_leap = found.evidence.startswith(EVIDENCE[Reason.LEAP][0])
    return is_leap and not found.told_as and span_of(found)[0] > known_until


def _closed(change: IncidentChange, found: Found) -> IncidentChange:
    evidence = _ENDINGS[found.ending or ""]
    return replace(change, state="closed", evidence=evidence, ending=found.ending, offset_km=None)
