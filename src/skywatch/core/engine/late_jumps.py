"""A jump that came and went while the aircraft's hearers could not reach the cluster.

The clean messages before and after say where it was meanwhile. Messages that claim somewhere it
could not have gone are tested against that place, as a live jump is against its old track. The
clocks have moved on by then, so the hearers must decide, which takes a long jump. Of a short
one it is enough that they are not against it, if it is further aside than any turn could go. Along
the path it cannot be told from a misdated backlog. Anyone can make a jump up, so each message needs
three hearers.

Their backlogs may come one after another. So such a message has its verdict, and stays open.
"""

import math
from typing import Final

from skywatch.base.geo import Point, distance_m, dot, minus, to_point
from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine import kinematics
from skywatch.core.engine.context import Tick, Work
from skywatch.core.engine.dating import copy_sent_at
from skywatch.core.engine.fingerprint.jump import compare
from skywatch.core.engine.fingerprint.rivals import LONG_JUMP_KM
from skywatch.core.engine.grouping import gather
from skywatch.core.engine.history import chains, hindsight
from skywatch.core.engine.jumps import CONVINCING, FAVOURED, GLITCH_S, NOT_AGAINST, OUTLAST_GLITCH
from skywatch.core.engine.position import cpr
from skywatch.core.engine.state import NONE, SETTLE_S, SURE_S, Sky
from skywatch.core.engine.timing import honest
from skywatch.core.intake.records import CLOCKED, HEARSAY

NOT_CONVICTED: Final = (math.nan, math.nan, math.nan, math.nan)

_SHARED_S, _SAME_MOMENT_S = 120.0, 0.25
_MANY = 16  # messages, over which the hearers change
_RADII = 3.0  # the path's radius allows for a turn of half a g
_WANTED_S = 18.0  # gateways expect a revision within 20 s


@inner
def weigh(
    sky: Sky, aircraft: Record, message: Record, tick: Tick, work: Work
) -> tuple[float, float, float, float]:
    """Add a message to the aircraft's LATE_CASE if it is far off the path, and mark it `wanted`.

    If the case convicts it, returns the true latitude, longitude and radius in km, and the offset.
    """
    case, claim, alt_m = aircraft.late_case, message.claim, cpr.altitude_m(message.body)
    message.wanted = False
    if message.spread_s >= SURE_S or math.isnan(claim.lat + alt_m):
        return NOT_CONVICTED
    first = chains.read_numbered(
        sky.pages, aircraft, claim.time - _SHARED_S, work.cursor, work.entries
    )
    entries = work.entries[first:]
    seq, lat, lon, radius_m = hindsight.clean_path_at(entries, claim.time, alt_m)
    if math.isnan(lat):
        return NOT_CONVICTED
    here, there = to_point(claim.lat, claim.lon, alt_m), to_point(lat, lon, alt_m)
    offset_m = distance_m(here, there) - radius_m
    short = offset_m < 1e3 * LONG_JUMP_KM
    if short and not _is_aside(aircraft, message, entries, here, there, radius_m):
        return NOT_CONVICTED
    message.wanted, message.kept_until = True, message.arrived + _WANTED_S
    well_heard = message.third != NONE and (not short or _is_well_dated(message, sky, tick))
    if well_heard and (case.seq == seq or not message.count_weighed):
        if _is_clean_at(entries, claim.time):  # so this is another aircraft
            case.shared_at = claim.time
        if case.seq != seq:
            case.seq, case.since, case.until = seq, claim.time, claim.time
            case.messages, case.total_llr = 0, 0.0
        heard = work.heard[: gather(message, sky.copies, work.heard)]
        llr = compare(heard, here, there, 1e-3 * alt_m, tick.crowd, tick.scratch)
        llr += short * (CONVINCING - NOT_AGAINST)
        case.since, case.until = min(case.since, claim.time), max(case.until, claim.time)
        case.messages += not message.count_weighed
        case.total_llr += llr - message.late_llr
        message.count_weighed, message.late_llr = message.count, llr
    if case.seq != seq or not _convicts(case, claim.time, well_heard):
        return NOT_CONVICTED
    return lat, lon, 1e-3 * radius_m, 1e-3 * offset_m


@inner
def _is_aside(
    aircraft: Record, message: Record, entries: Array, here: Point, there: Point, radius_m: float
) -> bool:
    """Whether a backlog's message is far to one side of the path between two clean messages."""
    time = message.claim.time
    if message.judged or message.arrived < time + SETTLE_S or kinematics.is_shared(aircraft, time):
        return False
    alt_m = cpr.altitude_m(message.body)
    _, lat, lon, _ = hindsight.clean_path_at(entries, time - _SAME_MOMENT_S, alt_m)
    if math.isnan(lat):
        return False
    way, step = minus(there, to_point(lat, lon, alt_m)), minus(here, there)
    aside_m2 = dot(step, step) - dot(step, way) ** 2 / dot(way, way)  # NaN if it has no direction
    least_m = _RADII * radius_m + honest.least_error_m(cpr.declared_error_m(message.body))
    return bool(aside_m2 > least_m * least_m)


@inner
def _is_well_dated(message: Record, sky: Sky, tick: Tick) -> bool:
    """Whether two counters agree on its time."""
    agreeing = 0
    for copy in sky.copies[message.copies : message.copies + message.count]:
        if copy.flags & (CLOCKED | HEARSAY) == CLOCKED and not tick.feeds[copy.receiver].behind_s:
            agreeing += abs(copy_sent_at(copy, tick.feeds)[0] - message.claim.time) < SURE_S
    return agreeing > 1


@inner
def _is_clean_at(entries: Array, time: float) -> bool:
    clean = False
    for entry in entries:
        near = abs(entry.time - time) < _SAME_MOMENT_S
        clean |= near and entry.decided and entry.standing >= chains.CLEAN
    return clean


@inner
def _convicts(case: Record, time: float, well_heard: bool) -> bool:
    """A message with few hearers shares the finding of those that were sent around it."""
    lasted = case.messages >= OUTLAST_GLITCH and case.until - case.since > GLITCH_S
    least = CONVINCING if case.messages < _MANY else FAVOURED
    covered = well_heard or case.since < time < case.until
    alone = abs(time - case.shared_at) >= _SHARED_S
    return bool(lasted and covered and alone and case.total_llr > least * case.messages)
