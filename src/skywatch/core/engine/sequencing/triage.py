"""Sorts an aircraft's open messages into those that stand in line for a `seq`, and the rest.

| role | it is | what becomes of it |
| --- | --- | --- |
| IN_LINE | none of the below | judged in order, then settled |
| PASSED | sent before a message that has its `seq` | a late verdict |
| CONTESTED | one or two receivers' word against the crowd | an outvoted verdict |

A role holds only until the verdict, since the next copy may date or bear out a message better.
"""

import math
from typing import Final

from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing import ordering, outvoting, precedence, proofs, redating
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S, Sky, Tick, Work
from skywatch.core.engine.sequencing.history import chains, hindsight
from skywatch.core.engine.sequencing.position import tracks as tracking
from skywatch.core.engine.sequencing.records import (
    NONE,
    SETTLE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Message,
    Role,
    Track,
)
from skywatch.core.intake.repeats import SAME_S

# How many waiting messages are compared at once, which bounds the cost of a flood or a backlog.
_WINDOW, _UNDATED_WINDOW = 16, 64
# Messages sent this long after the first that is waiting are not compared with it. Otherwise each
# new message could go first, and keep the others waiting for ever.
_AHEAD_S = 2.5
SPAN: Final = 256
"""Of a longer line, only so many messages are in view at a time."""
_RUN = 16
_MISDATED_S = 10.0
_SLACK_S, _LEAST_INTERVAL_S = 1.0, 0.4


@inner
def line_up(aircraft: Aircraft, messages: Rows[Message], line: Array, spare: Array) -> None:
    """Put the open messages in `line`, by their times of sending, and then in order of arrival."""
    index = aircraft.newest
    for place in range(aircraft.open - 1, -1, -1):
        line[place], index = index, messages[index].older
    for end in range(1, aircraft.open):
        index, place = line[end], end
        while place % _RUN and messages[line[place - 1]].claim.time > messages[index].claim.time:
            line[place] = line[place - 1]
            place -= 1
        line[place] = index
    run = _RUN
    while run < len(line):
        for start in range(0, len(line) - run, 2 * run):
            _merge(messages, line[start : start + 2 * run], run, spare)
        run *= 2


@inner
def _merge(messages: Rows[Message], line: Array, middle: int, spare: Array) -> None:
    """Two runs that are each in order. Numba's own sorts allocate, which a kernel may not."""
    if messages[line[middle - 1]].claim.time <= messages[line[middle]].claim.time:
        return
    for place in range(middle):
        spare[place] = line[place]
    place, right = 0, middle
    for index in spare[:middle]:
        while right < len(line) and messages[line[right]].claim.time < messages[index].claim.time:
            line[place], place, right = line[right], place + 1, right + 1
        line[place], place = index, place + 1


@inner
def overdue_beyond_view(messages: Rows[Message], line: Array) -> float:
    """When the first of those that wait behind the first `SPAN` will be overdue."""
    overdue_at = math.inf
    for index in line[SPAN:]:
        if messages[index].role <= Role.IN_LINE.value and not messages[index].placed:
            overdue_at = min(overdue_at, ordering.overdue_at(messages[index]))
    return overdue_at


@inner
def sort_out(
    sky: Sky, slot: int, line: Array, first: int, tick: Tick, work: Work
) -> tuple[int, int, int, float]:
    """Put the first messages in line into `work.open`, and move the view on from `first` to them.

    Returns where it now begins, their count, how many of them are waiting, and when the first in
    view will be overdue.
    """
    while True:
        count, waiting, overdue_at = _sort_view(sky, slot, line, first, tick, work)
        left = 0
        if first + SPAN < len(line):
            left = _put_others_first(sky.messages, line[first : first + SPAN])
        first += left
        if left < SPAN // 4:
            return first, count, waiting, overdue_at


@inner
def _put_others_first(messages: Rows[Message], view: Array) -> int:
    """Returns how many are not in line. Those that are, or may be, keep their order."""
    left = len(view)
    for place in range(len(view) - 1, -1, -1):
        if messages[view[place]].role <= Role.IN_LINE.value:
            left -= 1
            view[place], view[left] = view[left], view[place]
    return left


@inner
def _sort_view(
    sky: Sky, slot: int, line: Array, first: int, tick: Tick, work: Work
) -> tuple[int, int, float]:
    count = waiting = 0
    horizon = overdue_at = math.inf
    for place in range(first, min(first + SPAN, len(line))):
        index = line[place]
        message = sky.messages[index]
        if message.role < Role.ANSWERED.value and not message.placed:
            full = waiting >= (_WINDOW if message.spread_s < UNKNOWN_AGE_S else _UNDATED_WINDOW)
            if full or message.claim.time > horizon:
                if message.role <= Role.IN_LINE.value:
                    overdue_at = min(overdue_at, 0.0 if full else ordering.overdue_at(message))
                continue
            if _may_change(sky.aircraft[slot], message, len(line)):
                message.role = _role(sky, slot, line, place, tick, work)
                message.count_sorted = message.count
        if message.role == Role.IN_LINE.value:
            work.open[count] = index
            count += 1
            if not message.judged:
                waiting, horizon = waiting + 1, min(horizon, message.claim.time + _AHEAD_S)
                overdue_at = min(overdue_at, ordering.overdue_at(message))
    return count, waiting, overdue_at


