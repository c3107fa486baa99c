"""Where a late message falls among those that were numbered, and how the track stood there."""

import math
from typing import NamedTuple

from skywatch.base.geo import Point, distance_m, dot, minus, moved, to_point
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.outcome import UNTOLD, Verdict
from skywatch.core.engine.sequencing import proofs
from skywatch.core.engine.sequencing.context import Feed, Work
from skywatch.core.engine.sequencing.history import chains
from skywatch.core.engine.sequencing.history.pages import Entry, Page, cpr_steps
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.sequencing.records import (
    NONE,
    SETTLE_S,
    SURE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Message,
    is_among_proven,
)
from skywatch.core.physics import FASTEST_M_S

_LEAST_APART_S = 0.25  # of two messages, with room for the rounding of stored times
_ROOM_S = 0.75  # between two messages, for another
_NEIGHBOURS = 8  # entries either side of the nearest one of the same parity
_WIDTH_M, _SLIP_M, _OVERSHOOT_M = 200.0, 400.0, 15.0
_TURN_M_S2 = 5.0
_STANDING_LASTS_S = 10.0
_REACHABLE_S = 120.0
_CLIMB_M, _CLIMB_M_S = 300.0, 20.0


class Gap(NamedTuple):
    """The place between two numbered messages that a late one belongs in."""

    entries: Rows[Entry]
    after: int  # the first entry sent after it, up to len(entries); NONE if that cannot be told
    time: float  # of the late message
    placed: float  # the time that its position gives, or NaN
    on_path: bool  # its position lies between theirs
    beside: int  # an entry from which the path passes its position, at whatever time; or NONE


@inner
def leeway_s(message: Message, feeds: Rows[Feed]) -> float:
    """How far out a message's time may be, with nothing amiss that is not already known."""
    behind = message.witness != NONE and feeds[message.witness].behind_s > 0.0
    if behind or message.spread_s >= UNKNOWN_AGE_S:
        return math.inf
    return min(_ROOM_S + 3.0 * message.spread_s, SETTLE_S) if message.clocked else SETTLE_S


@inner
def find_gap(
    pages: Rows[Page], aircraft: Aircraft, message: Message, work: Work, within_s: float
) -> Gap:
    """By its time and its position, or by one if the other says nothing.

    Its time is right to `within_s`. If its position needs more than that, then
    either its time is wrong or its claim is, and it has no gap.
    """
    time, by_time = message.claim.time, NONE
    if message.spread_s < UNKNOWN_AGE_S:
        entries = work.entries[chains.read_numbered(pages, aircraft, time, time, work) :]
        by_time = _by_time(entries, time)
        if 0 < by_time < len(entries):
            undecoded = entries[by_time].standing == chains.UNDECODED  # often, after a long gap
            beside = min(by_time + undecoded, len(entries) - 1)
            earlier, later = entries[by_time - 1], entries[beside]
            share, length_m = _along(earlier, later, message.body)
            slip_m = (share - (time - earlier.time) / (later.time - earlier.time)) * length_m
            fits = abs(slip_m) < _SLIP_M + _bend_m(share, later.time - earlier.time)
            if fits and _is_between(share, length_m, message.clocked):
                placed = time + slip_m / length_m * (later.time - earlier.time)
                # It may be at the earlier one's place if that has a proven time, and is earlier.
                sure = is_among_proven(aircraft, earlier.time, time) and share < 0.5
                inside = _is_between(share, length_m, sure and length_m > 2.0 * _OVERSHOOT_M)
                placed = placed if inside else math.nan
                return Gap(entries, by_time, time, placed, True, beside)
            if not math.isnan(share):  # on their line but elsewhere, so one of the times is wrong
                by_time = NONE
    entries = work.entries[chains.read_numbered(pages, aircraft, -math.inf, math.inf, work) :]
    after, share = _by_place(entries, message.body)
    placed = math.nan
    if after != NONE:
        earlier, later = entries[after - 1], entries[after]
        placed = earlier.time + share * (later.time - earlier.time)
        arrived = min(message.first_seen, time + within_s)
        timely = earlier.time < arrived + _LEAST_APART_S and placed > time - within_s
        if timely:
            return Gap(entries, after, min(placed, arrived), placed, True, after)
        by_time = NONE
    return Gap(entries, by_time, time, placed, False, after)


@inner
def after_seq(gap: Gap, aircraft: Aircraft, message: Message) -> int:
    """It takes two signs: its proven time among others that are proven, or its time and its place
    among messages whose order was shown. Outvoted ones may have taken seqs in the gap."""
    time, after = message.claim.time, NONE
    young = message.earliest != message.since and proofs.is_proven(message)
    among_proven = is_among_proven(aircraft, time - _LEAST_APART_S, time + _LEAST_APART_S)
    if message.timed and among_proven and gap.after != NONE and not young:
        after = _by_time(gap.entries, time)
    agreed = abs(gap.placed - time) < _ROOM_S and gap.on_path
    agreed &= gap.beside == gap.after or among_proven  # else the next has no place to compare with
    agreed = agreed and time < gap.entries[gap.after].time
    steady = message.counters or (message.prompt and message.spread_s < SURE_S)
    ordered = aircraft.unordered_at < time or aircraft.clear_from < time < aircraft.clear_until
    if agreed and steady and ordered:
        after = gap.after
    if after == NONE or after == len(gap.entries):
        return UNTOLD
    earlier = gap.entries[after - 1].seq if after else 0
    return int(earlier) if gap.entries[after].seq == earlier + 1 else UNTOLD


