"""Which counters are *coupled*: the messages that they share show how their zeros differ.

Two receivers hear one sending within 2 ms, however late each copy comes. No date that the engine
gave enters here, so a wrong one cannot vouch for itself.

- A pair is coupled by three messages in a row that agree, of two aircraft and two moments, or by
  one that fits two zeros which are not young. Counters at different rates agree for a moment.
- An aircraft that repeats its bytes changes no zero, since the two may hear different laps.
- The first of two coupled copies to arrive bounds both zeros. Any other may be of an earlier lap.
- A counter that goes back, or whose zero keeps disagreeing with the others', is *upset*. That voids
  its zero, its couplings and its bounds.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.cache import LINE, prefetch
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.sequencing.records import bit_of
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.frames import hash_of
from skywatch.core.intake.lag import LIVE_S, PAUSE_SHOWN_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, TURN
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.learning.radios import behind
from skywatch.core.model.radios import is_set_aside

SAME_ZERO_S: Final = 0.05
"""A message whose times by two zeros are this near only refines them."""
NEAR_S: Final = 0.3
"""Times that are further apart than this show a step."""
DRIFT: Final = 300e-6
"""The rate at which two crystals can part."""

_ENOUGH: Final = 3
_LASTS_S: Final = 60.0  # after a pair's last message
_AGREED_S: Final = 0.004
_MOMENT_S: Final = 0.05  # over which rates that differ by a tenth no longer agree
_REMEMBERED_S: Final = 600.0
_TAKES_OVER_S: Final = 0.7
_FADE_S: Final = 0.02
_STEP_S: Final = 0.9  # the floor of a feed whose frames come out of order can rise by less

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
        ("uncounted", "f8"),  # and the first with no counter
        ("sent", "f8"),  # the earliest time that an arrival, a zero or two lags have given
        ("boldest", "f8"),  # and that one lag has
        ("hearers", "i8"),  # `bit_of` each
        ("first", _ANCHOR),  # of its copies with a counter
        ("latest", _ANCHOR),
        ("loose", _ANCHOR),  # the latest that no zero dated
        ("soonest", _ANCHOR),  # and the first, until one has
        ("sure", "?"),  # a zero has dated it
    ],
    align=True,
)
PAIR: Final = np.dtype(
    [
        ("apart_s", "f8"),  # the zero of `two`, less that of `one`
        ("seen_one", "f8"),  # when their copies of the last message that agreed came
        ("seen_two", "f8"),
        ("first_s", "f8"),  # the counter of `one` at the first that agreed
        ("one", "i4"),
        ("two", "i4"),
        ("agreed", "i4"),
        ("aircraft", "u4"),  # of the first that agreed
    ],
    align=True,
)
COUNTER: Final = np.dtype(
    [
        ("upset_at", "f8"),  # server time from which its present run is known; 0 if it always was
        ("went_back_at", "f8"),  # the last `upset_at` that its own stream showed
        ("bound", "f8"),  # its zero is no later, by recent arrivals of two aircraft's messages
        ("lowest", "f8"),  # the same by one, which is `lowest_by`
        ("last", _ANCHOR),  # its leading connection's last copy
        ("mark", _ANCHOR),  # and its promptest of late, since a step's first frames pass for lag
        ("proven", _ANCHOR),  # the last that bore out a coupling, which shows the receiver's path
        ("late", behind.LATENESS),
        ("compared_at", "f8"),  # when its last copy came whose time another zero gave too
        ("misses", "i4"),  # such copies in a row that agreed with no other
        ("lowest_by", "u4"),
        ("uncounted_by", "u4"),  # the aircraft of the last message that came first with no counter
        ("uncounted", "f8"),  # the bound that this arrival would give
        ("preceded", "f8"),  # the later of that and the one before, which was another aircraft's
    ],
    align=True,
)
_MESSAGE_REACH, _COUNTER_REACH = _MESSAGE.itemsize + LINE - 1, COUNTER.itemsize + LINE - 1
_AHEAD: Final = 6  # copies, whose rows are being fetched


def new_counters(radios: Array) -> Array:
    counters = np.zeros(len(radios), COUNTER)
    counters[["bound", "lowest", "uncounted", "preceded"]] = np.inf
    counters["upset_at"] = radios["zero_since"]
    return counters


class Couplings:
    """Its tables are by hash, and a row that is overwritten is only learned again."""

    def __init__(self, receivers: int) -> None:
        self.receivers = receivers
        rows = 1 << receivers.bit_length()
        self._messages = np.zeros(min(max(rows << 9, 1 << 16), 1 << 20), _MESSAGE)
        self._repeating_until = np.zeros(1 << 16)
        self._pairs = np.zeros(max(rows << 5, 1 << 13), PAIR)

    def note(self, copies: Array, counters: Array, radios: Array) -> Array:
        """Take in sampled RECEPTIONs, as intake gave them. Returns the PAIRs that they bore out."""
        copies = copies.take(np.lexsort((copies["id"], copies["server_time"])))
        borne = np.empty(2 * len(copies), PAIR)
        tables = self._messages, self._pairs, self._repeating_until
        return borne[: _note(copies, counters, radios, *tables, borne)]


def current(pairs: Array, counters: Array, now: float) -> Array:
    """Returns those that have agreed lately, and since either counter was last upset."""
    upset_at = np.ascontiguousarray(counters["upset_at"])
    one, two = pairs["seen_one"], pairs["seen_two"]
    intact = (one >= upset_at[pairs["one"]]) & (two >= upset_at[pairs["two"]])
    return pairs.compress(intact & (np.maximum(one, two) > now - _LASTS_S))


@inner
def has_zero(radio: Record, counter: Record) -> bool:
    return bool(radio.zero != 0.0 and radio.zero_since >= counter.upset_at)


@inner
def upset(counter: Record, seen: float) -> None:
    counter.upset_at, counter.proven.held, counter.misses = seen, False, 0
    counter.bound = counter.lowest = counter.uncounted = counter.preceded = math.inf


@kernel
def _note(
    copies: Array,
    counters: Array,
    radios: Array,
    messages: Array,
    pairs: Array,
    repeating: Array,
    borne: Array,
) -> int:
    count = 0
    for row, copy in enumerate(copies):
        _fetch(copies[min(row + _AHEAD, len(copies) - 1)], counters, radios, messages)
        if copy.flags & HEARSAY:
            continue
        aircraft, seen, radio = copy.head & 0xFFFFFF, copy.server_time, radios[copy.receiver]
        message, place = _message_of(messages, copy), aircraft % (len(repeating) - 1)
        reading_s, aside = clock_seconds(copy.clock, copy.flags), is_set_aside(radio)
        if not aside and _is_repeat(message, copy, reading_s):
            repeating[place] = seen + _REMEMBERED_S
        once, counter, coupled = seen > repeating[place], counters[copy.receiver], False
        message.seen = min(message.seen, seen)
        inherited = radio.zero and not (counter.last.seen or radio.queued)
        risen_s = seen - copy.lag_s - reading_s - radio.floor
        if inherited and copy.connection == radio.connection and risen_s > NEAR_S:
            upset(counter, seen)  # it stepped while no calibrator ran
        if copy.flags & CLOCKED and _leads(counter, radio, copy, reading_s):
            for anchor in (message.first, message.latest):
                if _bears_out(anchor, counter.last, aircraft, once, counters, radios, pairs):
                    _state(borne[count], anchor, counter.last)
                    count, coupled = count + 1, True
            if not aside:
                _hold(message.latest if message.first.held else message.first, copy, reading_s)
        if once and copy.flags & (BACKLOG | CLOCKED) != BACKLOG:
            _time(message, copy, reading_s, radio, counters, coupled)
    return count


@inner
def _fetch(copy: Record, counters: Array, radios: Array, messages: Array) -> None:
    prefetch(_row_of(messages, _key_of(copy)), 0, _MESSAGE_REACH)
    prefetch(counters[copy.receiver], 0, _COUNTER_REACH)
    prefetch(radios[copy.receiver], 0, 2 * LINE)


@inner
def _key_of(copy: Record) -> int:
    return hash_of(int(np.int64(copy.head)), int(np.int64(copy.body)))


@inner
def _row_of(messages: Array, key: int) -> Record:
    return messages[key >> 32 & len(messages) - 1]


@inner
def _message_of(messages: Array, copy: Record) -> Record:
    key = _key_of(copy)
    message = _row_of(messages, key)
    if message.key != key or copy.server_time > message.seen + _REMEMBERED_S:
        message.key, message.hearers, message.uncounted = key, 0, math.inf
        message.seen = message.sent = message.boldest = copy.server_time
        message.first.held = message.latest.held = message.loose.held = False
        message.soonest.held = message.sure = False
    return message


@inner
def _time(
    message: Record, copy: Record, reading_s: float, radio: Record, counters: Array, coupled: bool
) -> None:
    """Compare a receiver's first copy with the message's time."""
    bit, aircraft = bit_of(int(np.int64(copy.receiver))), copy.head & 0xFFFFFF
    if message.hearers & bit:
        return
    message.hearers |= bit
    sent, loose = copy.server_time - copy.lag_s, message.loose
    counter = counters[copy.receiver]
    zeroed = has_zero(radio, counter) and not radio.doubted_until
    counter.preceded, bound = counter.preceded + _FADE_S, message.uncounted - reading_s
    if bound < math.inf and aircraft != counter.uncounted_by:
        counter.preceded = max(bound, counter.uncounted)
        counter.uncounted, counter.uncounted_by = bound, aircraft
    sure = zeroed and (coupled or radio.queued) and radio.zero + reading_s < copy.server_time
    if sure:
        sent = radio.zero + reading_s
        for anchor in (loose, message.soonest):
            if anchor.held:
                late_s = anchor.seen - anchor.lag_s - sent
                behind.note(counters[anchor.receiver].late, late_s, aircraft, anchor.seen, True)
        message.soonest.held, message.sure = False, message.sure or not is_set_aside(radio)
    elif not (zeroed and copy.clock):
        late = counter.late
        if not copy.flags & CLOCKED:
            message.uncounted = min(message.uncounted, copy.server_time)
            if not behind.leads(late, copy.connection):
                return
            behind.note_read(late, copy.server_time)
        behind.note(late, sent - message.sent, aircraft, copy.server_time, message.sure)
        if loose.held and not (message.soonest.held or message.sure):
            message.soonest = loose
        _hold(loose, copy, reading_s)
    if not is_set_aside(radio):
        message.sent = min(message.sent, sent if sure else max(sent, message.boldest))
        message.boldest = min(message.boldest, sent)


@inner
def _hold(anchor: Record, copy: Record, reading_s: float) -> None:
    anchor.reading_s, anchor.seen, anchor.lag_s = reading_s, copy.server_time, copy.lag_s
    anchor.receiver, anchor.connection, anchor.held = copy.receiver, copy.connection, True


@inner
def _is_repeat(message: Record, copy: Record, reading_s: float) -> bool:
    found = copy.flags >= TURN
    for anchor in (message.first, message.latest, message.loose):
        if anchor.held and anchor.receiver == copy.receiver:
            found |= abs(reading_s - anchor.reading_s) > SAME_S
            again = anchor.connection == copy.connection and copy.server_time > anchor.seen + LIVE_S
            found |= again and not copy.clock
    return bool(found)


@inner
def _leads(counter: Record, radio: Record, copy: Record, reading_s: float) -> bool:
    """Follow the counter on its fastest connection. Returns whether this copy is on that.

    A slower connection would tell of a step a second time, and of the run before it.
    """
    last, mark, seen = counter.last, counter.mark, copy.server_time
    own = copy.connection == last.connection and seen >= last.seen
    ahead = reading_s > last.reading_s and seen >= max(last.seen, counter.went_back_at + LIVE_S)
    if not (own or ahead or seen > last.seen + LIVE_S):
        return False
    zero = radio.zero * (has_zero(radio, counter) and not radio.young)
    if _went_back(last, copy, reading_s, zero) or _went_back(mark, copy, reading_s, zero):
        counter.went_back_at, mark.held = seen, False
        upset(counter, seen)
    _hold(last, copy, reading_s)
    prompter = seen - reading_s < mark.seen - mark.reading_s
    if prompter or not mark.held or seen > mark.seen + PAUSE_SHOWN_S / 2:
        counter.mark = last
    return True


@inner
def _went_back(earlier: Record, copy: Record, reading_s: float, zero: float) -> bool:
    """Whether intake, which sees every frame, must have seen it go back between two samples.

    Intake also lifts a floor when it gives up a queue, but then it has shown that lag for a while.
    And a sample that was heard before its `zero` allows may be from a node whose clock was behind.
    """
    own = earlier.held and earlier.connection == copy.connection
    own &= earlier.seen - earlier.lag_s - earlier.reading_s > zero - NEAR_S / 2
    back, since_s = reading_s < earlier.reading_s, copy.server_time - earlier.seen
    unshown_s = since_s - copy.lag_s - (reading_s - earlier.reading_s)
    shown = (back or since_s < PAUSE_SHOWN_S) and unshown_s > NEAR_S
    return bool(own and since_s >= 0 and (shown or (back and unshown_s + earlier.lag_s > _STEP_S)))


@inner
def _bears_out(
    one: Record,
    two: Record,
    aircraft: int,
    once: bool,
    counters: Array,
    radios: Array,
    pairs: Array,
) -> bool:
    """Compare a copy with an earlier one of its message. Returns whether they are coupled."""
    if not one.held or one.receiver == two.receiver or one.seen < counters[one.receiver].upset_at:
        return False
    error_s = abs(_time_by_zero(one, counters, radios) - _time_by_zero(two, counters, radios))
    if error_s < NEAR_S or (once and error_s >= NEAR_S):
        _compare(counters[one.receiver], one.seen, error_s < NEAR_S)
        _compare(counters[two.receiver], two.seen, error_s < NEAR_S)
    fits = error_s < SAME_ZERO_S and not (radios[one.receiver].young or radios[two.receiver].young)
    coupled = fits or (once and _agree_again(one, two, aircraft, pairs))
    if coupled and not error_s >= NEAR_S:
        _learn(counters[one.receiver], one, two.seen, aircraft)
        _learn(counters[two.receiver], two, one.seen, aircraft)
    return bool(coupled)


@inner
def _time_by_zero(copy: Record, counters: Array, radios: Array) -> float:
    radio = radios[copy.receiver]
    known = has_zero(radio, counters[copy.receiver])
    return float(radio.zero + copy.reading_s) if known else math.nan


@inner
def _compare(counter: Record, seen: float, agrees: bool) -> None:
    """Take in whether another's zero gives a copy of its the same time as its own does."""
    if agrees and seen >= counter.compared_at:
        counter.compared_at, counter.misses = seen, 0
    elif seen > counter.compared_at:
        counter.compared_at, counter.misses = seen, counter.misses + 1
        if counter.misses == _ENOUGH:
            upset(counter, seen)


