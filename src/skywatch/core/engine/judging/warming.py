"""Fetches the sky's rows ahead of their use. Nothing here changes a result.

At peak the sky is several times the size of the cache, and following its lists one row at a time
left the engine waiting on memory for two thirds of its time. So between two visits, the lists of
the next few aircraft are each followed one step. Fetching for many at once would overrun the
processor's queue, and the first rows would be gone again before their turn.
"""

from typing import Final

from skywatch.base.cache import LINE, offset_of, prefetch
from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.judging.context import WALKS, Output, Tick, Walk, Work
from skywatch.core.engine.judging.fingerprint.evidence import FINGERPRINT
from skywatch.core.engine.judging.records import AIRCRAFT, TRACK, Sky, Track
from skywatch.core.engine.judging.timing import steady
from skywatch.core.engine.outcome import VERDICT
from skywatch.core.engine.sequencing.history.pages import PAGE
from skywatch.core.engine.sequencing.records import NONE, SETTLE_S, Message
from skywatch.core.engine.sequencing.warming import (
    COPY_BYTES,
    MESSAGE_BYTES,
    warm_copies,
    warm_feeds,
)
from skywatch.core.model.clocks import CLOCK

_CURSORS_AT, _LATE_AT = offset_of(AIRCRAFT, "cursors"), offset_of(AIRCRAFT, "late_verdicts")
_TAIL_AT, _AIRCRAFT_BYTES = offset_of(AIRCRAFT, "adrift_at") // LINE * LINE, AIRCRAFT.itemsize
_WINDOW_AT, _FINGERPRINT_AT = offset_of(TRACK, "window"), offset_of(TRACK, "fingerprint")
_STANDING_AT, _HEIGHT_AT = offset_of(TRACK, "corroborated"), offset_of(TRACK, "height")
_TRUTH_AT = offset_of(TRACK, "truth")
_TALLY_AT = _FINGERPRINT_AT + offset_of(FINGERPRINT, "tally")
_RIVALS_AT = _FINGERPRINT_AT + offset_of(FINGERPRINT, "rivals")
_DATA_AT = offset_of(PAGE, "data")
_CLOCK_BYTES, _VERDICT_BYTES = CLOCK.itemsize, VERDICT.itemsize
_OFTEN = 0.3
_FIRST_COPIES = 16  # as many as leave marks, or are timed

LEAD: Final = 10
"""Visits, between the first fetch for an aircraft and its own."""


@inner
def warm_after(sky: Sky, slots: Array, place: int, tick: Tick, work: Work, out: Output) -> None:
    """Take one more step for each of the `LEAD` aircraft that are visited after this place.

    Together they fetch what it takes to judge its newest message, and to settle its oldest.
    """
    if place + LEAD < len(slots):
        _warm_rows(sky, slots[place + LEAD])
    if 0 <= place + LEAD - 1 < len(slots):
        _begin(sky, slots[place + LEAD - 1], work.walks[(place + LEAD - 1) % WALKS])
    if 0 <= place + 1 < len(slots):
        _finish(sky, slots[place + 1], work.walks[(place + 1) % WALKS], tick)
    for ahead in range(max(place + 2, 0), min(place + LEAD - 1, len(slots))):
        if work.walks[ahead % WALKS].next != NONE:
            _step(sky, slots[ahead], work.walks[ahead % WALKS], tick)
    prefetch(out.verdicts[out.counts[0].verdicts :], _VERDICT_BYTES, 3 * _VERDICT_BYTES)


@inner
def _begin(sky: Sky, slot: int, walk: Walk) -> None:
    aircraft = sky.aircraft[slot]
    walk.next, walk.judged, walk.unjudged, walk.timed = aircraft.newest, 0, NONE, NONE
    prefetch(sky.messages[max(aircraft.newest, 0)], 0, 2 * LINE)
    prefetch(sky.pages[max(aircraft.pages[0], 0)], 0, 1)
    prefetch(aircraft.marks[aircraft.next_mark :], 0, 2 * LINE)


@inner
def _step(sky: Sky, slot: int, walk: Walk, tick: Tick) -> None:
    index, track = walk.next, sky.tracks[slot, 0]
    message = sky.messages[index]
    walk.next, walk.judged = message.older, walk.judged + message.judged
    prefetch(sky.messages[max(message.older, 0)], 0, LINE + 1)
    if not message.judged:
        walk.unjudged = index
        prefetch(message, 2 * LINE, MESSAGE_BYTES)
        warm_copies(message, sky.copies)
    elif message.claim.time + SETTLE_S <= tick.now:
        walk.timed = index if _warm_settling(message, track, sky.copies) else walk.timed
    elif walk.judged == 1:  # it may be sampled
        prefetch(message, 2 * LINE, MESSAGE_BYTES)
        if tick.teaches and message.share > _OFTEN:
            prefetch(track, _TRUTH_AT, _TRUTH_AT + LINE)
            warm_copies(message, sky.copies)


@inner
def _finish(sky: Sky, slot: int, walk: Walk, tick: Tick) -> None:
    """The copies have come by now, and name their receivers' rows."""
    page = sky.pages[max(sky.aircraft[slot].pages[0], 0)]
    prefetch(page, _DATA_AT + page.used, _DATA_AT + page.used + 1)
    if walk.unjudged != NONE:
        message = sky.messages[walk.unjudged]
        end = message.copies + min(message.count, _FIRST_COPIES)
        warm_feeds(sky.copies[message.copies : end], tick.feeds)
    if walk.timed != NONE:
        message = sky.messages[walk.timed]
        end = message.copies + message.count
        for copy in sky.copies[max(message.copies, end - _FIRST_COPIES) : end]:
            if copy.receiver < len(tick.clocks):
                prefetch(tick.clocks[copy.receiver], 0, _CLOCK_BYTES)


@inner
def _warm_rows(sky: Sky, slot: int) -> None:
    aircraft, track, other = sky.aircraft[slot], sky.tracks[slot, 0], sky.tracks[slot, 1]
    prefetch(aircraft, 0, _CURSORS_AT + LINE)
    prefetch(aircraft, _LATE_AT, _LATE_AT + 1)
    prefetch(aircraft, _TAIL_AT, _AIRCRAFT_BYTES)
    prefetch(track, 0, _WINDOW_AT + LINE)
    prefetch(track, _HEIGHT_AT, _HEIGHT_AT + LINE)
    prefetch(track, _FINGERPRINT_AT, _TALLY_AT + LINE)
    prefetch(other, 0, 1)
    prefetch(other, _STANDING_AT, _STANDING_AT + LINE)


@inner
def _warm_settling(message: Message, track: Track, copies: Rows[Copy]) -> bool:
    """Returns whether it will be timed."""
    prefetch(message, 2 * LINE, MESSAGE_BYTES)
    timed = steady.is_wanted(track, message.claim.time)
    tallied = message.claim.time >= track.fingerprint.rest_until
    count = message.count if timed or tallied else min(message.count, _FIRST_COPIES)
    prefetch(copies[message.copies], 0, count * COPY_BYTES)
    if timed:
        prefetch(track, _WINDOW_AT + LINE, _TRUTH_AT)
    if tallied:
        prefetch(track, _TALLY_AT + LINE, _RIVALS_AT + LINE)
    return timed