@inner
def verdict_then(gap: Gap, message: Message) -> tuple[int, float]:
    """A claim between two others is as right as they were, if both were judged alike.

    But if only its position puts it there, it may have been sent in a later gap, and be out by
    all that was flown meanwhile.
    """
    if gap.on_path and message.corroborated:
        earlier, later = gap.entries[gap.after - 1], gap.entries[gap.after]
        body = chains.body_of(earlier.key)
        climb_m = abs(cpr.altitude_m(body) - cpr.altitude_m(message.body))
        alike = cpr.type_code(body) == cpr.type_code(message.body) and climb_m < _CLIMB_M
        lasting = later.time - earlier.time <= _STANDING_LASTS_S
        if alike and lasting and earlier.decided and later.decided:
            coarsest = max(earlier.standing, later.standing)
            if coarsest == chains.SUSPECT:
                return Verdict.SUSPECT.value, math.nan
            if min(earlier.standing, later.standing) >= chains.CLEAN:
                flown_km = 1e-3 * FASTEST_M_S * _doubt_s(gap, message.claim.time)
                resolution_km = chains.RESOLUTIONS_KM[coarsest - chains.CLEAN] + flown_km
                if resolution_km <= chains.RESOLUTIONS_KM[-1]:
                    return Verdict.CLEAN.value, float(resolution_km)
    return Verdict.INSUFFICIENT_COVERAGE.value, math.nan


@inner
def _doubt_s(gap: Gap, time: float) -> float:
    """How much later than its place says a message may have been sent, if that was by `time`."""
    entries, latest = gap.entries, gap.time
    for place in range(gap.after, len(entries)):
        following = entries[place + 1].time if place + 1 < len(entries) else math.inf
        if (
            entries[place].time < time - _LEAST_APART_S
            and following - entries[place].time > _ROOM_S
        ):
            latest = min(following, time)
    return latest - gap.time


@inner
def decode(gap: Gap, body: int) -> tuple[float, float]:
    """The position, if the aircraft could have flown there from the message before or after."""
    if gap.beside != NONE:
        return cpr.decode_near(body, gap.entries[gap.beside].lat, gap.entries[gap.beside].lon)
    if gap.after != NONE:
        for entry in gap.entries[max(gap.after - 1, 0) : gap.after + 1]:
            apart_s = abs(gap.time - entry.time)
            if entry.standing != chains.UNDECODED and apart_s < _REACHABLE_S:
                away_m = distance_m(_point(entry, entry.key), _point(entry, body))
                if away_m < 2.0 * _SLIP_M + FASTEST_M_S * apart_s:
                    return cpr.decode_near(body, entry.lat, entry.lon)
    return math.nan, math.nan


@inner
def _by_time(entries: Rows[Entry], time: float) -> int:
    """The first entry after this time. NONE if one is too near to tell."""
    after = len(entries)
    while after and entries[after - 1].time > time - _LEAST_APART_S:
        after -= 1
    return NONE if after < len(entries) and entries[after].time < time + _LEAST_APART_S else after


@inner
def _by_place(entries: Rows[Entry], body: int) -> tuple[int, float]:
    """The gap that the position lies in where the path comes nearest, and how far along it."""
    nearest, least = 0, 1 << 17
    for index in range(len(entries)):
        key = entries[index].key
        if cpr.is_odd(key) == cpr.is_odd(body) and cpr_steps(key, body) < least:
            nearest, least = index, cpr_steps(key, body)
    found, found_share = NONE, 0.0
    for after in range(max(nearest - _NEIGHBOURS, 1), min(nearest + _NEIGHBOURS, len(entries))):
        earlier, later = entries[after - 1], entries[after]
        if later.time - earlier.time > 2.5 * _LEAST_APART_S:
            share, length_m = _along(earlier, later, body)
            if _is_between(share, length_m, False):
                if found != NONE:
                    return NONE, 0.0
                found, found_share = after, share
    return found, found_share


@inner
def _is_between(share: float, length_m: float, or_at: bool) -> bool:
    """A position can be sent twice, so one at either end of a gap may as well lie outside it."""
    margin_m = -_OVERSHOOT_M if or_at else _OVERSHOOT_M
    return margin_m < share * length_m < length_m - margin_m


@inner
def _along(earlier: Entry, later: Entry, body: int) -> tuple[float, float]:
    """A position's share of the way between two others, or NaN if it is off it; and the length."""
    start, apart_s = _point(earlier, earlier.key), later.time - earlier.time
    way, step = minus(_point(later, later.key), start), minus(_point(earlier, body), start)
    length_m = math.sqrt(dot(way, way)) + 1e-3
    share = dot(step, way) / (length_m * length_m)
    aside = moved(step, way, -share)
    width_m = _WIDTH_M + _bend_m(share, apart_s)
    decoded = min(earlier.standing, later.standing) != chains.UNDECODED
    flown = decoded and length_m < _SLIP_M + FASTEST_M_S * apart_s
    return (share if flown and dot(aside, aside) < width_m * width_m else math.nan), length_m


@inner
def _bend_m(share: float, apart_s: float) -> float:
    """How far a turn could take an aircraft from the line between two of its positions."""
    return 0.5 * _TURN_M_S2 * max(share * (1.0 - share), 0.0) * apart_s * apart_s


@inner
def _point(entry: Entry, body: int) -> Point:
    lat, lon = cpr.decode_near(body, entry.lat, entry.lon)
    return (math.nan, math.nan, math.nan) if math.isnan(lat) else to_point(lat, lon, 0.0)
