"""Finds lost and degraded fixes in the copies that come too late to describe the present.

Backlogs come in any order, but each connection's is in order. So this keeps no state: it tells of
each run of such frames on one connection, and the dispatcher joins the runs into spells.
See journal/bugs/jam-in-backlog-unlisted.md.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.geo import to_lat_lon
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.base.rows import Float32, Float64, Int32, Row, Rows, UInt8, UInt16, dtype_of
from skywatch.core.engine.judging.context import Tick
from skywatch.core.engine.outcome import BELATED, Belated
from skywatch.core.engine.sequencing.context import Feed
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.tracking import lateness
from skywatch.core.engine.tracking.gathering import pressure_altitude_m
from skywatch.core.engine.tracking.no_fix import STANDS_S
from skywatch.core.engine.tracking.records import Followed
from skywatch.core.engine.tracking.table import key_of
from skywatch.core.intake.fixes import UNBROKEN_S, UNPLACED_S, says_ground
from skywatch.core.intake.frames import POOR, UNGRADED, grade_of_nacp, grade_of_nic, has_position
from skywatch.core.intake.keyed import find
from skywatch.core.intake.records import (
    AFTER_POSITION,
    BACKLOG,
    CLOCKED,
    EXCESS,
    HEARSAY,
    NO_NACP,
    Batch,
)

ENOUGH: Final = 30
"""The weight of a run that shows a spell: three seconds of frames that say so, or 30 hints."""

_GOOD_NIC, _POOR_NIC, _GOOD_NACP, _POOR_NACP, _HINT, _OUTRIGHT = range(6)
_WEIGHTS = 0, 8, 0, 10, 1, 5
_KEY_BUCKETS = 4096


class _Sign(Row):
    """What one copy says of its aircraft's fix."""

    time: Float64
    key: Int32
    receiver: Int32
    altitude_m: Float32
    connection: UInt16
    kind: UInt8
    dated: bool
    after_position: bool


_SIGN = dtype_of(_Sign)


def runs_in(batch: Batch, tick: Tick, followed: Array) -> Array:
    """Returns an outcome's `belated`. `followed` is the tracker's table."""
    signs, count = np.empty(len(batch.receptions) + len(batch.unplaced), _SIGN), 0
    for copies, are_positions in (batch.receptions, True), (batch.unplaced, False):
        count += _read(copies, are_positions, tick.now, tick.delays, signs[count:])
    signs = signs[: _keep_ailing(signs[:count], np.zeros(_KEY_BUCKETS, bool))]
    if len(signs):
        signs = signs.take(
            np.lexsort([signs[n] for n in ("time", "connection", "receiver", "key")])
        )
    runs = np.zeros(2 * len(signs), BELATED)
    return runs[: _find_runs(signs, tick.feeds, tick.sites, followed, runs)].copy()


@kernel
def _read(copies: Array, are_positions: bool, now: float, delays: Array, signs: Array) -> int:
    """Returns how many of the copies are late, and say something."""
    count = 0
    for copy in copies:
        time = lateness.sent_at(copy, delays)
        is_late = copy.flags & BACKLOG or time < now - STANDS_S
        if not is_late or copy.flags & (HEARSAY | EXCESS) or time == -math.inf:
            continue
        head, body = int(np.int64(copy.head)), int(np.int64(copy.body))
        if not head >> 31 or says_ground(head >> 24):  # an all-call reply shows too little
            continue
        sign: _Sign = signs[count]
        sign.time, sign.key, sign.kind = time, key_of(head), _kind_of(body, are_positions)
        if not are_positions and copy.flags & NO_NACP:
            sign.kind = _HINT
        sign.receiver, sign.connection = copy.receiver, copy.connection
        sign.altitude_m = pressure_altitude_m(head, body)
        sign.dated = copy.flags & (BACKLOG | CLOCKED) != BACKLOG
        sign.after_position = not are_positions and copy.flags & AFTER_POSITION != 0
        count += 1
    return count


