"""The compiled passes that `Intake` makes over a tick's frames."""

import math

import numpy as np

from skywatch.base.cache import prefetch
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.intake import (
    batches,
    cadence,
    drift,
    fixes,
    floods,
    lag,
    queues,
    rate,
    repeats,
    sightings,
    spans,
    stations,
)
from skywatch.core.intake.clock import is_marker, is_time
from skywatch.core.intake.feeds import FEED
from skywatch.core.intake.frames import (
    UNGRADED,
    address_of,
    big_endian,
    body_of,
    grade_of_nacp,
    has_position,
    hash_of,
    head_of,
    is_identification,
    is_position_message,
)
from skywatch.core.intake.merging import is_merged
from skywatch.core.intake.quarantine import Reason, impose
from skywatch.core.intake.records import (
    AFTER_POSITION,
    BACKLOG,
    CLOCKED,
    EXCESS,
    GPS_CLOCK,
    HEARSAY,
    NO_NACP,
    YOUNG,
)

YOUNG_S = 1.0

_OLDEST_BURST_S = 600.0
_UNTRIED_LAG_S = 0.3
_SQUITTER_EVERY_S = 19.0  # every fourth of an aircraft's, since it sends one in about 5 s
_WITNESSES = 3  # feeds that each is passed on from, so that one or two cannot rename an aircraft
_FEED_BYTES = FEED.itemsize
_AHEAD = 24  # listed frames, whose rows are fetched meanwhile
_NOTES_AHEAD = 12

TOLD = np.dtype(
    [("key", "i8"), ("time", "f8"), ("feeds", "i4", _WITNESSES), ("count", "i4")], align=True
)
_OTHER, _POSITION, _IDENTIFICATION = range(3)
_BY_COUNTER = 2
"""In `unplaced`: a burst hides how long ago the last position was sent, so its counter tells."""
NOTE = np.dtype(
    [
        ("row", "u4"),  # of its frame
        ("passed", "i4"),  # frames since the last note that show listening
        ("epoch", "i4"),
        ("place", "i4"),
        *((name, "u1") for name in ("kind", "flags", "unplaced")),
        ("is_inside", "?"),  # its flush, with a Mode S frame on either side
    ],
    align=True,
)
"""What the first pass over the frames tells the others. Most frames have none: other frames from
the middle of a flush are only counted."""


@kernel
def classify(
    frames: Array, notes: Array, known: Array, fed: Array, keeps_nacp: bool
) -> tuple[int, int, int, int, int]:
    """Returns how many notes, feeds, positions, identifications and unplaced frames there are."""
    count = feeds = positions = identifications = unplaced = passed = 0
    last, is_witness, is_late = _shortlist(frames, notes) - 1, True, False
    for place, listed in enumerate(notes[: last + 1]):
        fixes.warm(known, frames[notes[np.uint64(min(place + _AHEAD, last))].row])
        frame, is_inside, passed = frames[listed.row], listed.is_inside, passed + listed.passed
        if not is_inside:
            feeds, is_known = max(feeds, frame.receiver + 1), frame.receiver < len(fed)
            is_witness = not is_known or _is_witness(fed[frame.receiver], frame)
            is_late = is_known and 0.0 < fed[frame.receiver].live < frame.server_time - lag.LIVE_S
        elif not is_late and fixes.is_routine(known, frame, is_witness):
            passed += _shows_listening(frame)
            continue
        note = notes[count]
        note.kind, note.unplaced = _OTHER, False
        if frame.length == 14 and is_position_message(frame.data):
            note.kind, positions = _POSITION, positions + 1
            fixes.note_position(known, frame, is_witness)
        else:
            note.unplaced = fixes.is_unplaced(known, frame, is_witness, keeps_nacp)
            if is_late and not note.unplaced:
                note.unplaced = _BY_COUNTER * fixes.is_aloft(known, frame, is_witness)
            unplaced += note.unplaced > 0
            if frame.length == 14 and is_identification(frame.data):
                note.kind, identifications = _IDENTIFICATION, identifications + 1
            elif is_inside and not note.unplaced:
                passed += _shows_listening(frame)
                continue
        note.row, note.passed, note.epoch, note.flags = listed.row, passed, lag.NO_EPOCH, 0
        if note.unplaced and fixes.is_intent(known, frame, is_witness):
            note.flags = NO_NACP
        count, passed = count + 1, 0
    return count, feeds, positions, identifications, unplaced


