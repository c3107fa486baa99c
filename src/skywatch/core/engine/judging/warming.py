"""Fetches the sky's rows ahead of their use. Nothing here changes a result.

At peak the sky is several times the size of the cache, and following its lists one row at a time
left the engine waiting on memory for two thirds of its time. Following many aircraft's lists in
step lets those waits overlap. The loops here are short and branch little, since even a prefetch
waits while its address is translated.
"""

from skywatch.base.cache import LINE, offset_of, prefetch
from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.judging.fingerprint.evidence import FINGERPRINT
from skywatch.core.engine.judging.records import AIRCRAFT, TRACK, Sky, Track
from skywatch.core.engine.judging.timing import steady
from skywatch.core.engine.sequencing.history.pages import PAGE
from skywatch.core.engine.sequencing.records import NONE, SETTLE_S, Message
from skywatch.core.engine.sequencing.warming import COPY_BYTES, JUDGED_BYTES, MESSAGE_BYTES

_CURSORS_AT = offset_of(AIRCRAFT, "cursors")
_TAIL_AT, _AIRCRAFT_BYTES = offset_of(AIRCRAFT, "adrift_at") // LINE * LINE, AIRCRAFT.itemsize
_WINDOW_AT, _FINGERPRINT_AT = offset_of(TRACK, "window"), offset_of(TRACK, "fingerprint")
_TALLY_AT = _FINGERPRINT_AT + offset_of(FINGERPRINT, "tally")
_RIVALS_AT = _FINGERPRINT_AT + offset_of(FINGERPRINT, "rivals")
_DATA_AT = offset_of(PAGE, "data")
_DEPTH = 8
_OFTEN = 0.3


@inner
def warm_visits(sky: Sky, slots: Array, cursors: Array, now: float) -> None:
    """What it takes to judge each aircraft's newest message, and to settle its oldest."""
    for slot in slots:
        prefetch(sky.aircraft[slot], 0, _CURSORS_AT + LINE)
        prefetch(sky.aircraft[slot], _TAIL_AT, _AIRCRAFT_BYTES)
        prefetch(sky.tracks[slot, 0], 0, _WINDOW_AT + LINE)
        prefetch(sky.tracks[slot, 0], _FINGERPRINT_AT, _TALLY_AT + LINE)
        prefetch(sky.tracks[slot, 1], 0, 1)
    for place, slot in enumerate(slots):
        aircraft = sky.aircraft[slot]
        cursors[place] = aircraft.newest
        prefetch(sky.messages[max(aircraft.newest, 0)], 0, 1)
        prefetch(sky.pages[max(aircraft.pages[0], 0)], 0, 1)
    for slot in slots:
        page = sky.pages[max(sky.aircraft[slot].pages[0], 0)]
        prefetch(page, _DATA_AT + page.used, _DATA_AT + page.used + 1)
    for depth in range(_DEPTH):
        for place, slot in enumerate(slots):
            if cursors[place] != NONE:
                message = sky.messages[cursors[place]]
                cursors[place] = message.older
                prefetch(sky.messages[max(message.older, 0)], 0, 1)
                if not message.judged:
                    prefetch(message, LINE, MESSAGE_BYTES)
                    _warm_copies(message, sky.copies)
                elif message.claim.time + SETTLE_S <= now:
                    _warm_settling(message, sky.tracks[slot, 0], sky.copies)
                elif depth == 1:  # it may be sampled
                    prefetch(message, LINE, JUDGED_BYTES)
                    if message.share > _OFTEN:
                        _warm_copies(message, sky.copies)


@inner
def _warm_settling(message: Message, track: Track, copies: Rows[Copy]) -> None:
    prefetch(message, LINE, JUDGED_BYTES)
    timed = steady.is_wanted(track, message.claim.time)
    tallied = message.claim.time >= track.fingerprint.rest_until
    if timed or tallied:
        _warm_copies(message, copies)
    if timed:
        prefetch(track, _WINDOW_AT + LINE, _FINGERPRINT_AT)
    if tallied:
        prefetch(track, _TALLY_AT + LINE, _RIVALS_AT + LINE)


@inner
def _warm_copies(message: Message, copies: Rows[Copy]) -> None:
    prefetch(copies[message.copies], 0, message.count * COPY_BYTES)
