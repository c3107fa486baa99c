"""Whether old bytes have been sent again, or a feed that is behind has brought them at last.

Both look alike. Intake measures lag from a feed's own fastest frame, so a standing delay looks like
none. A copy's time is believed only if its feed is *in step* with the aircraft's latest messages,
and those prove nothing if the same slow feed brought them.

But any feed that is not shown to be behind is believed about bytes from a span of `recurrence`, and
about a place to which the claims have come back.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.geo import distance_m, to_point
from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing import redating
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S, Sky, Tick, Work
from skywatch.core.engine.sequencing.dating import Arrival, is_tied
from skywatch.core.engine.sequencing.history import chains
from skywatch.core.engine.sequencing.identity import hearers, memos, recurrence, timings
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.sequencing.records import NONE, SETTLE_S, Aircraft
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, YOUNG
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.physics import FASTEST_M_S

BEHIND, UNTOLD, AGAIN = range(-1, 2)

_IN_STEP_S: Final = 1.0
_SILENCE_S: Final = 10.0
_AT_ONCE_S: Final = 0.3  # less than any interval between one transponder's messages
_DISORDER_S: Final = 1.5  # of a feed that delays each copy separately
_FAST_M_S: Final = 300.0
_WOBBLE_M: Final = 100.0
_FALLING_BACK: Final = 1.5  # a feed may be this many times as far behind as when that was learned


@inner
def weigh(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, latest: float, tick: Tick, work: Work
) -> int:
    """For a dated copy of bytes that were last known at `latest`."""
    reception, sent, _ = arrival
    if sent <= latest + SETTLE_S:
        return UNTOLD
    if sent > latest + chains.KEPT_S:
        return AGAIN
    # One counter's word for a backlog is not enough, since it may have stepped meanwhile.
    likely = not reception.flags & BACKLOG or recurrence.covers(aircraft, latest)
    if likely and is_tied(arrival, tick.feeds):
        recurrence.extend(aircraft, latest, sent)
        return AGAIN
    if _is_behind(aircraft, sky, arrival, latest, tick, work):
        return BEHIND
    last_copies = aircraft.last_copies[: aircraft.last_count]
    if _was_heard_at(latest, last_copies, reception, tick.clocks):
        if sent > aircraft.last_time + SETTLE_S:  # so its next new message may take a `seq`
            aircraft.behind_at = sent
        return BEHIND
    step = _step(last_copies, reception, tick.clocks)
    # After a silence nothing can be in step, so a steady counter is believed about the last bytes.
    silent = latest + SETTLE_S > aircraft.last_time and sent > aircraft.last_time + _SILENCE_S
    silent &= reception.flags & (CLOCKED | BACKLOG | YOUNG | HEARSAY) == CLOCKED
    if step == UNTOLD and (silent or _has_kept_up(aircraft, sky, arrival, latest + _DISORDER_S)):
        step = AGAIN
    if step == UNTOLD and _has_come_back(aircraft, sky, arrival, latest, work):
        step = AGAIN
    if step == AGAIN and not redating.may_be_misdated(aircraft, sent, latest):
        recurrence.extend(aircraft, latest, sent)
    return AGAIN if step == UNTOLD and recurrence.covers(aircraft, latest) else step


@inner
def is_expected(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, latest: float, tick: Tick, work: Work
) -> bool:
    """Whether the claims lead back to these bytes, or they would end the aircraft's silence."""
    reception, sent, _ = arrival
    if sent > latest + SETTLE_S and _is_behind(aircraft, sky, arrival, latest, tick, work):
        return False
    ends_silence = sent > aircraft.latest_seen + 2.0 * SETTLE_S and not reception.flags & BACKLOG
    if ends_silence and reception.clock:
        return True
    return _has_come_back(aircraft, sky, arrival, latest, work)