@inner
def _shortlist(frames: Array, notes: Array) -> int:
    """Begin a note for each frame that names its aircraft, or is at an end of its flush."""
    count, passed, follows, last = 0, 0, False, len(frames) - 1
    for row, frame in enumerate(frames):  # with no branch, since none could be predicted
        after, note = frames[np.uint64(min(row + 1, last))], notes[np.uint64(count)]
        is_same = (frame.receiver == after.receiver) & (frame.server_time == after.server_time)
        is_inside = follows & is_same & (after.length >= 7) & (row < last)
        note.row, note.passed, note.is_inside = row, passed, is_inside
        is_listed = fixes.names_aircraft(frame) | (not is_inside)
        count, passed = count + is_listed, (passed + _shows_listening(frame)) * (not is_listed)
        follows = is_same & (frame.length >= 7)
    return count


@inner
def _is_witness(feed: Record, frame: Record) -> bool:
    return bool(not feed.on_probation and frame.server_time >= feed.quarantine.until)


@inner
def _shows_listening(frame: Record) -> bool:
    """Heartbeats are Mode A/C frames, and so is much of the noise from a radio with no antenna."""
    return bool((frame.length >= 7) & (not is_marker(frame.clock)))


@inner
def _key_of(frame: Record) -> int:
    return sightings.key_of(address_of(frame.data))


@kernel
def follow_feeds(
    frames: Array,
    notes: Array,
    start: int,
    feeds: Array,
    radios: Array,
    table: Array,
    regions: Array,
    used: Array,
) -> int:
    """Returns the place of the first note for which the sightings have no room, or else the end."""
    fetched, last = -1, len(notes) - 1
    for place in range(start, len(notes)):
        ahead = notes[np.uint64(min(place + _NOTES_AHEAD, last))]
        coming, note = frames[ahead.row], notes[np.uint64(place)]
        if coming.receiver != fetched:
            fetched = coming.receiver
            prefetch(feeds[np.uint32(fetched)], 0, _FEED_BYTES)
        sightings.warm(table, regions[np.uint32(fetched)], _key_of(coming) * (ahead.kind > _OTHER))
        frame, reading_s = frames[note.row], math.nan
        feed, region = feeds[np.uint32(frame.receiver)], regions[np.uint32(frame.receiver)]
        if not sightings.make_room(table, used, region, feed.seen):
            return place
        spans.note_rest_of_flush(feed.pace, feed.batch, frame.server_time, note.passed)
        if _shows_listening(frame):
            spans.note_arrival(feed.pace, frame.server_time, batches.period_s(feed.batch))
            note.place = batches.note_frame(feed.batch, frame.server_time)
            if is_time(frame.clock):
                reading_s = _follow_counter(frame, feed, radios[frame.receiver], note)
        if note.kind > _OTHER:
            sighting = _sighting_of(frame, feed, table, region)
            note.flags = _meter(
                frame, feed, sighting, reading_s if note.kind == _POSITION else -1.0
            )
        if note.unplaced:
            sighting = _sighting_of(frame, feed, table, region)
            is_quiet = reading_s > 0 and not reading_s <= sighting.reading_s + fixes.UNPLACED_S
            is_wanted = sighting.key != 0 and (is_quiet or note.unplaced != _BY_COUNTER)
            if not (is_wanted and floods.admit_unplaced(feed.seen, sighting, frame.server_time)):
                note.unplaced = 0
            elif frame.length == 14 and grade_of_nacp(body_of(frame.data)) == UNGRADED:
                is_first = sighting.placed and reading_s < sighting.reading_s + fixes.UNBROKEN_S
                note.flags, sighting.placed = AFTER_POSITION * is_first, False
    return len(notes)


