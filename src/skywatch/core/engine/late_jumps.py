"""A jump that came and went while the aircraft's hearers could not reach the cluster.

The clean messages before and after say where it was meanwhile. Messages that claim somewhere it
could not have gone are tested against that place, as a live jump is against its old track. The
clocks have moved on by then, so the hearers must decide, which takes a long jump. A short one
cannot be told from a misdated backlog. Anyone can make one up, so each message needs three hearers.

Their backlogs may come one after another. So such a message has its verdict, and stays open.
"""

import math
from typing import Final

from skywatch.base.geo import distance_m, to_point
from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.context import Tick, Work
from skywatch.core.engine.fingerprint.jump import compare
from skywatch.core.engine.fingerprint.rivals import LONG_JUMP_KM
from skywatch.core.engine.grouping import gather
from skywatch.core.engine.history import chains, hindsight
from skywatch.core.engine.jumps import CONVINCING, FAVOURED, GLITCH_S, OUTLAST_GLITCH
from skywatch.core.engine.position import cpr
from skywatch.core.engine.state import NONE, SURE_S, Sky

NOT_CONVICTED: Final = (math.nan, math.nan, math.nan, math.nan)

_SHARED_S, _SAME_MOMENT_S = 120.0, 0.25
_MANY = 16  # messages, over which the hearers change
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
    if offset_m < 1e3 * LONG_JUMP_KM:
        return NOT_CONVICTED
    message.wanted, message.kept_until = True, message.arrived + _WANTED_S
    if message.third != NONE and (case.seq == seq or not message.count_weighed):
        if _is_clean_at(entries, claim.time):  # so this is another aircraft
            case.shared_at = claim.time
        if case.seq != seq:
            case.seq, case.since, case.until = seq, claim.time, claim.time
            case.messages, case.total_llr = 0, 0.0
        heard = work.heard[: gather(message, sky.copies, work.heard)]
        llr = compare(heard, here, there, 1e-3 * alt_m, tick.crowd, tick.scratch)
        case.since, case.until = min(case.since, claim.time), max(case.until, claim.time)
        case.messages += not message.count_weighed
        case.total_llr += llr - message.late_llr
        message.count_weighed, message.late_llr = message.count, llr
    if case.seq != seq or not _convicts(case, claim.time, message.third != NONE):
        return NOT_CONVICTED
    return lat, lon, 1e-3 * radius_m, 1e-3 * offset_m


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
