"""A jump that came and went while only a failed ingest node was hearing the aircraft.

The numbered messages either side say where it was meanwhile. Late messages that claim somewhere it
could not have gone are tested against that place, as a live jump is against its old track. The
clocks have moved on by then, so the hearers must decide, which takes a long jump. A short one
cannot be told from a misdated backlog. Anyone can make one up, so each message needs three hearers.
"""

import math
from typing import Final

from skywatch.base.geo import distance_m, to_point
from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.context import Tick, Work
from skywatch.core.engine.fingerprint.jump import compare
from skywatch.core.engine.fingerprint.rivals import LONG_JUMP_KM
from skywatch.core.engine.grouping import gather
from skywatch.core.engine.history import hindsight
from skywatch.core.engine.history.hindsight import Gap
from skywatch.core.engine.jumps import CONVINCING, GLITCH_S, OUTLAST_GLITCH
from skywatch.core.engine.position import cpr
from skywatch.core.engine.state import NONE, SURE_S

NOT_CONVICTED: Final = (math.nan, math.nan, math.nan, math.nan)

_SHARED_S = 120.0


@inner
def weigh(
    case: Record, message: Record, gap: Gap, copies: Array, tick: Tick, work: Work
) -> tuple[float, float, float, float]:
    """Add a decoded late message that is off the path to the aircraft's LATE_CASE.

    If that convicts it, returns the true latitude, longitude and radius in km, and the offset.
    """
    claim, alt_m = message.claim, cpr.altitude_m(message.body)
    if message.third == NONE or message.spread_s >= SURE_S or math.isnan(claim.lat + alt_m):
        return NOT_CONVICTED
    if gap.after == NONE:  # the track had a message at that moment, so this is another aircraft
        case.shared_at = claim.time
    lat, lon, radius_m = hindsight.clean_path_at(gap, alt_m)
    if math.isnan(lat) or abs(claim.time - case.shared_at) < _SHARED_S:
        return NOT_CONVICTED
    here, there = to_point(claim.lat, claim.lon, alt_m), to_point(lat, lon, alt_m)
    offset_m = distance_m(here, there) - radius_m
    if offset_m < 1e3 * LONG_JUMP_KM:
        return NOT_CONVICTED
    if case.seq != gap.entries[gap.after].seq:
        case.seq, case.since, case.until = gap.entries[gap.after].seq, claim.time, claim.time
        case.messages, case.total_llr = 0, 0.0
    heard = work.heard[: gather(message, copies, work.heard)]
    case.total_llr += compare(heard, here, there, 1e-3 * alt_m, tick.crowd, tick.scratch)
    case.since, case.until = min(case.since, claim.time), max(case.until, claim.time)
    case.messages += 1
    lasted = case.messages >= OUTLAST_GLITCH and case.until - case.since > GLITCH_S
    if not lasted or case.total_llr <= CONVINCING * case.messages:
        return NOT_CONVICTED
    return lat, lon, 1e-3 * radius_m, 1e-3 * offset_m
