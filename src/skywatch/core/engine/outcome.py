"""What one tick of the engine decides."""

from enum import IntEnum
from typing import Final, Literal

import msgspec
import numpy as np

from skywatch.base.jit import Array, Record
from skywatch.base.records import runs
from skywatch.base.rows import Float32, Float64, Row, UInt8, UInt16, UInt32, UInt64, dtype_of


class Verdict(IntEnum):
    INSUFFICIENT_COVERAGE = 0
    CLEAN = 1
    SUSPECT = 2


class TimeBasis(IntEnum):
    """What a verdict's `time` is known to be."""

    UNSTATED = 0  # by engines 1 to 5
    ARRIVED = 1  # the message was sent no later than this
    SENT = 2  # it was sent within 1 s of this


class VerdictRow(Row):
    """Neither a late nor an outvoted verdict replaces its aircraft's standing.

    During an upgrade the last release's gateways read these bytes as their own layout. So no field
    may move, and a new one must fit in what that layout left as padding.
    """

    time: Float64
    lat: Float64  # NaN until it can be decoded
    lon: Float64
    body: UInt64
    callsign: UInt64  # eight characters of six bits, as sent, or 0; the same in every revision
    head: UInt32  # the aircraft is the low 24 bits
    seq: UInt32  # if `late`, that of the last message sent before this one, or UNTOLD
    late_number: UInt32  # counts the aircraft's late verdicts, to give each its own id
    incident: UInt32  # the Unix second in which the open incident began; 0 if none
    resolution_km: Float32  # NaN unless clean
    route_lat: Float32  # the claim, or the best guess at it; the same in every revision
    route_lon: Float32
    route_true_lat: Float32  # where a suspect is heard, else NaN; the same in every revision
    route_true_lon: Float32
    true_lat: Float32  # where the crowd puts a suspect; NaN if unknown
    true_lon: Float32
    true_radius_km: Float32
    used: UInt16  # how many of the outcome's `receptions` are this verdict's
    late: bool  # its place in the order had been passed, so it has no seq of its own
    outvoted: bool  # one or two receivers' word against a track that the crowd hears
    revision: UInt8
    verdict: UInt8
    witnesses: UInt8  # receivers that heard the track in its last few seconds
    unexpected: UInt8  # those of them that are out of reach of the claim
    missing: UInt8  # listening receivers that should have heard the claim, and did not
    confirmed: bool  # its incident is, if it names one
    time_basis: UInt8
    waited_s: UInt8  # from its likeliest sending until `time`, or LONG_WAIT
    vertical_resolution_km: Float32  # NaN, or 0 from engines 1 to 5, if the altitude is unchecked


VERDICT = dtype_of(VerdictRow)

COARSEST_CLEAN_KM: Final = 50.0
"""Evidence that cannot rule out this error gives insufficient coverage."""

LONG_WAIT: Final = 255
"""The `waited_s` of a message that waited at least so long, or that nothing dates."""

UNTOLD: Final = 0xFFFF_FFFF
"""The `seq` of a late verdict whose place in the order cannot be told."""


class Lost(Row):
    """An aircraft unheard for 10 s, routed as its last verdict was."""

    aircraft: UInt32
    route_lat: Float32
    route_lon: Float32
    route_true_lat: Float32
    route_true_lon: Float32
    callsign: UInt64


LOST = dtype_of(Lost)


class NoFix(Row):
    """An airborne aircraft is heard and gives no position, or has just given one again."""

    time: Float64  # when it was last heard
    since: Float64
    fix_time: Float64  # when it was last placed; 0 if never
    callsign: UInt64
    aircraft: UInt32
    altitude_m: Float32  # NaN if it gives none
    route_lat: Float32  # where it was last placed; NaN if never
    route_lon: Float32
    lat_per_s: Float32  # how it was moving then; 0 if unknown
    lon_per_s: Float32
    route_true_lat: Float32  # the middle of its hearers. That may be a home: never publish it.
    route_true_lon: Float32
    witnesses: UInt8  # how many those are, up to eight
    corroborated: bool  # two receivers have heard it at some time
    lost_there: bool  # it was placed just before `since`
    again: bool  # it has lost its fix before, and found it
    regained: bool
    adsb_off: bool  # since its last position it has sent only Mode S replies
    fix_altitude_m: Float32  # at `fix_time`; 0 if unknown


NO_FIX = dtype_of(NoFix)


class Belated(Row):
    """A run of frames with no fix, or a poor one, that came too late to be listed."""

    since: Float64
    until: Float64
    fix_time: Float64  # when it was at `route_lat` and `route_lon`; 0 if it has never been placed
    callsign: UInt64
    aircraft: UInt32
    site: UInt32  # of the one receiver that heard these
    altitude_m: Float32  # NaN if they give none
    route_lat: Float32
    route_lon: Float32
    route_true_lat: Float32  # that site, so never publish it
    route_true_lon: Float32
    connection: UInt16
    weight: UInt8  # as evidence
    degraded: bool
    dated: bool  # else its times are those of its arrival
    seen_to_begin: bool  # that receiver heard it sound just before
    regained: bool  # and just after
    unopposed: bool  # two receivers have heard it, and no prompt one is known to have done then


