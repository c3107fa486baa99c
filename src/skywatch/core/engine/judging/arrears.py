"""Notes the spans of an aircraft's flight for which it is owed a second look.

| a span | when |
| --- | --- |
| gathers | copies of it come too late to be evidence, from two or more hearers |
| is owed | they have stopped coming, and the aircraft had neither fine verdicts nor a crowd |
| is done with | looks have covered it, or it was sent two days ago, and is then *missed* |

A *doubt* is a claim that does not follow on from the others. With none, only a smooth drag can hide
between two checked messages, and that takes some time to go anywhere.

A copy from a time for which its receiver's copies had all been delivered is a second one, and no
news. One stalled feed is no worse than one missing receiver, so it costs no look. Nor do many,
while a *crowd* of others was prompt: if those gave no fine verdict, more copies would give none.
Unless they have clocks that the crowd lacks. So a crowd that is short of usable clocks stands in
for only one late hearer that has one, and for none once the aircraft has had a crowd with clocks.
"""

import math
from typing import Final

from skywatch.base.jit import Array, inner, kernel
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.judging.context import Tick, Work
from skywatch.core.engine.judging.jumps import GLITCH_S
from skywatch.core.engine.judging.listening import Span
from skywatch.core.engine.judging.records import Aircraft, Arrears, Sky
from skywatch.core.engine.sequencing.history import chains
from skywatch.core.engine.sequencing.history.pages import Entry
from skywatch.core.engine.sequencing.records import NONE, UNKNOWN_AGE_S, Message
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, EXCESS, HEARSAY
from skywatch.core.physics import FASTEST_M_S

OLDEST_S: Final = 2 * 86_400.0
"""No look is owed for what was sent longer ago, and no finding is taken."""

NEAR_KM: Final = 100.0

_MISSED_AT_ONCE_S: Final = 3600.0
_QUIET_S: Final = 4.0  # after the last late copy; by then its neighbours have their verdicts
_GATHERS_S: Final = 30.0  # at most, since a choked feed never stops being late
_AWAITS_OTHERS_S: Final = 10.0  # at most, so that one look serves all the aircraft of a stall
_UNDATED_AGE_S: Final = 120.0  # as far back as a copy that nothing dates is looked for
_LEAP: Final = GLITCH_S, 2.0  # the seconds and kilometres that are worth a look after a doubt
_DRAG: Final = 10.0, 4.0  # and with none
_ADJOINING_S: Final = 4.0  # at either end of a convicted spoof
_CROWD: Final = 12  # prompt witnesses with counters


@kernel
def note(
    fleet: Rows[Aircraft], receptions: Array, slots: Array, delivered: Rows[Span], tick: Tick
) -> bool:
    """Take in a tick's copies, given the spans from before it. Returns whether any have grown."""
    grown, now = False, tick.now
    for row, copy in enumerate(receptions):
        # An ingest node that was cut off from storage hands over copies that came promptly.
        late = copy.flags & BACKLOG or now - copy.server_time > LIVE_S
        if not late or copy.flags & (HEARSAY | EXCESS):
            continue
        arrears, until = fleet[slots[row]].arrears, copy.server_time - copy.lag_s
        since = until - _UNDATED_AGE_S * (copy.flags & (BACKLOG | CLOCKED) == BACKLOG)
        is_dated = since == until
        if copy.receiver < len(delivered):
            span = delivered[copy.receiver]
            if span.since < since + _DRAG[0] * (not is_dated):  # its age is only a guess
                if until < span.through:
                    continue
                since = max(since, span.through)
        if is_dated and arrears.doubted:  # it may be of a message that was judged with no date
            arrears.earliest = min(arrears.earliest, since)
        # Undated ones count only if they come together, as they do after a common fault.
        left, returned = _note_ends(arrears, copy.receiver, since, until)
        if left - GLITCH_S < until < returned + GLITCH_S:
            since = max(since, left)
            if not arrears.began:
                arrears.began, arrears.since, arrears.until = now, since, until
            arrears.since, arrears.until = min(arrears.since, since), max(arrears.until, until)
            arrears.grew, grown = now, True
        if not arrears.had_timed_crowd and tick.clocks[copy.receiver].island:
            if arrears.late_clock and arrears.late_clock != copy.receiver + 1:
                arrears.crowded_since = max(arrears.crowded_since, until)
            else:
                arrears.late_clock = copy.receiver + 1
    return grown


@inner
def _note_ends(arrears: Arrears, receiver: int, since: float, until: float) -> tuple[float, float]:
    """Returns the ends of the other receivers' late copies, outside which this one is alone.

    So one whose counter steps back by hours, and dates its copies that early, is owed no look.
    """
    left, returned = arrears.next_left, arrears.next_returned
    if receiver != arrears.receiver:
        returned = arrears.returned
        arrears.next_returned = max(arrears.next_returned, min(returned, until))
    if receiver != arrears.left_by and arrears.left:
        left = arrears.left
        arrears.next_left = min(arrears.next_left or math.inf, max(left, since))
    if until > arrears.returned:
        arrears.returned, arrears.receiver = until, receiver
    if since < (arrears.left or math.inf):
        arrears.left, arrears.left_by = since, receiver
    return left, returned


