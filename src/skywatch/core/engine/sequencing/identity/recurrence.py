"""The latest span of time in which an aircraft is known to have sent its bytes again and again.

It hovered, was frozen, or flew a loop. Bytes from that span are likelier to be sent once more than
to come in a slow copy, so in doubt they get a verdict: a spare one is better than silence. Bytes
from outside it were almost surely sent once, and in doubt get none.
"""

from typing import Final

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.context import Feed, Sky
from skywatch.core.engine.sequencing.records import SETTLE_S, Aircraft
from skywatch.core.engine.sequencing.redating import lag_by_zero
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import BACKLOG, CLOCKED, GPS_CLOCK, HEARSAY

_NEWEST: Final = 8


@inner
def extend(aircraft: Aircraft, since: float, until: float) -> None:
    joins = since <= aircraft.recurred_until + SETTLE_S
    aircraft.recurred_since = min(aircraft.recurred_since, since) if joins else since
    aircraft.recurred_until = max(aircraft.recurred_until, until)


@inner
def covers(aircraft: Aircraft, time: float) -> bool:
    """Of bytes that were last known at this time. The span's end lags by the open messages."""
    return aircraft.recurred_since <= time <= aircraft.recurred_until + SETTLE_S


@inner
def date_backlog(aircraft: Aircraft, sky: Sky, reception: Record, feed: Feed) -> None:
    """Date an undated copy by one of its receiver's or by its zero, if that puts it in the span.

    The counter may have restarted in between, but would hardly then give such a time.
    """
    if reception.flags & (BACKLOG | CLOCKED | HEARSAY) == BACKLOG and aircraft.recurred_until:
        _count_from(aircraft.last_copies[: aircraft.last_count], aircraft, reception)
        index = aircraft.newest
        for _ in range(min(aircraft.open, _NEWEST)):
            message = sky.messages[index]
            index, first = message.older, message.copies
            _count_from(sky.copies[first : first + message.count], aircraft, reception)
        lag_s, flags = lag_by_zero(reception, feed)
        heard = min(reception.server_time - lag_s, aircraft.last_time)
        if not reception.flags & CLOCKED and lag_s > 0.0 and covers(aircraft, heard):
            reception.lag_s, reception.flags = lag_s, flags


@inner
def _count_from(copies: Rows[Copy], aircraft: Aircraft, reception: Record) -> None:
    for copy in copies:
        if copy.receiver == reception.receiver and not reception.flags & CLOCKED:
            heard = copy.heard + clock_seconds(reception.clock, copy.flags) - copy.reading_s
            if heard < reception.server_time and covers(aircraft, min(heard, aircraft.last_time)):
                reception.lag_s = reception.server_time - heard
                reception.flags |= copy.flags & (CLOCKED | GPS_CLOCK)
