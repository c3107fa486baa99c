"""Bytes that another message had too: one more copy of it, or a new transmission?

A copy's *turn* says how many times its receiver has heard these bytes, so at least as many messages
are owed a verdict. No more are given, since a misdated copy looks just like a repeat. Only where
turns cannot tell does time decide: beyond the last turn, and where it leaves no doubt.
"""

import math

from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.context import Work
from skywatch.core.engine.history import chains, hindsight
from skywatch.core.engine.position import cpr
from skywatch.core.engine.position.tracks import GAP_S
from skywatch.core.engine.state import NONE, SETTLE_S, SURE_S, UNKNOWN_AGE_S, Role, Sky
from skywatch.core.intake.records import MOST_TURNS
from skywatch.core.intake.repeats import SAME_S

_LIVE_S = 2.0
_LONGEST_FIX_S = 1.0
_STRAGGLING = 4  # beside an equal message with this many times its copies, it is their slowest
_UNDISTURBED_S = 30.0
_ROUND_S = 0.75  # to send other bytes, and then these again


@inner
def is_copy(sky: Sky, slot: int, message: Record, line: Array, now: float, work: Work) -> bool:
    """For a message whose `fit` and `lead_s` are set. Once it is found new, it stays so."""
    aircraft, pages = sky.aircraft[slot], sky.pages
    if message.unique or _is_next_step(pages, aircraft, sky.tracks[slot], message, now):
        message.unique = True
        return False
    equal, known, nearest_s, lasted_s = chains.look_up(
        pages, aircraft, message, now, work.cursor, work.opened
    )
    time, owed, open_s = message.claim.time, max(known, message.turn), math.inf
    most, misdated = 0, False
    for index in line[: len(line) * message.has_equal]:
        other = sky.messages[index]
        if other.body == message.body and other.head == message.head:
            owed = max(owed, other.turn)
            if other.unique:
                equal += not other.judged and other.role < Role.ANSWERED.value
                open_s, most = min(open_s, abs(other.claim.time - time)), max(most, other.count)
                misdated |= _may_be_of(message, other) or _may_be_of(other, message)
    nearest_s, same_s = min(nearest_s, open_s), SAME_S + message.spread_s
    if message.clocked and message.spread_s < SURE_S and nearest_s < same_s <= open_s:
        message.unique = message.turn > max(equal, known)  # any other that is owed is still to come
    elif owed > equal:
        message.unique = True
    elif most > _STRAGGLING * message.count:
        message.unique = False
    elif equal >= MOST_TURNS or lasted_s > _LONGEST_FIX_S:
        message.unique = _is_new_by_time(sky, aircraft, message, nearest_s, work)
    elif message.spread_s < UNKNOWN_AGE_S and time > aircraft.last_time and nearest_s > same_s:
        message.unique = not misdated and _has_come_again(aircraft, message, equal, nearest_s)
    if message.unique:
        raise_turn(aircraft, message, equal + 1)
    return not message.unique


@inner
def raise_turn(aircraft: Record, message: Record, turn: int) -> None:
    message.turn = max(message.turn, min(turn, MOST_TURNS))
    if turn >= MOST_TURNS:
        aircraft.repeated[cpr.is_odd(message.body)] = message.body


@inner
def is_standing(aircraft: Record, body: int) -> bool:
    """One fix lasts a second at most, which is three messages."""
    repeated = aircraft.repeated[cpr.is_odd(body)]
    return bool(aircraft.hovering or not cpr.position_bits(repeated ^ body))


@inner
def _may_be_of(lone: Record, later: Record) -> bool:
    """A clock that has just jumped back dates its copy too early."""
    return bool(not lone.corroborated and lone.claim.time < later.claim.time < lone.first_seen)


@inner
def _has_come_again(aircraft: Record, message: Record, equal: int, nearest_s: float) -> bool:
    """Turns miss bytes that return after others, and what no one receiver heard all of."""
    sure, moving = message.spread_s < SURE_S, aircraft.moving
    own, last = message.stamp, aircraft.last_stamp
    in_step = own.receiver == last.receiver and own.connection == last.connection
    if not (message.clocked or message.corroborated or in_step):
        return False  # a queue that has grown slowly does not show
    if sure and message.third != NONE and (nearest_s > GAP_S or (equal > 1 and not moving)):
        return True
    if sure and message.clocked and not moving and nearest_s > GAP_S:
        return True
    if aircraft.hovering:
        return nearest_s > (_ROUND_S if sure and message.clocked else SETTLE_S)
    return bool(nearest_s > GAP_S and message.fit != NONE and not message.lead_s < 0.0)


@inner
def _is_new_by_time(
    sky: Sky, aircraft: Record, message: Record, nearest_s: float, work: Work
) -> bool:
    time, sure = message.claim.time, message.clocked and message.spread_s < SURE_S
    if message.spread_s >= UNKNOWN_AGE_S:
        unheard = time - aircraft.last_dated > _LIVE_S
        return unheard and _follows_own_copy(aircraft, message, sky.copies)
    if sure and nearest_s < SAME_S + message.spread_s:
        return False
    if time < aircraft.last_time - (0.0 if sure else 2.0 * message.spread_s):
        if not sure or message.turn > 1:
            return bool(sure)
        return hindsight.stood_still(hindsight.find_gap(sky.pages, aircraft, message, work))
    if nearest_s > SETTLE_S and not sure:  # it may be a stalled feed's, from before a move
        last = aircraft.last_body[cpr.is_odd(message.body)]
        return bool(aircraft.hovering or not cpr.position_bits(last ^ message.body))
    return bool(nearest_s > SAME_S or (message.turn == MOST_TURNS and not sure))


@inner
def _is_next_step(
    pages: Array, aircraft: Record, tracks: Array, message: Record, now: float
) -> bool:
    """A fresh message just ahead of a live track is new, which spares nearly every search."""
    if message.fit == NONE or not SAME_S < message.lead_s < GAP_S:
        return False
    if message.has_equal or message.body == aircraft.last_body[cpr.is_odd(message.body)]:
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
