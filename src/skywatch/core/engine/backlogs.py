"""The engine's side of a second look: it says what it is owed, and takes what was found."""

import math
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from skywatch.base.jit import Array, Record
from skywatch.core.engine.callsigns import callsign_of
from skywatch.core.engine.episodes import LATEST_ALERT_S, Episodes, covered_until
from skywatch.core.engine.judging import arrears, incidents
from skywatch.core.engine.judging.context import Tick, Work
from skywatch.core.engine.judging.records import Sky
from skywatch.core.engine.outcome import Found, IncidentChange, incident_id
from skywatch.core.engine.roster import Roster
from skywatch.core.engine.sequencing.records import NONE

OWED = np.dtype(
    [("since", "f8"), ("until", "f8"), ("at", "f8"), ("aircraft", "u4"), ("receiver", "i4")],
    align=True,
)
"""A span of an aircraft's flight that wants a second look, and has since its copies came `at`.

`receiver` is one of its late hearers, and so tells roughly where it really was.
"""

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
        owed["since"], owed["until"] = rows["owed_since"][slots], rows["owed_until"][slots]
        owed["at"], owed["aircraft"] = rows["owed_at"][slots], addresses[slots]
        owed["receiver"] = rows["receiver"][slots]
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
    changes = []
    for found in alerts:
        address = int(found.aircraft, 16)
        (slot,) = roster.known_slots(np.array([address], np.uint32))
        if slot == NONE or issued > found.time + LATEST_ALERT_S:
            continue
        incident = roster.sky.aircraft["incident"][slot]
        since, until = found.spoofed_from or found.time, found.spoofed_until or found.time
        if past.absorb(address, since, until, until + incidents.UNSEEN_S * (not found.ending)):
            continue
        if incident["began"] and (not found.ending or _overlaps(incident, since, until)):
            incidents.widen(incident, since, until)
            continue
        if found.ending:
            began = incidents.next_began(incident, float(issued))
        else:
            began = incidents.adopt(incident, found, issued)
        opened = replace(
            IncidentChange(*astuple(found)[:-1]),
            incident=incident_id(address, began),
            state="opened",
            issued=issued,
            evidence=f"{found.evidence} {_FOUND_LATE}",
            callsign=callsign_of(int(roster.sky.aircraft["callsign"][slot])),
            renewed=None,
            ending=None,
        )
        changes.append(opened)
        if ending := found.ending:
            over = {"evidence": _ENDINGS[ending], "ending": ending, "offset_km": None}
            changes.append(replace(opened, state="closed", **over))
            past.note(changes[-1:])
    return changes


def _overlaps(incident: Record, since: float, until: float) -> bool:
    end = covered_until(int(incident["began"]), float(incident["spoofed_until"]), math.inf)
    return bool(incident["spoofed_from"] <= until and since <= end)