@inner
def note_numbered(aircraft: Aircraft, message: Message, now: float) -> None:
    """Before it is remembered."""
    if not aircraft.last_judged:
        aircraft.arrears.earliest = message.claim.time
    if 0 < aircraft.last_generation != message.generation or message.spread_s >= UNKNOWN_AGE_S:
        doubt(aircraft.arrears, message, now)


@inner
def doubt(arrears: Arrears, message: Message, now: float) -> None:
    arrears.doubted, arrears.earliest = now, min(arrears.earliest, message.claim.time)


@inner
def note_crowd(arrears: Arrears, message: Message, copies: Rows[Copy], clocks: Array) -> None:
    """Take in a message as it settles."""
    time, prompt, timed = message.claim.time, 0, 0
    if message.count < _CROWD or message.arrived > time + LIVE_S:
        return
    for copy in copies[message.copies : message.copies + message.count]:
        if copy.flags & (CLOCKED | BACKLOG | HEARSAY) == CLOCKED:
            prompt, timed = prompt + 1, timed + (clocks[copy.receiver].island != 0)
        if timed == _CROWD:
            arrears.had_timed_crowd = True
            break
    if (timed if arrears.had_timed_crowd else prompt) >= _CROWD:
        if time > arrears.crowded_until + GLITCH_S:
            arrears.crowded_since = max(arrears.crowded_since, time)
        arrears.crowded_until = max(arrears.crowded_until, time)


@kernel
def advance(sky: Sky, now: float, work: Work, missed: Array) -> tuple[float, float]:
    """Move every span on. Returns when to do so next, and from when a look is worth taking.

    It widens the two ends of `missed` to what it gives up.
    """
    due = owed_at = math.inf
    gathering = False
    for slot, aircraft in enumerate(sky.aircraft):
        arrears = aircraft.arrears
        if sky.addresses[slot] == NONE:
            continue
        if arrears.owed_since >= arrears.owed_until:
            arrears.owed_at = 0.0
        if arrears.began and not arrears.owed_at:
            ends = min(arrears.grew + _QUIET_S, arrears.began + _GATHERS_S)
            if ends <= now:
                _owe_unchecked(sky, aircraft, now, work)
            else:
                due, gathering = min(due, ends), True
        if arrears.owed_at and arrears.owed_since + OLDEST_S <= now:
            until = min(arrears.owed_until, now - OLDEST_S + _MISSED_AT_ONCE_S)
            missed[0], missed[1] = min(missed[0], arrears.owed_since), max(missed[1], until)
            arrears.owed_since, due = until, now
            arrears.owed_at *= until < arrears.owed_until
        if arrears.owed_at:
            due, owed_at = min(due, arrears.owed_since + OLDEST_S), min(owed_at, arrears.owed_at)
    return due, owed_at + _AWAITS_OTHERS_S * gathering


@inner
def _owe_unchecked(sky: Sky, aircraft: Aircraft, now: float, work: Work) -> None:
    """Of the gathered span, from the first gap between checked messages that could hide a spoof."""
    arrears, until = aircraft.arrears, aircraft.arrears.until
    entries = work.entries[chains.read_numbered(sky.pages, aircraft, arrears.since, until, work) :]
    # Whatever its date, a copy is of a judged message. And a look can use only dated messages.
    since = max(arrears.since, min(arrears.earliest, entries[0].time if len(entries) else 0.0))
    least_s, fine_km = _LEAP if arrears.doubted > since - _DRAG[0] else _DRAG
    was_suspect = False
    for entry in entries:
        crowded = arrears.crowded_since <= entry.time <= arrears.crowded_until
        if since < entry.time < until and (crowded or _is_fine(entry, fine_km)):
            # A few seconds at either end of a convicted spoof would change only its times.
            is_suspect = entry.decided and entry.standing == chains.SUSPECT
            longest_s = max(least_s, _ADJOINING_S * (is_suspect or was_suspect))
            _owe(aircraft, since, entry.time, longest_s, now)
            since, was_suspect = entry.time, is_suspect
    _owe(aircraft, since, until, least_s, now)
    arrears.began = 0.0


@inner
def _owe(aircraft: Aircraft, since: float, until: float, least_s: float, now: float) -> None:
    arrears, clean_at = aircraft.arrears, aircraft.incident.honest_until
    if until - since > least_s:
        arrears.owed_since = arrears.owed_since if arrears.owed_at else since
        arrears.owed_until, arrears.owed_at = until, now
        flown_s = max(aircraft.last_time, until) - min(clean_at, arrears.owed_since)
        is_near = flown_s * FASTEST_M_S < 1e3 * NEAR_KM and not aircraft.incident.began
        arrears.lat, arrears.lon = aircraft.route.lat, aircraft.route.lon
        if not is_near or arrears.doubted > min(clean_at, arrears.owed_since):
            arrears.lat = math.nan


@inner
def _is_fine(entry: Entry, fine_km: float) -> bool:
    if entry.decided and entry.standing >= chains.CLEAN:
        return bool(chains.RESOLUTIONS_KM[entry.standing - chains.CLEAN] <= fine_km)
    return entry.decided
