"""Takes up what another engine has already said, without judging anything again."""

import numpy as np

from skywatch.base.jit import Array, kernel
from skywatch.core.engine.carryover import lasting_changes
from skywatch.core.engine.judging import incidents
from skywatch.core.engine.judging.records import Sky
from skywatch.core.engine.judging.silence import LEEWAY_S, ON_ITS_WAY_S
from skywatch.core.engine.judging.verdicts import keep_route
from skywatch.core.engine.outcome import Outcome, TimeBasis, Verdict, incident_id
from skywatch.core.engine.roster import Roster
from skywatch.core.engine.sequencing.history import chains
from skywatch.core.engine.sequencing.history.pages import ENTRY
from skywatch.core.engine.sequencing.records import NONE

_EVIDENCE = (
    *("generations", "main_generation", "last_generation", "hovering", "sharing", "still"),
    *("crowd_at", "strayed_at", "doubted_at", "doubted", "offences", "strays", "arrears", "votes"),
    *("loose_body", "loose_time", "loose_clock", "loose_corroborated"),
)
"""The fields of an aircraft's row that do not depend on which messages were judged."""


def take_up(roster: Roster, outcome: Outcome) -> None:
    """Its messages take no second `seq`, its incidents go on, and its aircraft can be `lost`."""
    first = outcome.verdicts[outcome.verdicts["revision"] == 0]
    slots = roster.slots_for(first["head"])
    roster.reserve_pages(len(first))
    _remember(roster.sky, slots, first, outcome.issued, np.zeros(1, ENTRY))
    suspects = outcome.verdicts["head"][outcome.verdicts["verdict"] == Verdict.SUSPECT]
    slots = roster.known_slots(suspects)
    for name in ("clean_s", "clean_at", "paused"):  # revisions and late verdicts count here
        roster.sky.aircraft["incident"][name][slots[slots != NONE]] = 0
    slots = roster.known_slots(outcome.lost["aircraft"])
    roster.sky.aircraft["lost"][slots[slots != NONE]] = True
    for change in outcome.incidents:
        address = int(change.aircraft, 16)
        (slot,) = roster.known_slots(np.array([address], np.uint32))
        incident = roster.sky.aircraft["incident"][slot]
        if slot != NONE and change.incident == incident_id(address, int(incident["began"])):
            if change.state in ("widened", "paused"):
                incidents.widen(incident, change)
                continue
            incidents.recall(incident, change)
            if change.offset_km is None:  # the first engines gave none, so nothing has tripled
                incident["level_km"] = np.inf


def keep_up(roster: Roster, outcome: Outcome) -> None:
    """Take up a tick that the carryover did not yet count."""
    verdicts = outcome.verdicts
    numbered = verdicts[(verdicts["revision"] == 0) & ~verdicts["late"]]
    slots = roster.slots_for(numbered["head"])
    np.maximum.at(roster.sky.aircraft["next_seq"], slots, numbered["seq"] + 1)
    np.maximum.at(roster.sky.aircraft["last_judged"], slots, numbered["time"])
    for change, began in lasting_changes(outcome):
        (slot,) = roster.slots_for(np.array([int(change.aircraft, 16)], np.uint32))
        rows = roster.sky.aircraft["incident"]
        if began and began != rows["began"][slot]:
            rows[slot] = 0
        rows["began"][slot], rows["confirmed"][slot] = began, change.confidence == "confirmed"
    take_up(roster, outcome)


def take_evidence(roster: Roster, source: Roster, now: float) -> None:
    """Each aircraft's tracks, and what else another engine has gathered about it."""
    theirs = np.flatnonzero(source.sky.addresses != NONE)
    ours = roster.known_slots(source.sky.addresses[theirs].astype(np.uint32))
    theirs, ours = theirs[ours != NONE], ours[ours != NONE]
    aircraft, gathered = roster.sky.aircraft, source.sky.aircraft
    roster.sky.tracks[ours] = source.sky.tracks[theirs]
    for name in _EVIDENCE:
        aircraft[name][ours] = gathered[name][theirs]
    for name in ("last_heard", "last_copied"):
        aircraft[name][ours] = np.maximum(aircraft[name][ours], gathered[name][theirs])
    # Matching has noted the counters of the last messages. With tracks, it reads them only if so.
    aircraft["registered_until"][ours] = np.maximum(aircraft["registered_until"][ours], now)


@kernel
def _remember(sky: Sky, slots: Array, verdicts: Array, issued: float, entries: Array) -> None:
    for row, verdict in enumerate(verdicts):
        aircraft = sky.aircraft[slots[row]]
        aircraft.corroborated |= verdict.used > 1
        aircraft.callsign = verdict.callsign
        aircraft.late_verdicts = max(aircraft.late_verdicts, verdict.late_number)
        if verdict.verdict == Verdict.SUSPECT.value and verdict.incident == aircraft.incident.began:
            incidents.recall_suspect(aircraft.incident, verdict)
        if verdict.incident == aircraft.incident.began > 0 and not verdict.late:
            incidents.recall_clearing(aircraft.incident, verdict)
        chain = chains.DOUBTFUL if verdict.outvoted else chains.LATE
        if not (verdict.late or verdict.outvoted):
            chain = chains.NUMBERED
            aircraft.last_seq, aircraft.last_issued, aircraft.lost = verdict.seq, issued, False
            aircraft.last_time = verdict.time
            if verdict.time_basis != TimeBasis.SENT.value:
                aircraft.unproven_until = max(aircraft.unproven_until, verdict.time)
            # A verdict does not say when its message was first seen. If that was later still,
            # `take_evidence` shows it.
            aircraft.last_heard = min(issued, verdict.time + LEEWAY_S - ON_ITS_WAY_S)
            place = verdict.route_lat, verdict.route_lon
            keep_route(aircraft, place, (verdict.route_true_lat, verdict.route_true_lon), verdict)
        chains.remember(sky, aircraft, chain, verdict, verdict.time, issued, entries[0])