@inner
def _follow_counter(frame: Record, feed: Record, radios: Array, note: Record) -> float:
    """Returns the counter in seconds, or NaN if it is stuck."""
    track, time, was_gps = feed.track, frame.server_time, feed.track.gps
    reading_s = lag.read(track, frame.clock, time)
    if math.isnan(reading_s):
        return reading_s
    if track.gps != was_gps:
        _doubt(feed)
    if is_merged(feed.merging, radios, reading_s, time):
        impose(feed.quarantine, Reason.MERGED, time)
    was_wrong = feed.rate.wrong
    if not was_wrong:
        before, epoch = track.epoch, lag.follow(track, feed.cadence, reading_s, time)
        note.epoch = lag.NO_EPOCH if feed.drift.wrong else epoch
        if track.epoch != before and not rate.seems_fast(feed.rate):
            if not feed.drift.wrong:
                spans.end_span(feed.pace)
            if before and feed.rate.proven and lag.has_leapt(track):
                _doubt(feed)
    if rate.note_frame(feed.rate, feed.cadence, reading_s, time):
        excused = queues.excuses_rate(track.queue, track.adopted, time)
        drift.note_offset(feed.drift, feed.cadence, time - reading_s, time, excused)
    if was_wrong and not feed.rate.wrong and not cadence.is_regular(feed.cadence):
        lag.forget(track)  # or else it had a queue all along, and its floor stands
    return reading_s


@inner
def _doubt(feed: Record) -> None:
    rate.doubt(feed.rate)
    drift.doubt(feed.drift)
    feed.cadence.steps = 0.0


@inner
def _sighting_of(frame: Record, feed: Record, table: Array, region: Record) -> Record:
    """The feed's row for the frame's address. It is an empty one if the feed may have no more."""
    key, time = _key_of(frame), frame.server_time
    sighting = sightings.find(table, region, key)
    if not sighting.key and not floods.admit_address(feed.seen, sighting, key, time):
        impose(feed.quarantine, Reason.ADDRESS_FLOOD, time)
    return sighting


@inner
def _meter(frame: Record, feed: Record, sighting: Record, reading_s: float) -> int:
    """The flags for its turn and its feed's limits. `reading_s` is -1 if it is no position."""
    key, time = sighting.key, frame.server_time
    if not key:
        feed.seen.time = time
        return EXCESS
    turn = 0
    if reading_s != -1.0:
        turn = _count(frame, feed, sighting, reading_s)
        sighting.placed |= has_position(body_of(frame.data))
        rate.note_step(feed.rate, reading_s - sighting.reading_s)
        cadence.note_step(feed.cadence, reading_s - sighting.reading_s)
        sighting.reading_s, feed.seen.time, feed.seen.address = reading_s, time, key & 0xFFFFFF
    flags = floods.admit_copy(feed.seen, sighting, time, is_time(frame.clock))
    if flags == EXCESS:
        impose(feed.quarantine, Reason.COPY_FLOOD, time)
    return flags | turn


@inner
def _count(frame: Record, feed: Record, sighting: Record, reading_s: float) -> int:
    if is_marker(frame.clock):
        return 0
    body = body_of(frame.data)
    is_next = feed.seen.address == sighting.key & 0xFFFFFF
    return repeats.count(sighting.last, feed, frame, body, reading_s, is_next)


@kernel
def pick(
    frames: Array,
    notes: Array,
    feeds: Array,
    told: Array,
    receptions: Array,
    squitters: Array,
    unplaced: Array,
) -> tuple[int, int]:
    """Fills in every reception. Returns how many squitters and unplaced frames are passed on."""
    picked = named = kept = 0
    for note in notes:
        frame = frames[note.row]
        feed, lag_s, flags = feeds[np.uint32(frame.receiver)], 0.0, HEARSAY
        if _shows_listening(frame):
            lag_s, flags = _judge(frame, feed, note)
            if not flags & BACKLOG:
                feed.live = frame.server_time
            if frame.server_time < feed.quarantine.until:
                merged = feed.quarantine.reason == Reason.MERGED.value
                lag_s, flags = (0.0, HEARSAY) if merged else (lag_s, flags | HEARSAY)
            if flags & HEARSAY:
                spans.end_span(feed.pace)
            else:
                is_backlog = flags & BACKLOG != 0
                spans.extend_span(feed.pace, feed.batch, frame.server_time, lag_s, is_backlog)
        if note.unplaced and (note.unplaced != _BY_COUNTER or flags & BACKLOG):
            _copy(frame, lag_s, flags | note.flags & (AFTER_POSITION | NO_NACP), unplaced[kept])
            if frame.length == 7:  # what follows it may be left from another frame
                unplaced[kept].body = big_endian(frame.data, 4, 7) << 32
            kept += 1
        if note.kind == _POSITION:
            young = YOUNG if feed.connected and frame.server_time < feed.connected + YOUNG_S else 0
            flags |= note.flags & ~(BACKLOG if flags & CLOCKED else 0)  # a counter knows better
            _copy(frame, lag_s, flags | young, receptions[picked])
            receptions[picked].id, picked = frame.id, picked + 1
            stations.note_clock(feed.likeness, frame.clock)
        elif note.kind == _IDENTIFICATION and not flags & HEARSAY:
            squitter, named = squitters[named], named + 1
            squitter.server_time, squitter.receiver = frame.server_time, frame.receiver
            squitter.head, squitter.body = head_of(frame.data), body_of(frame.data)
    return _keep_untold(squitters[:named], feeds, told), kept


