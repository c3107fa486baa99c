"""The verdict on a message whose place in the order has been passed.

It weighs no evidence, and so opens no incident. That is for a second look: see `arrears`.
"""

import math

from skywatch.base.jit import inner
from skywatch.core.engine.judging import arrears, verdicts
from skywatch.core.engine.judging.context import Output, Tick, Work
from skywatch.core.engine.judging.records import Aircraft, Sky
from skywatch.core.engine.outcome import UNTOLD, Verdict
from skywatch.core.engine.sequencing import proofs
from skywatch.core.engine.sequencing.history import chains, hindsight
from skywatch.core.engine.sequencing.records import NONE, SETTLE_S, Message, Role, is_among_proven


@inner
def issue_late(
    sky: Sky, aircraft: Aircraft, message: Message, tick: Tick, work: Work, out: Output
) -> None:
    """Judge it by the track as it then stood."""
    claim, outvoted = message.claim, message.role == Role.CONTESTED.value
    within_s = hindsight.leeway_s(message, tick.feeds)
    gap = hindsight.find_gap(sky.pages, aircraft, message, work, within_s)
    ahead = math.isnan(gap.placed) and gap.after in (NONE, len(gap.entries)) and message.lead_s > 0
    placed = aircraft.last_time + message.lead_s if ahead else gap.placed
    sure = gap.on_path and is_among_proven(aircraft, placed, placed + SETTLE_S)
    message.timed = proofs.bears_out(message, placed, sure)
    after_seq = hindsight.after_seq(gap, aircraft, message)
    lat, lon = hindsight.decode(gap, message.body)
    if gap.on_path or math.isnan(claim.lat):
        claim.lat, claim.lon = lat, lon
    kind, resolution_km = Verdict.INSUFFICIENT_COVERAGE.value, math.nan
    chain = chains.DOUBTFUL
    if gap.on_path and not outvoted:
        kind, resolution_km = hindsight.verdict_then(gap, message)
    if (gap.on_path or message.corroborated) and not outvoted:
        chain = chains.LATE
    if after_seq != UNTOLD:
        aircraft.told_at = tick.now
    if gap.on_path and not (outvoted or message.timed):
        claim.time = gap.time
    if gap.beside == NONE:
        arrears.doubt(aircraft.arrears, message, tick.now)

    verdict = verdicts.begin(message, sky.copies, kind, resolution_km, out)
    aircraft.late_verdicts += 1
    if not outvoted:
        aircraft.late_heard = max(aircraft.late_heard, min(claim.time, message.first_seen))
        aircraft.last_heard = max(aircraft.last_heard, aircraft.late_heard)
    verdict.late, verdict.late_number, verdict.outvoted = True, aircraft.late_verdicts, outvoted
    verdict.seq = after_seq
    verdicts.finish_aside(aircraft, message, verdict, sky.copies, tick.sites)
    if gap.on_path and not outvoted and claim.time >= aircraft.incident.spoofed_from:
        verdict.incident = aircraft.incident.began
    chains.remember(sky, aircraft, chain, verdict, claim.time, tick.now, work.entries[0])