@kernel
def _keep_ailing(signs: Rows[_Sign], ailing: Array) -> int:
    """Drop most aircraft that have only good signs, and so no run. Returns the signs left."""
    for sign in signs:
        ailing[sign.key % _KEY_BUCKETS] |= sign.kind != _GOOD_NIC and sign.kind != _GOOD_NACP
    count = 0
    for place, sign in enumerate(signs):
        if ailing[sign.key % _KEY_BUCKETS]:
            signs[count], count = signs[place], count + 1
    return count


@inner
def _kind_of(body: int, is_position: bool) -> int:
    if is_position and has_position(body):
        return _POOR_NIC if grade_of_nic(body) == POOR else _GOOD_NIC
    if is_position or cpr.type_code(body) == 0:
        return _OUTRIGHT
    grade = grade_of_nacp(body)
    if grade == UNGRADED:
        return _HINT
    return _POOR_NACP if grade == POOR else _GOOD_NACP


@kernel
def _find_runs(signs: Array, feeds: Rows[Feed], sites: Array, table: Array, runs: Array) -> int:
    """Returns how many there are. The signs are in order, by aircraft and connection."""
    count = first = 0
    for end in range(1, len(signs) + 1):
        if end < len(signs) and _is_one_line(signs[first], signs[end]):
            continue
        own, before = signs[first:end], count
        aircraft: Followed = table[find(table, own[0].key)]
        count = _add_runs(own, _HINT, _GOOD_NIC, True, runs, count)
        count = _add_runs(own, _POOR_NIC, _GOOD_NIC, aircraft.nic.was_good, runs, count)
        count = _add_runs(own, _POOR_NACP, _GOOD_NACP, aircraft.nacp.was_good, runs, count)
        for run in runs[before:count]:
            run.aircraft, run.connection = own[0].key - 1, own[0].connection
            run.site = feeds[int(own[0].receiver)].first_row
            _describe(aircraft, sites[own[0].receiver], run)
        first = end
    return count


@inner
def _is_one_line(one: _Sign, other: _Sign) -> bool:
    is_same_feed = one.receiver == other.receiver and one.connection == other.connection
    return is_same_feed and one.key == other.key


@inner
def _add_runs(
    signs: Rows[_Sign], bad: int, good: int, was_good: bool, runs: Rows[Belated], count: int
) -> int:
    """Adds the runs of one kind of sign, and returns the new count. A poor figure must have fallen.

    The positions may be in another node's log, so intake marks the first sign that follows one.
    """
    good_at, is_open, is_lost = -math.inf, False, bad == _HINT
    for sign in signs:
        if sign.kind == good or (is_lost and sign.kind == _POOR_NIC):
            if is_open and sign.time < runs[count - 1].until + STANDS_S:
                runs[count - 1].regained = True
            good_at, is_open, was_good = sign.time, False, True
        elif was_good and (sign.kind == bad or (is_lost and sign.kind == _OUTRIGHT)):
            gap_s = UNPLACED_S if sign.kind == _HINT else STANDS_S
            if not is_open or sign.after_position or sign.time > runs[count - 1].until + gap_s:
                run = runs[count]
                run.degraded, run.dated = not is_lost, sign.dated
                follows = sign.dated and sign.time < good_at + UNBROKEN_S
                run.seen_to_begin = follows or sign.after_position
                run.since = good_at if is_lost and follows else sign.time
                run.altitude_m, is_open, count = math.nan, True, count + 1
            run = runs[count - 1]
            run.until, run.weight = sign.time, min(run.weight + _WEIGHTS[sign.kind], ENOUGH)
            run.altitude_m = sign.altitude_m if math.isnan(run.altitude_m) else run.altitude_m
    return count


@inner
def _describe(aircraft: Followed, site: Record, run: Belated) -> None:
    run.route_true_lat, run.route_true_lon = to_lat_lon((site.x, site.y, site.z))
    run.route_lat = run.route_lon = math.nan
    if aircraft.key:
        run.route_lat, run.route_lon, run.fix_time = aircraft.lat, aircraft.lon, aircraft.fix_time
        run.callsign = aircraft.callsign
        unsure_s = 0.0 if run.dated else STANDS_S
        was_heard = (
            aircraft.resumed + unsure_s < run.since and run.until < aircraft.placed + unsure_s
        )
        run.unopposed = aircraft.corroborated and not was_heard
