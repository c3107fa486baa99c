"""One aircraft's turn in a tick: judge what is ready, settle what is complete, notice silence.

A message is looked at twice. It is *judged* as early as its order allows, from its track's
standing, which is sound because a claim that continues a track is as right as that track. It is
*settled* once its late copies are in, and only then adds to the standing. A jump cannot wait for
that, and is tested at once.
"""

import math

from skywatch.base.jit import Array, inner, kernel
from skywatch.base.rows import Rows
from skywatch.core.engine.judging import arrears, aside, silence, standing
from skywatch.core.engine.judging.context import Output, Tick, Work
from skywatch.core.engine.judging.issuing import judge
from skywatch.core.engine.judging.records import Aircraft, Sky
from skywatch.core.engine.judging.settling import settle
from skywatch.core.engine.judging.warming import LEAD, warm_after
from skywatch.core.engine.sequencing import (
    ordering,
    outvoting,
    pools,
    precedence,
    proofs,
    redating,
    triage,
)
from skywatch.core.engine.sequencing.history import chains
from skywatch.core.engine.sequencing.identity import attribution, hearers, paces
from skywatch.core.engine.sequencing.position import tracks as tracking
from skywatch.core.engine.sequencing.records import (
    FEW_OPEN,
    GONE,
    NONE,
    SETTLE_S,
    Message,
    Role,
    bit_of,
)

_LINGER_S = 0.6  # settling may wait this long for the next message's visit, to save one of its own


@kernel
def visit(sky: Sky, slots: Array, tick: Tick, work: Work, out: Output) -> int:
    """Returns how many aircraft have gone."""
    gone = 0
    for place in range(-LEAD, len(slots)):
        warm_after(sky, slots, place, tick, work, out)
        if place >= 0:
            slot = slots[place]
            sky.due[slot] = _visit(sky, slot, tick, work, out)
            gone += sky.due[slot] == GONE
    return gone


@inner
def _visit(sky: Sky, slot: int, tick: Tick, work: Work, out: Output) -> float:
    """Returns when the aircraft is next due."""
    messages, line = sky.messages, work.line[: sky.aircraft[slot].open]
    triage.line_up(sky.aircraft[slot], messages, line, work.open)
    unseen_overdue_at = triage.overdue_beyond_view(messages, line)
    first, count, waiting, overdue_at = triage.sort_out(sky, slot, line, 0, tick, work)
    all_in_line = count == len(line)
    while True:
        # In the order of their deadlines, so that a backlog is treated as live traffic would be.
        open_, view = work.open[:count], line[first : first + triage.SPAN]
        if first + triage.SPAN < len(line):
            overdue_at = min(overdue_at, unseen_overdue_at)
        index = ordering.next_in_order(sky, open_) if waiting else NONE
        place = ordering.next_to_settle(messages, open_)
        settle_at = math.inf if place == NONE else ordering.settles_at(messages[open_[place]])
        judge_at = math.inf
        if index != NONE:
            message = messages[index]
            judge_at = 0.0 if message.placed else ordering.ready_at(sky, slot, message, open_)
            judge_at = min(judge_at, overdue_at)
        crowded = count - waiting > FEW_OPEN  # each step looks at all that are still to settle
        if judge_at <= tick.now and not (crowded or _settles_first(messages, open_, place, index)):
            judge_at = _judge_if_next(sky, slot, view, index, count, tick, work, out)
            if judge_at <= tick.now:
                waiting -= 1
                if count < len(line) or waiting:
                    first, count, waiting, overdue_at = triage.sort_out(
                        sky, slot, line, first, tick, work
                    )
                    all_in_line = False
                continue
        elif judge_at <= tick.now:
            settle_at = tick.now
        if settle_at > tick.now:
            break
        _settle(sky, slot, open_, place, tick, work, out)
        count -= 1
    due = min(judge_at, settle_at + _LINGER_S)
    if not all_in_line:
        due = min(due, aside.answer_overdue(sky, slot, line, tick, work, out))
    _close(sky, sky.aircraft[slot], line)
    if not waiting:
        due = min(due, silence.tell_lost(sky, slot, tick.now, out))
    if count or not sky.aircraft[slot].lost:
        return due
    return min(due, silence.mind(sky, slot, tick.now, work, out))