@inner
def _agree_again(one: Record, two: Record, aircraft: int, pairs: Array) -> bool:
    """Returns whether enough of their messages in a row have now shown the same difference."""
    if one.receiver > two.receiver:
        one, two = two, one
    pair = pairs[hash_of(int(one.receiver), int(two.receiver)) >> 32 & len(pairs) - 1]
    elapsed_s = max(abs(one.seen - pair.seen_one), abs(two.seen - pair.seen_two))
    moved_s = abs(one.reading_s - two.reading_s - pair.apart_s)
    known = (pair.one, pair.two) == (one.receiver, two.receiver)
    if known and moved_s < _AGREED_S + DRIFT * elapsed_s:
        alike = aircraft == pair.aircraft or abs(one.reading_s - pair.first_s) < _MOMENT_S
        pair.agreed += pair.agreed < _ENOUGH - alike
    else:
        pair.agreed, pair.aircraft, pair.first_s = 1, aircraft, one.reading_s
    _state(pair, one, two)
    return bool(pair.agreed >= _ENOUGH)


@inner
def _state(pair: Record, one: Record, two: Record) -> None:
    pair.one, pair.two, pair.apart_s = one.receiver, two.receiver, one.reading_s - two.reading_s
    pair.seen_one, pair.seen_two = one.seen, two.seen


@inner
def _learn(counter: Record, copy: Record, other_seen: float, aircraft: int) -> None:
    """Take in a copy that bore out a coupling, and when the other one came."""
    zero, proven = min(copy.seen, other_seen) - copy.reading_s, counter.proven
    if aircraft != counter.lowest_by:
        counter.bound = min(counter.bound, max(zero, counter.lowest))
    if zero < counter.lowest:
        counter.lowest, counter.lowest_by = zero, aircraft
    # Of two connections that are as fast, one keeps its place.
    if copy.seen > proven.seen + (copy.connection != proven.connection) * _TAKES_OVER_S:
        counter.proven = copy
