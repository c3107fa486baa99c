"""Bytes that were judged before: one more copy of that message, or a new transmission?

They are a copy unless something shows otherwise. A frozen or hovering aircraft does send the same
bytes again, and then a receiver's counter or a repeat on one connection shows it.
"""

from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.context import Work
from skywatch.core.engine.history import chains, hindsight
from skywatch.core.engine.position import cpr
from skywatch.core.engine.position.tracks import GAP_S
from skywatch.core.engine.state import NONE, SAME_S, SETTLE_S, SURE_S, UNKNOWN_AGE_S, Repeat, Sky

_LIVE_S = 2.0
_UNDISTURBED_S = 30.0


@inner
def is_copy(sky: Sky, slot: int, message: Record, now: float, work: Work) -> bool:
    """For a message whose `fit` and `lead_s` are set."""
    aircraft, tracks, pages = sky.aircraft[slot], sky.tracks[slot], sky.pages
    if message.unique or _is_next_step(pages, aircraft, tracks, message, now):
        message.unique = True
        return False
    equal, nearest_s = chains.look_up(pages, aircraft, message, now, work.cursor, work.opened)
    again = _follows_own_copy(aircraft, message, sky.copies)
    shown = again or message.repeat == Repeat.SHOWN.value
    message.unique = not equal or (equal == 1 and shown)
    if message.unique:
        return False
    time, sure = message.claim.time, message.clocked and message.spread_s < SURE_S
    if sure and nearest_s < SAME_S + message.spread_s:
        return True
    if message.spread_s >= UNKNOWN_AGE_S:
        unheard = time - aircraft.last_dated > _LIVE_S
        draining = message.repeat and aircraft.last_spread_s >= UNKNOWN_AGE_S
        return not (unheard and (again or draining))
    if time < aircraft.last_time - (0.0 if sure else 2.0 * message.spread_s):
        if not (sure and equal > 1):
            return True
        return not hindsight.stood_still(hindsight.find_gap(pages, aircraft, message, work))
    if (message.repeat and nearest_s < SETTLE_S) or (sure and message.third != NONE):
        return False
    stayed = sure and was_repeated(aircraft, message.body)  # though its address went elsewhere
    if not (stayed or aircraft.hovering or is_last_place(aircraft, message.body)):
        return True
    if message.repeat or again:
        note_repeat(aircraft, message.body)
    repeating = is_repeating(aircraft, message.body) and nearest_s > SAME_S
    return not (repeating or (sure and message.corroborated))


@inner
def is_repeating(aircraft: Record, body: int) -> bool:
    return bool(
        aircraft.hovering or not cpr.position_bits(aircraft.repeated[cpr.is_odd(body)] ^ body)
    )


@inner
def was_repeated(aircraft: Record, body: int) -> bool:
    return bool(aircraft.repeated[cpr.is_odd(body)] == body)


@inner
def note_repeat(aircraft: Record, body: int) -> None:
    aircraft.repeated[cpr.is_odd(body)] = body


@inner
def is_last_place(aircraft: Record, body: int) -> bool:
    return not cpr.position_bits(aircraft.last_body[cpr.is_odd(body)] ^ body)


@inner
def _is_next_step(
    pages: Array, aircraft: Record, tracks: Array, message: Record, now: float
) -> bool:
    """A fresh message just ahead of a live track is new, which spares nearly every search."""
    if message.fit == NONE or not SAME_S < message.lead_s < GAP_S:
        return False
    doubtful = aircraft.pages[chains.DOUBTFUL]
    if doubtful != NONE and now - pages[doubtful].written < _UNDISTURBED_S:
        return False
    time = message.claim.time
    by_place = tracks[message.fit].motion.time + message.lead_s
    fresh = time > aircraft.last_time and abs(time - by_place) < _LIVE_S
    return bool(fresh and message.spread_s < UNKNOWN_AGE_S)


@inner
def _follows_own_copy(aircraft: Record, message: Record, copies: Array) -> bool:
    """Whether the connection that first brought these bytes has brought them again."""
    odd, again = cpr.is_odd(message.body), False
    earlier = aircraft.last_stamps[odd]
    for copy in copies[message.copies : message.copies + message.count]:
        if copy.receiver == earlier.receiver and copy.connection == earlier.connection:
            again = copy.counter != earlier.clock & 0xFFFF_FFFF or not earlier.clock
    return bool(again and aircraft.last_body[odd] == message.body)