BELATED = dtype_of(Belated)


class Fixed(Row):
    """An aircraft that has a fix. A few without one mean little until these are counted too."""

    aircraft: UInt32
    lat: Float32
    lon: Float32
    altitude_m: Float32  # 0 if unknown
    heard_lat: Float32  # the site of one of its hearers, so never publish it; 0 if unknown
    heard_lon: Float32
    clean: bool  # its last verdict was
    callsign: UInt64


FIXED = dtype_of(Fixed)


class TrackPoint(Row):
    """Where arrival times put an aircraft that has an incident or no fix."""

    time: Float64
    lat: Float64
    lon: Float64
    callsign: UInt64
    aircraft: UInt32
    incident: UInt32  # as in a verdict
    radius_m: Float32  # 95%
    speed_m_s: Float32  # this and the next two are NaN if unknown
    track_deg: Float32
    altitude_m: Float32  # the pressure altitude that it broadcasts
    no_fix: bool


TRACK_POINT = dtype_of(TrackPoint)


class IncidentChange(msgspec.Struct, frozen=True):
    """An incident opened or closed, or its true position is worth telling again.

    Two states are a second look's, and no alerts. An incident that is `widened` has an `ending` if
    it had closed already. `paused` gives one stretch of a spoof, which was then clean until `time`.
    """

    incident: str
    state: Literal["opened", "updated", "closed", "widened", "paused"]
    aircraft: str
    verdict_id: str
    issued: float
    time: float  # of that verdict's message
    evidence: str  # in words for a controller
    lat: float | None  # claimed
    lon: float | None
    true_lat: float | None
    true_lon: float | None
    true_radius_km: float | None
    heard_lat: float  # always known: the true position, else the middle of those who heard
    heard_lon: float
    callsign: str | None = None
    altitude_ft: int | None = None
    offset_km: float | None = None  # the least error that the evidence shows; None on closing
    largest_offset_km: float | None = None  # of the incident's alerts so far
    spoofed_from: float | None = None  # when the first message known to be false was sent
    spoofed_until: float | None = None  # and the latest suspect one
    ending: Literal["cleared", "unheard"] | None = None  # only on closing
    renewed: float | None = None  # when it was last confirmed, or found to have resumed or tripled
    confidence: Literal["confirmed", "unconfirmed"] = "unconfirmed"  # engines 1 to 3 did not say


class Found(IncidentChange, frozen=True):
    """A second look's last word on a spoof. It has an `ending` if it is known to be over."""

    clean_s: float = 0.0  # if not, the time of clean verdicts that has counted towards that
    reach: float = 0.0  # no clearing parts it from a spoof that had begun by then; 0 in edition 3
    is_cut: bool = False  # it lasted as long as the look, so the next may find more
    stretches: tuple[tuple[float, float, float], ...] = ()  # the three times of each `paused`
    told_as: str | None = None  # the incident under which some of its messages were convicted


class Outcome(msgspec.Struct, frozen=True):
    """Each aircraft's rows are in order. The order between aircraft means nothing."""

    issued: float
    model: str
    verdicts: Array  # VERDICT
    receptions: Array  # int64 ids: the first verdict's, then the second's, and so on
    lost: Array  # LOST
    incidents: list[IncidentChange]
    no_fix: Array = np.zeros(0, NO_FIX)
    fixed: Array = np.zeros(0, FIXED)
    tracks: Array = np.zeros(0, TRACK_POINT)
    degraded: Array = np.zeros(0, NO_FIX)  # aircraft whose own figures say that their fix is poor
    belated: Array = np.zeros(0, BELATED)


def with_verdicts(outcome: Outcome, rows: Array) -> Outcome:
    """The outcome with only these rows of its verdicts, in this order, and their receptions."""
    used = outcome.verdicts["used"].astype(np.int64)
    places = runs((np.cumsum(used) - used)[rows], used[rows])
    verdicts = outcome.verdicts.take(rows)
    return msgspec.structs.replace(
        outcome, verdicts=verdicts, receptions=outcome.receptions[places]
    )


def verdict_id(aircraft: int, seq: int | str, revision: int, issued: float) -> str:
    """The second of issue is part of the id, so that `replay` knows where to look."""
    return f"{aircraft:06x}-{seq}-{revision}-{int(issued)}"


def id_of(verdict: Record, issued: float) -> str:
    """A row's id. A late verdict has `late1`, `late2`, ... in place of a seq."""
    seq = f"late{verdict['late_number']}" if verdict["late"] else int(verdict["seq"])
    return verdict_id(int(verdict["head"]) & 0xFFFFFF, seq, int(verdict["revision"]), issued)


def incident_id(aircraft: int, began: int) -> str:
    return f"{aircraft:06x}-{began}"


def began_of(change: IncidentChange) -> int:
    return int(change.incident.partition("-")[2])
