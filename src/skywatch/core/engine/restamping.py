"""Mends the times that an ingest node gave while its clock was behind.

A paused virtual machine wakes with its old time. Until it learns better, what it reads seems to
come before it was sent. So the zeros of most receivers in one *sweep*, whose copies share a node
and a stamp, put them later than that node does. The sweep is then dated by those zeros.

Zeros that are late look the same, but put a prompt log's copies in the future. So nothing is moved
past the scorer's own clock, and learning still sees what shows a zero to be late. A young zero
often is, and has no say.
"""

import math

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.base.records import join
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing.context import Feed
from skywatch.core.engine.sequencing.proofs import APART_S
from skywatch.core.intake.clock import clock_seconds, is_time
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, GPS_CLOCK, HEARSAY, Batch
from skywatch.core.intake.repeats import SAME_S

_DECISIVE = 8  # a lead of so many receivers, so that a sweep's vote costs next to nothing


def restamped(batch: Batch, feeds: Array, issued: float) -> Batch:
    def mended(copies: Array) -> Array:
        first, _ = _next_early_sweep(copies, 0, feeds, issued + SAME_S)
        _mend_all(rest := copies[first:].copy(), feeds, issued + SAME_S)
        return join([copies[:first], rest]) if len(rest) else copies

    return batch._replace(receptions=mended(batch.receptions), unplaced=mended(batch.unplaced))


@kernel
def _mend_all(copies: Array, feeds: Rows[Feed], latest: float) -> None:
    first, end = _next_early_sweep(copies, 0, feeds, latest)
    while first < len(copies):
        _mend(copies[first:end], feeds, latest)
        first, end = _next_early_sweep(copies, end, feeds, latest)


@kernel
def _next_early_sweep(
    copies: Array, first: int, feeds: Rows[Feed], latest: float
) -> tuple[int, int]:
    """Its first row, and the one after its last. Each receiver's last copy votes."""
    lead = 0
    for row in range(first, len(copies)):
        copy, after = copies[row], copies[min(row + 1, len(copies) - 1)]
        ends = after.server_time != copy.server_time or row + 1 == len(copies)
        ends |= after.connection >> 8 != copy.connection >> 8
        if abs(lead) < _DECISIVE and (ends or after.receiver != copy.receiver):
            early_s = _early_s(copy, feeds, latest)
            lead += int(early_s > APART_S) - int(early_s <= APART_S)
        if ends and lead > 0:
            return first, row + 1
        if ends:
            first, lead = row + 1, 0
    return len(copies), len(copies)


@inner
def _mend(sweep: Array, feeds: Rows[Feed], latest: float) -> None:
    """A counter with no zero is taken to be as far out as any, since a later time is a safe one."""
    seen, most_s = sweep[0].server_time, 0.0
    for copy in sweep:
        early_s = _early_s(copy, feeds, latest)
        if early_s > APART_S:
            seen = max(seen, copy.server_time - copy.lag_s + early_s)
            most_s = max(most_s, early_s)
    for copy in sweep:
        early_s = _early_s(copy, feeds, latest)
        moved_s = most_s if math.isnan(early_s) else early_s * (early_s > APART_S)
        if copy.flags & CLOCKED:
            copy.lag_s = max(seen - (copy.server_time - copy.lag_s + moved_s), 0.0)
            copy.flags = copy.flags & (0xFF - BACKLOG) | BACKLOG * (copy.lag_s > LIVE_S)
        copy.server_time = seen


@inner
def _early_s(copy: Record, feeds: Rows[Feed], latest: float) -> float:
    """How much later than its node its zero has it, if that can be. NaN if no zero tells.

    Intake takes counters that leap far ahead of its clock for a spool's, and names no format.
    """
    if copy.receiver >= len(feeds) or copy.flags & HEARSAY or not is_time(copy.clock):
        return math.nan
    feed, heard = feeds[copy.receiver], copy.server_time - copy.lag_s
    if feed.set_aside or feed.young or not feed.zero_since <= copy.server_time < feed.zero_ends:
        return math.nan
    for flags in (CLOCKED, CLOCKED | GPS_CLOCK):
        by_zero = feed.zero + clock_seconds(copy.clock, flags) + feed.delay_s
        if heard < by_zero <= latest:
            return float(by_zero - heard)
    return 0.0