@inner
def _may_change(aircraft: Aircraft, message: Message, open_count: int) -> bool:
    """Backlogs and floods are sorted only once for each copy."""
    if message.role <= Role.IN_LINE.value or message.count != message.count_sorted:
        return True
    return open_count <= _UNDATED_WINDOW and message.claim.time > aircraft.last_time - SETTLE_S


@inner
def _role(sky: Sky, slot: int, line: Array, place: int, tick: Tick, work: Work) -> int:
    aircraft, tracks, message = sky.aircraft[slot], sky.tracks[slot], sky.messages[line[place]]
    if message.fitted != aircraft.last_seq + 1:
        tracking.fit(tracks, message)
        message.fitted = aircraft.last_seq + 1
    if not proofs.is_proven(message) and _has_lost_its_lag(aircraft, message):
        if not message.lead_s > SAME_S:
            return Role.PASSED.value
        message.claim.time, message.clocked = aircraft.last_time + message.lead_s, False
        message.spread_s = max(message.spread_s, UNKNOWN_SPREAD_S)
        message.rank += chains.KEPT_S  # so that any further copy dates it afresh
        tracking.fit(tracks, message)
    # With no feed's delay known, a message from behind is the only sign of a second transmitter.
    unsure = aircraft.late_verdicts and UNKNOWN_SPREAD_S <= message.spread_s < UNKNOWN_AGE_S
    unsure = unsure and aircraft.last_spread_s >= UNKNOWN_SPREAD_S
    if message.repeat or unsure or _is_doubled(tracks, message):  # its place says nothing of when
        message.lead_s, message.steady = math.nan, False
    now = tick.now
    old = _is_forgotten(aircraft, message, now)
    if old or _is_passed(sky, aircraft, tracks, message, tick, work):
        if message.third != NONE and message.fit == NONE and now - message.claim.time < SETTLE_S:
            aircraft.crowd_at, aircraft.main_generation = now, 0  # prompt feeders passed the crowd
        return Role.PASSED.value
    if outvoting.is_contested(aircraft, tracks, sky.messages, line, place, now):
        return Role.CONTESTED.value
    if message.backed:
        aircraft.crowd_at = max(aircraft.crowd_at, message.arrived)
    return Role.IN_LINE.value


@inner
def _has_lost_its_lag(aircraft: Aircraft, message: Message) -> bool:
    """Whether its place puts it seconds before its time, and its zero or a queue agrees."""
    placed = aircraft.last_time + message.lead_s
    zeroed = abs(placed - message.since) < proofs.UNSEEN_STEP_S and message.lead_s > SAME_S
    if zeroed and message.claim.time > placed + SETTLE_S:
        return True
    lone = not message.corroborated and message.spread_s < UNKNOWN_AGE_S
    return lone and redating.jumps_queue(aircraft, message)


@inner
def _is_doubled(tracks: Rows[Track], message: Message) -> bool:
    """Whether its track gets more messages than one transponder sends, as in a formation."""
    if message.fit == NONE:
        return False
    track = tracks[message.fit]
    crammed = track.messages > 2 + (track.motion.time - track.began) / _LEAST_INTERVAL_S
    return crammed or track.crowd.busy_until > message.claim.time - _SLACK_S


@inner
def _is_behind_its_twin(aircraft: Aircraft, tracks: Rows[Track], message: Message) -> bool:
    """Whether only a feed of unknown delay puts it after the last message, which is another
    transmitter's, while its place on its own track puts it before."""
    if message.fit == NONE or not aircraft.last_spread_s < UNKNOWN_SPREAD_S <= message.spread_s:
        return False
    track = tracks[message.fit]
    sooner = tracking.time_by_place(track, message) < aircraft.last_time
    return sooner and track.generation != aircraft.last_generation


@inner
def _is_forgotten(aircraft: Aircraft, message: Message, now: float) -> bool:
    """Whether it may have had its `seq` longer ago than history reaches."""
    if not aircraft.last_time:  # a known address that had lost its slot
        last_time = now - chains.KEPT_S if aircraft.next_seq > 1 else -math.inf
    elif aircraft.last_issued < now - chains.KEPT_S + _MISDATED_S:
        last_time = aircraft.last_time
    else:
        return False
    return message.claim.time < last_time + _MISDATED_S


@inner
def _is_passed(
    sky: Sky, aircraft: Aircraft, tracks: Rows[Track], message: Message, tick: Tick, work: Work
) -> bool:
    """With no counter to date it, a message off the track may be from before a turn or a jump."""
    order = precedence.order_to_last(aircraft, message, sky.copies)
    if message.overtaken or precedence.is_overtaken(aircraft, message, order, sky, tick.held_from):
        return True
    if order > 0:
        return False
    if _is_behind_its_twin(aircraft, tracks, message):
        return True
    if precedence.seems_passed(aircraft, message):
        stepping = precedence.may_step_back(aircraft, message)
        return not stepping or _has_room(sky, aircraft, message, work)
    if message.clocked or message.spread_s >= UNKNOWN_AGE_S or not math.isnan(message.lead_s):
        return False
    heard = message.claim.time - aircraft.last_time < SETTLE_S
    doubtful = heard and message.fit == NONE and not message.corroborated
    return doubtful and _has_room(sky, aircraft, message, work)


@inner
def _has_room(sky: Sky, aircraft: Aircraft, message: Message, work: Work) -> bool:
    """Whether the numbered messages left a gap at its position."""
    return hindsight.find_gap(sky.pages, aircraft, message, work, math.inf).on_path