@inner
def _judge(frame: Record, feed: Record, note: Record) -> tuple[float, int]:
    track, time, epoch = feed.track, frame.server_time, note.epoch
    lag_s = lag.lag_of(track, frame.clock, time, epoch)
    if rate.seems_fast(feed.rate):
        lag_s = math.nan
    elif epoch != lag.NO_EPOCH and lag.is_racing(track):
        # The newest frame so far dates the others. That can order them, but is no evidence.
        lag_s = lag.lag_of(track, frame.clock, time, track.epoch)
        return (_stored(lag_s) if lag_s < _OLDEST_BURST_S else 0.0), BACKLOG
    elif rate.is_untried(feed.rate):
        newest_lag_s = time - max(track.newest, feed.rate.reading_s) - track.floor
        lag_s = math.nan if newest_lag_s > _UNTRIED_LAG_S else lag_s  # as a slow counter's would be
    if math.isnan(lag_s):
        young = YOUNG * lag.may_have_stepped(track, epoch)
        overdue = batches.is_overdue_first(feed.batch, feed.connected + lag.LIVE_S)
        if spans.in_burst(feed.pace) or (overdue and feed.connected and not frame.clock):
            return 0.0, BACKLOG | young
        return _stored(batches.lag_of(feed.batch, note.place, time)), young
    flags = CLOCKED | (GPS_CLOCK if track.gps else 0) | (BACKLOG if lag_s > lag.LIVE_S else 0)
    return _stored(lag_s), flags | YOUNG * lag.may_hide_step(track, lag_s, time)


@inner
def _stored(lag_s: float) -> float:
    return math.floor(lag_s * spans.STEPS_PER_S + 0.5) / spans.STEPS_PER_S


@inner
def _copy(frame: Record, lag_s: float, flags: int, reception: Record) -> None:
    reception.receiver = frame.receiver
    reception.server_time, reception.clock = frame.server_time, frame.clock
    reception.head, reception.body = head_of(frame.data), body_of(frame.data)
    reception.signal, reception.lag_s, reception.flags = frame.signal, lag_s, flags


@inner
def _keep_untold(squitters: Array, feeds: Array, told: Array) -> int:
    """Leave out those of which enough were passed on lately. Returns how many stay."""
    for squitter in squitters:
        prefetch(told[_told_key(squitter, feeds) >> 40 & len(told) - 1], 0, 1)
    count = 0
    for place, squitter in enumerate(squitters):
        key = _told_key(squitter, feeds)
        last = told[key >> 40 & len(told) - 1]
        if last.key != key or squitter.server_time - last.time >= _SQUITTER_EVERY_S:
            last.key, last.time, last.count = key, squitter.server_time, 0
        if last.count < _WITNESSES and squitter.receiver not in last.feeds[: last.count]:
            last.feeds[last.count], squitters[count] = squitter.receiver, squitters[place]
            last.count, count = last.count + 1, count + 1
    return count


@inner
def _told_key(squitter: Record, feeds: Array) -> int:
    """Newcomers take the next row."""
    key = hash_of(np.int64(squitter.head).item(), np.int64(squitter.body).item())
    return int(key + (feeds[squitter.receiver].on_probation << 40))


@kernel
def tell_spans(feeds: Array, now: float, out: Array) -> int:
    count = 0
    for row, feed in enumerate(feeds):
        if not feed.track.epoch or feed.rate.wrong or feed.drift.wrong:
            spans.mind_flow(feed.pace)
        if spans.tell_span(feed.pace, feed.track.disorder_s, now, out[count]):
            out[count].receiver = row
            count += 1
    return count
