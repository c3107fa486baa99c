"""Verdicts on the messages that do not stand in line: late ones, and outvoted ones."""

import math

from skywatch.base.jit import Array, inner
from skywatch.core.engine.judging import kinematics, verdicts
from skywatch.core.engine.judging.context import Output, Tick, Work
from skywatch.core.engine.judging.late import issue_late
from skywatch.core.engine.judging.records import Sky
from skywatch.core.engine.outcome import Verdict
from skywatch.core.engine.sequencing import ordering, outvoting, precedence, proofs
from skywatch.core.engine.sequencing.history import chains
from skywatch.core.engine.sequencing.identity import attribution
from skywatch.core.engine.sequencing.position import readings
from skywatch.core.engine.sequencing.records import GATHERING_S, NONE, Message, Role

_NEIGHBOURS = 8  # bounds the cost of a flood
_HELD_S = 2.0


@inner
def outvote_before(
    sky: Sky,
    slot: int,
    line: Array,
    next_: Message,
    open_: Array,
    tick: Tick,
    work: Work,
    out: Output,
) -> None:
    """Number the contested messages that the crowd's next one is about to pass.

    They go out in the same tick as it does, so that they are never the aircraft's last verdict.
    """
    aircraft = sky.aircraft[slot]
    for place, index in enumerate(line):
        message = sky.messages[index]
        if message.role != Role.CONTESTED.value or message.claim.time > next_.claim.time:
            continue
        if message.dissents and message.fit != next_.fit:
            if outvoting.leaves_no_room(aircraft, next_):
                outvoting.doubt(aircraft, message, tick.now)
                kinematics.note_beside(aircraft.sharing, message)
                _report(message, out)
        elif outvoting.collides(message, next_):
            outvoting.doubt(aircraft, message, tick.now)
        # A numbered verdict names the open incident, whose alerts would follow it anywhere.
        late = message.dissents and aircraft.incident.began != 0
        late |= tick.held_from < message.first_seen  # an earlier one may have come unseen
        order = precedence.order_to_last(aircraft, message, sky.copies)
        late = late or precedence.is_overtaken(aircraft, message, order, sky, math.inf)
        late = late or _passes_any(sky, message, open_)
        late = late or _passes_any(sky, message, line[place + 1 : place + _NEIGHBOURS])
        _answer(sky, slot, line, place, late, tick, work, out)


@inner
def answer_overdue(sky: Sky, slot: int, line: Array, tick: Tick, work: Work, out: Output) -> float:
    """Answer and close what has waited long enough. Returns when more will have."""
    aircraft, due = sky.aircraft[slot], math.inf
    for place, index in enumerate(line):
        message = sky.messages[index]
        if message.role <= Role.IN_LINE.value or message.role == Role.CLOSED.value:
            continue
        if _waits_until(message) <= tick.now:
            if message.role == Role.PASSED.value:
                _answer(sky, slot, line, place, True, tick, work, out)
            elif message.role == Role.CONTESTED.value:
                if message.dissents and outvoting.is_doubted(aircraft, message, tick.now):
                    outvoting.doubt(aircraft, message, tick.now)
                _answer(sky, slot, line, place, True, tick, work, out)
        if _waits_until(message) <= tick.now:
            message.role = Role.CLOSED.value
        else:
            due = min(due, _waits_until(message))
        lapses = aircraft.crowd_at + outvoting.SILENT_S
        if message.role == Role.CONTESTED.value and lapses > tick.now:
            due = min(due, lapses)
    return due


@inner
def _waits_until(message: Message) -> float:
    if message.role >= Role.ANSWERED.value:
        return ordering.settles_at(message)  # it may yet lend its witnesses, or pair with another
    if message.role == Role.CONTESTED.value:
        # One with no witness goes with the crowd's next, which is held for the gap that it leaves.
        in_step = message.witness == NONE and not message.dissents
        return max(ordering.overdue_at(message), (message.arrived + _HELD_S) * in_step)
    # Its other copies may date it better, and put it back in line.
    return message.arrived + GATHERING_S


@inner
def _passes_any(sky: Sky, message: Message, others: Array) -> bool:
    """Whether one of these is still to be numbered, and was or may have been sent before it."""
    for index in others:
        other = sky.messages[index]
        waiting = not other.judged and other.role in (Role.IN_LINE.value, Role.CONTESTED.value)
        sooner = other.first_seen + precedence.TOGETHER_S <= message.first_seen
        shown = proofs.until(message) + precedence.AT_ONCE_S < other.earliest
        sooner = sooner and not shown
        if waiting and (sooner or precedence.shown_order(other, message, sky.copies) > 0):
            return True
    return False


@inner
def _answer(
    sky: Sky, slot: int, line: Array, place: int, late: bool, tick: Tick, work: Work, out: Output
) -> None:
    aircraft, message = sky.aircraft[slot], sky.messages[line[place]]
    claim = message.claim
    attribution.vet(aircraft, message, sky, tick)
    lat, lon, known = claim.lat, claim.lon, True
    if message.role == Role.CONTESTED.value and message.fit != NONE:
        outvoting.count_message(sky.tracks[slot, message.fit].crowd, message)
    else:
        lat, lon, known = readings.read(sky.messages, line, place, tick.sites)
    # A guess is not published, but still says best which operator wants the verdict.
    claim.lat, claim.lon = (lat, lon) if known else (math.nan, math.nan)
    message.route.lat, message.route.lon = lat, lon
    if outvoting.may_be_misdated(aircraft, sky.tracks[slot], message, tick.now):
        message.role, late = Role.PASSED.value, True
    if late:
        issue_late(sky, aircraft, message, tick, work, out)
    else:
        kind = Verdict.INSUFFICIENT_COVERAGE.value
        message.timed = proofs.bears_out(message, aircraft.last_time + message.lead_s, False)
        verdict = verdicts.begin(message, sky.copies, kind, math.nan, out)
        verdict.seq, verdict.outvoted = aircraft.next_seq, True
        verdicts.finish_aside(aircraft, message, verdict, sky.copies, tick.sites)
        chains.remember(
            sky, aircraft, chains.DOUBTFUL, verdict, claim.time, tick.now, work.entries[0]
        )
        precedence.note_numbered(aircraft, message, proofs.is_proven(message))
        aircraft.next_seq += 1
    message.role = Role.ANSWERED.value


@inner
def _report(message: Message, out: Output) -> None:
    """Tell learning, which sets aside a receiver that is outvoted about many aircraft."""
    counts = out.counts[0]
    for receiver in (message.witness, message.second):
        if receiver != NONE:
            row = out.outvoted[counts.outvoted]
            row.receiver, row.aircraft = receiver, message.head & 0xFFFFFF
            counts.outvoted += 1