@inner
def was_elsewhere(aircraft: Aircraft, sky: Sky, arrival: Arrival) -> bool:
    """Whether its other messages leave no room for these bytes at this copy's time."""
    reception, sent, _ = arrival
    found, index = False, aircraft.newest
    for _ in range(min(aircraft.open, len(aircraft.closed_keys))):
        message = sky.messages[index]
        if hearers.tells_time(message):
            found = found or _excludes(aircraft, reception, message.body, message.claim.time - sent)
        index = message.older
    for place, key in enumerate(aircraft.closed_keys):
        later_s = aircraft.closed_times[place] - sent
        found = found or _excludes(aircraft, reception, chains.body_of(key), later_s)
    return found


@inner
def _excludes(aircraft: Aircraft, reception: Record, other: int, later_s: float) -> bool:
    """With no counter a time can be out by a beat, so only the places count."""
    body = int(np.int64(reception.body))
    if body == other or not abs(later_s) < SETTLE_S:
        return False
    reach_m = _WOBBLE_M + FASTEST_M_S * abs(later_s)
    at_once = reception.clock != 0 and abs(later_s) < _AT_ONCE_S
    return at_once or _apart_m(aircraft, body, other) > reach_m


@inner
def _is_behind(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, latest: float, tick: Tick, work: Work
) -> bool:
    """A feed is, if it has no part in other messages that claim another place at the same time.

    That is remembered, since the others may fall silent first, and learning is told. A feed may
    also be behind if it is so with other aircraft, or if its copies have never come together with
    other feeds', unless it brought these bytes before itself.
    """
    reception, sent, _ = arrival
    row, feeds = reception.receiver, tick.feeds
    key = memos.under(memos.root_of(int(np.int64(reception.head))), _feed_of(reception))
    body, rivalled, index = int(np.int64(reception.body)), False, aircraft.newest
    while index != NONE:
        message = sky.messages[index]
        index, later_s = message.older, message.claim.time - sent
        if abs(later_s) < SETTLE_S and _are_apart(aircraft, body, message.body, later_s):
            copies = sky.copies[message.copies : message.copies + message.count]
            if _has_brought(copies, reception) or _step(copies, reception, tick.clocks) == AGAIN:
                memos.write(sky.memos, sky.spare_memos, key, 0, tick.now)
                return False
            rivalled |= abs(later_s) < _AT_ONCE_S
    if rivalled or _was_rivalled(aircraft, sky, reception, latest, work):
        memos.write(sky.memos, sky.spare_memos, key, 1, tick.now)
    untimed = row >= len(feeds) or feeds[row].spread_s >= UNKNOWN_SPREAD_S
    untimed = (
        not recurrence.covers(aircraft, latest)
        if untimed
        else sent - latest < _FALLING_BACK * feeds[row].behind_s
    )
    alone = aircraft.last_stamp.receiver == row and aircraft.changed_hands < latest + SAME_S
    return bool((untimed and not alone) or memos.read(sky.memos, key, tick.now))


@inner
def _feed_of(copy: Record) -> int:
    return int(np.int64(copy.receiver)) << 16 | int(np.int64(copy.connection))


@inner
def _was_rivalled(aircraft: Aircraft, sky: Sky, reception: Record, time: float, work: Work) -> bool:
    """Whether these bytes first came between two claims of one other, steady track."""
    first = chains.read_numbered(sky.pages, aircraft, time - SETTLE_S, work.cursor, work.entries)
    entries, key = work.entries[first:], chains.key_of(reception.head, reception.body)
    own = before = after = math.nan  # a message with no `seq` has no time that is sure enough
    earlier = later = NONE
    for entry in entries:
        own = entry.time if entry.key == key and abs(entry.time - time) < SETTLE_S else own
    for entry in entries:
        later_s = entry.time - own
        if abs(later_s) < SETTLE_S and _are_apart(aircraft, key, entry.key, later_s):
            if later_s < 0.0:
                earlier, before = chains.body_of(entry.key), entry.time
            elif later == NONE:
                later, after = chains.body_of(entry.key), entry.time
    return min(earlier, later) != NONE and not _are_apart(aircraft, earlier, later, after - before)


