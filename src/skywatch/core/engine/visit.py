"""One aircraft's turn in a tick: judge what is ready, settle what is complete, notice silence.

A message is looked at twice. It is *judged* as early as its order allows, from its track's
standing, which is sound because a claim that continues a track is as right as that track. It is
*settled* once its late copies are in, and only then adds to the standing. A jump cannot wait for
that, and is tested at once.
"""

import math

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine import grouping, incidents, ordering, pools
from skywatch.core.engine.context import BLOCK, Output, Tick, Work
from skywatch.core.engine.judging import judge
from skywatch.core.engine.position import cpr
from skywatch.core.engine.position import tracks as tracking
from skywatch.core.engine.settling import settle
from skywatch.core.engine.state import GONE, NONE, SETTLE_S, Sky, bit_of
from skywatch.core.engine.warming import warm_visits

LOST_S = 10.0

_FORGOTTEN_S = 120.0
_LINGER_S = 0.6  # so that settling shares the next message's visit


@kernel
def visit(sky: Sky, slots: Array, tick: Tick, work: Work, out: Output) -> int:
    """Returns how many aircraft have gone."""
    gone = 0
    for first in range(0, len(slots), BLOCK):
        warm_visits(sky, slots[first : first + BLOCK], work.cursors)
        for slot in slots[first : first + BLOCK]:
            sky.due[slot] = _visit(sky, slot, tick, work, out)
            gone += sky.due[slot] == GONE
    return gone


@inner
def _visit(sky: Sky, slot: int, tick: Tick, work: Work, out: Output) -> float:
    """Returns when the aircraft is next due."""
    aircraft, tracks, messages = sky.aircraft[slot], sky.tracks[slot], sky.messages
    count, index = aircraft.open, aircraft.newest
    for place in range(count - 1, -1, -1):
        work.open[place], index = index, messages[index].older
    while True:
        # In the order of their deadlines, so that a backlog is treated as live traffic would be.
        waiting = ordering.next_in_order(aircraft, tracks, messages, sky.copies, work.open, count)
        place = ordering.next_to_settle(messages, work.open, count)
        judge_at = math.inf
        if waiting != NONE:
            judge_at = ordering.ready_at(aircraft, messages[waiting])
        settle_at = math.inf if place == NONE else ordering.settles_at(messages[work.open[place]])
        if judge_at <= tick.now and not _settles_first(messages, work.open, place, waiting):
            judge_at = _take_turn(sky, slot, waiting, count, tick, work, out)
            if judge_at <= tick.now:
                continue
        elif judge_at <= tick.now:
            settle_at = tick.now
        if settle_at > tick.now:
            break
        if messages[work.open[place]].judged:
            settle(sky, slot, work.open[place], tick, work, out)
        count = _close(sky, aircraft, work.open, count, place)
    settle_at += _LINGER_S
    return min(judge_at, settle_at, _mind_silence(aircraft, sky.addresses[slot], tick.now, out))


@inner
def _take_turn(
    sky: Sky, slot: int, index: int, count: int, tick: Tick, work: Work, out: Output
) -> float:
    """Give the next message its seq and verdict, or return a later time at which to try again."""
    aircraft, tracks, message = sky.aircraft[slot], sky.tracks[slot], sky.messages[index]
    if not message.placed:
        ordering.fix_time(aircraft, tracks, message, sky.messages, work.open, count)
        tracking.place(aircraft, tracks, sky.messages, index, tick, work)
    if not message.corroborated:
        wait_until = ordering.gives_up_at(aircraft, tracks, message)
        if tick.now < wait_until:
            return wait_until
    message.seq = aircraft.next_seq
    wait_until = judge(sky, slot, index, count, tick, work, out)
    if not message.judged:
        return wait_until
    grouping.remember(aircraft, message)
    aircraft.next_seq += 1
    aircraft.last_time, aircraft.last_spread_s = message.claim.time, message.spread_s
    copy = sky.copies[message.copies]
    aircraft.last_issued, aircraft.last_heard = tick.issued, copy.heard + copy.lag_s
    aircraft.last_body[cpr.is_odd(message.body)] = message.body
    aircraft.last_stamp, aircraft.lost = message.stamp, False
    return 0.0


@inner
def _settles_first(messages: Array, open_: Array, place: int, waiting: int) -> bool:
    if place == NONE or not messages[open_[place]].judged:
        return False
    apart_s = messages[waiting].claim.time - messages[open_[place]].claim.time
    return bool(apart_s > SETTLE_S)


@inner
def _close(sky: Sky, aircraft: Record, open_: Array, count: int, place: int) -> int:
    index = open_[place]
    if place + 1 == count:
        aircraft.newest = sky.messages[index].older
    else:
        sky.messages[open_[place + 1]].older = sky.messages[index].older
    for later in range(place + 1, count):
        open_[later - 1] = open_[later]
    pools.give_message(sky, index)
    aircraft.open, aircraft.open_bits = count - 1, 0
    for index in open_[: count - 1]:
        aircraft.open_bits |= bit_of(sky.messages[index].body)
    return count - 1


@inner
def _mind_silence(aircraft: Record, address: int, now: float, out: Output) -> float:
    if aircraft.open:
        return math.inf
    if not aircraft.lost:
        if now < aircraft.last_heard + LOST_S:
            return float(aircraft.last_heard + LOST_S)
        aircraft.lost = True
        lost, route = out.lost[out.counts[0].lost], aircraft.route
        out.counts[0].lost += 1
        lost.aircraft, lost.route_lat, lost.route_lon = address, route.lat, route.lon
        lost.route_true_lat, lost.route_true_lon = route.true_lat, route.true_lon
    until = aircraft.last_heard + (incidents.UNHEARD_S if aircraft.incident.began else _FORGOTTEN_S)
    if now < until:
        return float(until)
    if aircraft.incident.began:
        incidents.abandon(aircraft, address, out)
    return GONE