@inner
def _judge_if_next(
    sky: Sky, slot: int, line: Array, index: int, count: int, tick: Tick, work: Work, out: Output
) -> float:
    """Give the next message its seq and verdict, or return a later time at which to try again."""
    aircraft, tracks, message = sky.aircraft[slot], sky.tracks[slot], sky.messages[index]
    open_ = work.open[:count]
    if not message.placed:
        proofs.take_in_again(message, sky.copies, tick.feeds)
        order = precedence.order_to_last(aircraft, message, sky.copies)
        follows = precedence.follows_last(aircraft, message, order, sky)
        if count < len(line):
            aside.outvote_before(sky, slot, line, message, open_, tick, work, out)
        time = message.claim.time
        ordering.fix_time(sky, aircraft, message, open_)
        redating.note_numbered(aircraft, message)
        precedence.note_numbered(aircraft, message, follows)
        if message.claim.time != time:
            tracking.fit(tracks, message)
        if tracking.place(aircraft, tracks, sky.messages, index, open_, tick, work):
            standing.inherit(tracks[message.track], work.old_track[0])
    attribution.vet(aircraft, message, sky, tick)
    message.seq, row = aircraft.next_seq, out.counts[0].verdicts
    wait_until = judge(sky, slot, index, count, tick, work, out)
    if not message.judged:
        return wait_until
    aircraft.corroborated |= message.corroborated
    verdict, entry = out.verdicts[row], work.entries[0]
    arrears.note_numbered(aircraft, message, tick.now)
    chains.remember(sky, aircraft, chains.NUMBERED, verdict, message.claim.time, tick.now, entry)
    outvoting.note_numbered(aircraft, tracks, message, tick.now)
    ordering.note_numbered(aircraft)
    _note_last(aircraft, message, tick.issued)
    precedence.note_last_copies(aircraft, message, sky.copies)
    return 0.0


@inner
def _note_last(aircraft: Aircraft, message: Message, issued: float) -> None:
    aircraft.last_seq, aircraft.next_seq = message.seq, message.seq + 1
    aircraft.last_time, aircraft.last_spread_s = message.claim.time, message.spread_s
    aircraft.last_issued, aircraft.last_generation = issued, message.generation
    aircraft.last_heard = max(aircraft.last_heard, message.first_seen)
    aircraft.last_since, aircraft.last_timed = message.since, message.timed
    aircraft.last_strong = message.third != NONE
    aircraft.lost = False


@inner
def _settles_first(messages: Rows[Message], open_: Array, place: int, waiting: int) -> bool:
    if place == NONE:
        return False
    return bool(messages[waiting].claim.time - messages[open_[place]].claim.time > SETTLE_S)


@inner
def _settle(
    sky: Sky, slot: int, open_: Array, place: int, tick: Tick, work: Work, out: Output
) -> None:
    message = sky.messages[open_[place]]
    which = tracking.track_of(sky.tracks[slot], message)
    if which != NONE and message.count_judged < min(message.count, outvoting.CROWD):
        outvoting.note_hearers(sky.tracks[slot, which].crowd, message)
    attribution.vet(sky.aircraft[slot], message, sky, tick)
    settle(sky, slot, open_[place], len(open_), tick, work, out)
    if message.seq == sky.aircraft[slot].last_seq:
        precedence.note_last_copies(sky.aircraft[slot], message, sky.copies)
    message.role = Role.CLOSED.value
    for later in range(place + 1, len(open_)):
        open_[later - 1] = open_[later]


@inner
def _close(sky: Sky, aircraft: Aircraft, line: Array) -> None:
    """Free the closed messages, and link the rest in the line's order."""
    newest, count, bits = NONE, 0, 0
    for index in line:
        message = sky.messages[index]
        if message.role == Role.CLOSED.value:
            hearers.remember(aircraft, message, sky.copies)
            paces.remember(aircraft, message, sky.copies)
            pools.give_message(sky, index)
        else:
            if message.older != newest:  # a line that is only read need not be written back
                message.older = newest
            newest = index
            count, bits = count + 1, bits | bit_of(message.body)
    aircraft.newest, aircraft.open, aircraft.open_bits = newest, count, bits