@inner
def _are_apart(aircraft: Aircraft, key: int, other: int, apart_s: float) -> bool:
    """Whether these two claims are further apart than an airliner flies."""
    return _apart_m(aircraft, key, other) > _FAST_M_S * (abs(apart_s) + _IN_STEP_S)


@inner
def _apart_m(aircraft: Aircraft, key: int, other: int) -> float:
    near_lat, near_lon = aircraft.route.lat, aircraft.route.lon
    if math.isnan(near_lat):
        return math.nan
    lat, lon = cpr.decode_near(chains.body_of(key), near_lat, near_lon)
    other_lat, other_lon = cpr.decode_near(chains.body_of(other), near_lat, near_lon)
    if math.isnan(lat + other_lat):
        return math.nan
    return distance_m(to_point(lat, lon, 0.0), to_point(other_lat, other_lon, 0.0))


@inner
def _step(copies: Rows[Copy], reception: Record, clocks: Array) -> int:
    """AGAIN if its counter, or calibrated clocks, agree with its time since one of these copies.

    BEHIND if its own counter shows that it was heard just before one, though it seems later.
    """
    step = UNTOLD
    for copy in copies:
        own, counted_s = copy.receiver == reception.receiver, _counted_s(copy, reception, clocks)
        if abs(counted_s - (reception.server_time - reception.lag_s - copy.heard)) < _IN_STEP_S:
            step = AGAIN
        elif own and -_SILENCE_S < counted_s < SAME_S:
            return BEHIND
    return step


@inner
def _was_heard_at(time: float, copies: Rows[Copy], reception: Record, clocks: Array) -> bool:
    """Whether its counter, set against one of these copies', puts it at this time."""
    found = False
    for copy in copies:
        found |= abs(copy.heard + _counted_s(copy, reception, clocks) - time) < _IN_STEP_S
    return found


@inner
def _counted_s(copy: Copy, reception: Record, clocks: Array) -> float:
    """How long after a copy it was heard, by one counter or by calibrated clocks. Or NaN."""
    reading_s = clock_seconds(reception.clock, reception.flags)
    if copy.receiver == reception.receiver:
        return float(reading_s - copy.reading_s)
    if reception.flags & copy.flags & CLOCKED:
        return timings.counted_s(copy, reception.receiver, reading_s, clocks)
    return math.nan


@inner
def _has_kept_up(aircraft: Aircraft, sky: Sky, arrival: Arrival, latest: float) -> bool:
    """Whether its connection has brought a message that took its `seq` since `latest`."""
    reception, sent, _ = arrival
    last = aircraft.last_stamp
    if (last.receiver, last.connection) == (reception.receiver, reception.connection):
        return aircraft.last_time > latest
    index = aircraft.newest
    while index != NONE:
        message = sky.messages[index]
        copies = sky.copies[message.copies : message.copies + message.count]
        since = message.judged and latest < message.claim.time < sent
        if since and _has_brought(copies, reception):
            return True
        index = message.older
    return False


@inner
def _has_come_back(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, latest: float, work: Work
) -> bool:
    """Whether the claims have left this place since `latest`, and have just led back to it."""
    body, unheard_s = int(np.int64(arrival.reception.body)), arrival.sent - aircraft.last_time
    if not 0.0 < unheard_s < SETTLE_S:
        return False
    first = chains.read_numbered(sky.pages, aircraft, latest, work.cursor, work.entries)
    furthest_m = last_m = 0.0
    for entry in work.entries[first:]:
        if entry.time > latest:
            last_m = _apart_m(aircraft, body, entry.key)
            furthest_m = max(furthest_m, last_m)
    return last_m < FASTEST_M_S * unheard_s and furthest_m > 2.0 * last_m + _WOBBLE_M


@inner
def _has_brought(copies: Rows[Copy], reception: Record) -> bool:
    found = False
    for copy in copies:
        found |= (copy.receiver, copy.connection) == (reception.receiver, reception.connection)
    return found
