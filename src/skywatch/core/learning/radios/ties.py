"""Which counters are tied, by the messages that they share, however late each copy comes.

Two receivers hear one sending within 2 ms, so its copies show how their counters differ. No date
that the engine gave enters here, so a wrong one cannot vouch for itself.

- A pair is *tied* by three messages in a row that agree, of two aircraft.
- An aircraft that repeats its bytes makes and breaks no tie: two receivers may hear different laps.
- A counter is *upset* when two aircraft in a row break its ties by one amount, or when its own
  stream shows that it went back. That voids all that it said before.
- Counters that step alike keep their ties to each other. So a counter is also upset when it breaks
  one tie, if it has moved against its own arrivals and the other has not. A queue moves arrivals
  too, so this is not asked of feeds that have one. And it is upset if it has moved as far as one
  that was seen to step back, and still agrees with it.
- The first of two tied copies to arrive bounds both zeros. Any other may be of an earlier lap.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.sequencing.records import bit_of
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.frames import hash_of
from skywatch.core.intake.lag import LIVE_S, LONGEST_STEP_S, PAUSE_SHOWN_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, TURN
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.learning.radios import behind
from skywatch.core.model.radios import is_set_aside

ENOUGH: Final = 3
"""Messages that tie a pair."""
FRESH_RISE: Final = 0.02
"""Each second, by which a bound from recent arrivals forgets the older ones."""

_AGREED_S: Final = 0.004
_SAME_STEP_S: Final = 0.02
_APART_RATE: Final = 300e-6  # at which two crystals can part
_REMEMBERED_S: Final = 600.0
_MARKED_EVERY_S: Final = 0.4 * PAUSE_SHOWN_S
_QUIET_S: Final = 60.0  # for which a quiet feed may share no message
_TAKES_OVER_S: Final = 0.7
_JITTER_S: Final = 0.3  # of a steady feed's arrivals
_PLAIN_STEP_S: Final = 0.9  # the floor of a feed whose frames come out of order can rise by less

_ANCHOR: Final = np.dtype(
    [
        ("reading_s", "f8"),
        ("seen", "f8"),
        ("receiver", "i4"),
        ("lag_s", "f4"),
        ("connection", "u2"),
        ("held", "?"),
    ],
    align=True,
)
"""A copy that later ones are compared with."""
_MESSAGE: Final = np.dtype(
    [
        ("key", "i8"),
        ("seen", "f8"),  # its first arrival
        ("sent", "f8"),  # the earliest time that an arrival, a zero or two lags have given
        ("boldest", "f8"),  # and that one lag has
        ("hearers", "i8"),  # `bit_of` each
        ("first", _ANCHOR),  # of its copies with a counter
        ("latest", _ANCHOR),
        ("untied", _ANCHOR),  # the latest that no zero dated
        ("soonest", _ANCHOR),  # and the first, until one has
        ("sure", "?"),  # a zero has dated it
    ],
    align=True,
)
_PAIR: Final = np.dtype(
    [
        ("apart_s", "f8"),  # the zero of `two`, less that of `one`
        ("seen_one", "f8"),  # when their copies of the last message that agreed came
        ("seen_two", "f8"),
        ("since", "f8"),  # when the first came
        ("one", "i4"),
        ("two", "i4"),
        ("agreed", "i2"),
        ("broken", "i2"),  # by the messages since then
        ("aircraft", "u4"),  # of the first that did
    ],
    align=True,
)
COUNTER: Final = np.dtype(
    [
        ("upset_at", "f8"),  # server time of the copy that showed a new run; 0 if none has
        ("missed_at", "f8"),  # of the first copy that broke a tie since one held; or 0
        ("missed_s", "f8"),  # by which its zero then seemed to have risen
        ("stepped_at", "f8"),  # the last `upset_at` that its own arrivals showed
        ("step_s", "f8"),  # by which it then went back, at least
        ("bound", "f8"),  # its zero is no later, by the arrivals of two aircraft's messages
        ("lowest", "f8"),  # the same by one, which is `lowest_by`
        ("fresh", "f8"),  # the same by recent arrivals alone
        ("usual", "f8"),  # and by its own alone, so that a steady delay is no move
        ("last", _ANCHOR),  # its leading connection's last copy
        ("marks", _ANCHOR, 2),  # the promptest since `marked_at`, and of the spell before
        ("marked_at", "f8"),
        ("proven", _ANCHOR),  # the last that bore out a tie, which shows the receiver's path
        ("late", behind.LATENESS),
        ("missed_by", "u4"),
        ("lowest_by", "u4"),
        ("strays", "i4"),  # its latest copies in a row that were well above `usual`
        ("carried", "?"),  # its `bound` is from before a step that intake measured
    ],
    align=True,
)


def new_counters(count: int) -> Array:
    counters = np.zeros(count, COUNTER)
    counters["bound"] = counters["lowest"] = counters["fresh"] = counters["usual"] = np.inf
    return counters


class Ties:
    """Its tables are by hash, and a row that is overwritten is only learned again."""

    def __init__(self, receivers: int) -> None:
        self.receivers = receivers
        rows = 1 << receivers.bit_length()
        self._messages = np.zeros(min(max(rows << 9, 1 << 16), 1 << 20), _MESSAGE)
        self._repeating_until = np.zeros(1 << 16)
        self.pairs = np.zeros(max(rows << 5, 1 << 13), _PAIR)

    def note(self, copies: Array, counters: Array, radios: Array) -> None:
        """Take in sampled RECEPTIONs, as intake gave them."""
        copies = copies.take(np.lexsort((copies["id"], copies["server_time"])))
        _note(copies, counters, radios, self._messages, self.pairs, self._repeating_until)


@inner
def holds(pair: Record, counters: Array) -> bool:
    """Whether it is tied, and neither counter has been upset since."""
    one, two = counters[pair.one], counters[pair.two]
    current = pair.seen_one >= one.upset_at and pair.seen_two >= two.upset_at
    return bool(pair.agreed >= ENOUGH and current)


@inner
def has_zero(radio: Record, counter: Record) -> bool:
    return bool(radio.zero != 0.0 and radio.zero_since >= counter.upset_at)


@kernel
def _note(
    copies: Array, counters: Array, radios: Array, messages: Array, pairs: Array, repeating: Array
) -> None:
    for copy in copies:
        if copy.flags & HEARSAY:
            continue
        aircraft, seen, radio = copy.head & 0xFFFFFF, copy.server_time, radios[copy.receiver]
        message, place = _message_of(messages, copy), aircraft % (len(repeating) - 1)
        reading_s, aside = clock_seconds(copy.clock, copy.flags), is_set_aside(radio)
        if not aside and _is_repeat(message, copy, reading_s):
            repeating[place] = seen + _REMEMBERED_S
        once, counter = seen > repeating[place], counters[copy.receiver]
        message.seen = min(message.seen, seen)
        tied, quiet_s = False, min(abs(seen - counter.last.seen), LIVE_S)
        if copy.flags & CLOCKED and _leads(counter, radio, copy, reading_s):
            tied = _share(radios, message, copy, reading_s, once, counters, pairs)
            above = seen - reading_s > counter.usual + _JITTER_S
            counter.strays = min(counter.strays + 1, 2) * above
            counter.usual = min(seen - reading_s, counter.usual + FRESH_RISE * quiet_s)
            if not aside:
                _hold(message.latest if message.first.held else message.first, copy, reading_s)
        if once and copy.flags & (BACKLOG | CLOCKED) != BACKLOG:
            _time(message, copy, reading_s, radio, counters, tied)


@inner
def _message_of(messages: Array, copy: Record) -> Record:
    key = hash_of(int(np.int64(copy.head)), int(np.int64(copy.body)))
    message = messages[key >> 32 & len(messages) - 1]
    if message.key != key or copy.server_time > message.seen + _REMEMBERED_S:
        message.key, message.hearers = key, 0
        message.seen = message.sent = message.boldest = copy.server_time
        message.first.held = message.latest.held = message.untied.held = False
        message.soonest.held = message.sure = False
    return message


@inner
def _time(
    message: Record, copy: Record, reading_s: float, radio: Record, counters: Array, tied: bool
) -> None:
    """Compare a receiver's first copy with the message's time."""
    bit, aircraft = bit_of(int(np.int64(copy.receiver))), copy.head & 0xFFFFFF
    if message.hearers & bit:
        return
    message.hearers |= bit
    sent, untied = copy.server_time - copy.lag_s, message.untied
    zeroed = has_zero(radio, counters[copy.receiver])
    sure = zeroed and (tied or radio.queued) and radio.zero + reading_s < copy.server_time
    if sure:
        sent = radio.zero + reading_s
        for anchor in (untied, message.soonest):
            if anchor.held:
                late_s = anchor.seen - anchor.lag_s - sent
                behind.note(counters[anchor.receiver].late, late_s, aircraft, anchor.seen, True)
        message.soonest.held, message.sure = False, message.sure or not is_set_aside(radio)
    elif not (zeroed and copy.clock):
        late = counters[copy.receiver].late
        if not copy.flags & CLOCKED:
            if not behind.leads(late, copy.connection):
                return
            behind.note_read(late, copy.server_time)
        behind.note(late, sent - message.sent, aircraft, copy.server_time, message.sure)
        if untied.held and not (message.soonest.held or message.sure):
            message.soonest = untied
        _hold(untied, copy, reading_s)
    if not is_set_aside(radio):
        message.sent = min(message.sent, sent if sure else max(sent, message.boldest))
        message.boldest = min(message.boldest, sent)


@inner
def _hold(anchor: Record, copy: Record, reading_s: float) -> None:
    anchor.reading_s, anchor.seen, anchor.lag_s = reading_s, copy.server_time, copy.lag_s
    anchor.receiver, anchor.connection, anchor.held = copy.receiver, copy.connection, True


@inner
def _shows_path(counter: Record, connection: int, seen: float) -> bool:
    """Of two connections that are as fast, one keeps its place."""
    proven = counter.proven
    return bool(seen > proven.seen + (connection != proven.connection) * _TAKES_OVER_S)


@inner
def _is_repeat(message: Record, copy: Record, reading_s: float) -> bool:
    found = copy.flags >= TURN
    for anchor in (message.first, message.latest, message.untied):
        if anchor.held and anchor.receiver == copy.receiver:
            found |= abs(reading_s - anchor.reading_s) > SAME_S
            again = anchor.connection == copy.connection and copy.server_time > anchor.seen + LIVE_S
            found |= again and not copy.clock
    return bool(found)


@inner
def _outlived(counter: Record, radio: Record, copy: Record, reading_s: float) -> bool:
    """Whether its first copy shows that a zero from an earlier calibrator is of another run."""
    if counter.last.seen or counter.bound == math.inf:
        return False
    risen_s = copy.server_time - copy.lag_s - reading_s - radio.floor
    if copy.connection == radio.connection and not radio.queued and risen_s > _JITTER_S:
        return True
    return not -LIVE_S < copy.server_time - reading_s - counter.bound < copy.lag_s + _REMEMBERED_S


@inner
def _went_back_s(mark: Record, copy: Record, reading_s: float) -> float:
    """How far intake, which sees every frame, must have seen it go back between two samples.

    Intake also lifts a floor when it gives up a queue, but then it has shown that lag for a while.
    """
    own = mark.held and mark.connection == copy.connection and mark.seen <= copy.server_time
    soon = copy.server_time < mark.seen + PAUSE_SHOWN_S
    unshown_s = copy.server_time - copy.lag_s - reading_s - (mark.seen - mark.reading_s)
    back, risen_s = reading_s < mark.reading_s, unshown_s + mark.lag_s
    shown = ((back or soon) and unshown_s > _JITTER_S) or (back and risen_s > _PLAIN_STEP_S)
    return float(risen_s) if own and shown else 0.0


@inner
def _leads(counter: Record, radio: Record, copy: Record, reading_s: float) -> bool:
    """A slower connection would tell of a step a second time, and of the run before it."""
    last = counter.last
    own = copy.connection == last.connection and copy.server_time >= last.seen
    settled = copy.server_time >= max(last.seen, counter.stepped_at + LIVE_S)
    ahead = reading_s > last.reading_s and settled
    if not (own or ahead or copy.server_time > last.seen + LIVE_S):
        return False
    marks, back_s, bound = counter.marks, 0.0, counter.bound
    for mark in (last, marks[0], marks[1]):
        back_s = max(back_s, _went_back_s(mark, copy, reading_s))
    if back_s > _JITTER_S or (own and reading_s < last.reading_s - LIVE_S):
        _note_step(counter, copy.server_time, back_s)
        if _PLAIN_STEP_S < back_s < LONGEST_STEP_S and radio.zero:
            counter.bound, counter.carried = bound + back_s + SAME_S, True
    elif _outlived(counter, radio, copy, reading_s):
        upset(counter, copy.server_time)
    _hold(last, copy, reading_s)
    if not marks[0].held or copy.server_time > counter.marked_at + _MARKED_EVERY_S:
        marks[1] = marks[0]
        marks[0], counter.marked_at = last, copy.server_time
    elif last.seen - reading_s < marks[0].seen - marks[0].reading_s:
        marks[0] = last
    return True


@inner
def _share(
    radios: Array,
    message: Record,
    copy: Record,
    reading_s: float,
    once: bool,
    counters: Array,
    pairs: Array,
) -> bool:
    """Returns whether it bore out a tie."""
    counter, aircraft = counters[copy.receiver], copy.head & 0xFFFFFF
    agreed, broken, missed_s = 0, 0, 0.0
    for place in range(2):
        anchor = message.latest if place else message.first
        other = counters[anchor.receiver]
        if not anchor.held or anchor.receiver == copy.receiver or anchor.seen < other.upset_at:
            continue
        sign, rise_s = _compare(pairs, counters, anchor, copy, reading_s, once)
        queued = radios[copy.receiver].queued or radios[anchor.receiver].queued
        if sign < 0 and not queued and _upset_by_arrivals(anchor, copy, reading_s, counters):
            continue
        if sign > 0:
            seen = min(anchor.seen, copy.server_time)
            _bound(counter, seen - reading_s, aircraft)
            _bound(other, seen - anchor.reading_s, aircraft)
            if anchor.seen >= other.missed_at:
                other.missed_at = 0.0
            if _shows_path(other, anchor.connection, anchor.seen):
                other.proven = anchor
            agreed += 1
        elif sign < 0:
            broken, missed_s = broken | 1 << place, rise_s
    if broken in (1, 2):  # if both are, this copy is to blame
        anchor = message.latest if broken == 2 else message.first
        _miss(counters[anchor.receiver], anchor.seen, aircraft, -missed_s)
    if agreed:
        counter.missed_at = 0.0
        if _shows_path(counter, copy.connection, copy.server_time):
            _hold(counter.proven, copy, reading_s)
    elif broken:
        _miss(counter, copy.server_time, aircraft, missed_s)
    return agreed > 0


@inner
def _upset_by_arrivals(anchor: Record, copy: Record, reading_s: float, counters: Array) -> bool:
    """Two copies have broken a tie. Returns whether their arrivals show whose counter stepped."""
    if abs(copy.server_time - anchor.seen) > _JITTER_S:
        return False
    counter, other = counters[copy.receiver], counters[anchor.receiver]
    moved_s = abs(copy.server_time - reading_s - counter.usual)
    other_s = abs(anchor.seen - anchor.reading_s - other.usual)
    if min(moved_s, other_s) > _JITTER_S or not 2 * _JITTER_S < max(moved_s, other_s) < math.inf:
        return False
    seen, step_s = copy.server_time, copy.server_time - reading_s - counter.usual
    strays = counter.strays + 1 if moved_s > other_s else other.strays
    if moved_s <= other_s:
        counter, seen, step_s = other, anchor.seen, anchor.seen - anchor.reading_s - other.usual
    if step_s < 0.0 or strays > 1:  # one alone may be a wrong stamp
        _note_step(counter, seen, step_s * (step_s > LIVE_S))  # less may be one copy's delay
    return True


@inner
def _compare(
    pairs: Array, counters: Array, anchor: Record, copy: Record, reading_s: float, once: bool
) -> tuple[int, float]:
    """1 if the two copies bear out a tie, -1 if they break one, and otherwise 0.

    If they break one, also how far the copy's zero has risen against the anchor's.
    """
    one, two, apart_s = anchor.receiver, copy.receiver, anchor.reading_s - reading_s
    seen_one, seen_two = anchor.seen, copy.server_time
    if one > two:
        one, two, apart_s, seen_one, seen_two = two, one, -apart_s, seen_two, seen_one
    pair = pairs[hash_of(int(one), int(two)) >> 32 & len(pairs) - 1]
    known, aircraft = (pair.one, pair.two) == (one, two), copy.head & 0xFFFFFF
    held = known and holds(pair, counters)
    elapsed_s = max(abs(seen_one - pair.seen_one), abs(seen_two - pair.seen_two))
    agrees = known and abs(apart_s - pair.apart_s) < _AGREED_S + _APART_RATE * elapsed_s
    if not once and not (agrees and pair.agreed >= ENOUGH):
        return 0, 0.0
    if agrees:
        if pair.agreed >= ENOUGH:
            _share_step(pair, counters, anchor, copy, reading_s)
        if pair.agreed < ENOUGH - 1 or (pair.agreed < ENOUGH and aircraft != pair.aircraft):
            pair.agreed += 1
    elif held and pair.broken < ENOUGH:
        pair.broken += 1
        return -1, (apart_s - pair.apart_s) * (1.0 if two == copy.receiver else -1.0)
    else:
        pair.one, pair.two, pair.agreed, pair.aircraft = one, two, 1, aircraft
        pair.since = copy.server_time
    pair.apart_s, pair.seen_one, pair.seen_two, pair.broken = apart_s, seen_one, seen_two, 0
    return int(pair.agreed >= ENOUGH), 0.0


@inner
def _share_step(
    pair: Record, counters: Array, anchor: Record, copy: Record, reading_s: float
) -> None:
    """They still agree, so if one went back then both did. A quiet stream may not show it."""
    for row, other, seen, read_s in (
        (copy.receiver, anchor.receiver, copy.server_time, reading_s),
        (anchor.receiver, copy.receiver, anchor.seen, anchor.reading_s),
    ):
        counter, at, step_s = counters[row], counters[other].stepped_at, counters[other].step_s
        across = max(pair.since, counter.upset_at) < at - PAUSE_SHOWN_S and seen < at + _QUIET_S
        across &= counter.stepped_at < at - _QUIET_S
        if across and _JITTER_S < step_s < seen - read_s - counter.usual + _JITTER_S:
            _note_step(counter, seen, step_s)
            counter.stepped_at = at


@inner
def _bound(counter: Record, zero: float, aircraft: int) -> None:
    counter.fresh = min(counter.fresh, zero)
    if aircraft != counter.lowest_by:
        counter.bound = min(counter.bound, max(zero, counter.lowest))
    if zero < counter.lowest:
        counter.lowest, counter.lowest_by = zero, aircraft


@inner
def _miss(counter: Record, seen: float, aircraft: int, rise_s: float) -> None:
    """Two loops that are not yet known as such break ties too, but each by its own lap."""
    if not counter.missed_at or abs(rise_s - counter.missed_s) > _SAME_STEP_S:
        counter.missed_at, counter.missed_by, counter.missed_s = seen, aircraft, rise_s
    elif aircraft != counter.missed_by:
        upset(counter, max(counter.missed_at, seen))


@inner
def _note_step(counter: Record, seen: float, step_s: float) -> None:
    counter.stepped_at, counter.step_s = seen, step_s
    upset(counter, seen)


@inner
def upset(counter: Record, seen: float) -> None:
    counter.upset_at, counter.missed_at, counter.carried = seen, 0.0, False
    counter.marks[0].held = counter.marks[1].held = False
    counter.bound = counter.lowest = counter.fresh = counter.usual = math.inf
