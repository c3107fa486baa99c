"""What sequencing remembers of messages, tracks and aircraft. Judging extends the last two.

Nothing here is shared between aircraft but storage. That is what lets a replay run one aircraft
alone, and lets shards be split and merged.
"""

from enum import IntEnum
from typing import Annotated, Final

import numpy as np

from skywatch.base.cache import LINE
from skywatch.base.jit import inner
from skywatch.base.rows import (
    Float32,
    Float64,
    Int8,
    Int32,
    Int64,
    Row,
    Rows,
    Seldom,
    UInt8,
    UInt16,
    UInt32,
    dtype_of,
)
from skywatch.core.engine.copies import CLAIM, Claim, Copy
from skywatch.core.engine.sequencing.history.pages import Bookmark, Cursor
from skywatch.core.engine.sequencing.position.motion import Motion

NONE: Final = -1
"""The end of a list, or no track."""
GONE: Final = -1.0
"""The `due` of an aircraft whose slot can be freed."""

MAX_COPIES: Final = 1024
"""Copies of one message that the engine looks at."""
FEW_OPEN: Final = 64
"""An aircraft's open messages are searched one by one, up to this many."""

SETTLE_S: Final = 2.3
"""By this long after it was sent, a message has all the copies that count as evidence."""
GATHERING_S: Final = 0.5
"""For the other copies of a message that came late."""
SLOWEST_COPY_S: Final = 2.0
"""With no fault."""
LONGEST_BATCH_S: Final = 0.6
"""For which a decoder holds frames before it sends them."""
NEXT_SENDING_S: Final = 0.5
"""A copy that is this far from a message's time is nearer to where a repeat would be."""
UNKNOWN_AGE_S: Final = 5.0
"""The `spread_s` of a message from a backlog that no clock dates."""
SURE_S: Final = 0.2
"""A time with less `spread_s` than this tells one message from the next."""
ADRIFT_S: Final = 25.0
"""By which feeds may differ, until learning has dated them all alike."""

_CONVICTION_S = 30.0
_MARKS: Final = 720


class Role(IntEnum):
    """What an open message is waiting for. `triage` explains the second, third and fourth."""

    UNSORTED = 0
    IN_LINE = 1
    PASSED = 2
    CONTESTED = 3
    ANSWERED = 4  # it has its late or outvoted verdict
    UNSHOWN = 5  # it may only be further copies of another: see `repeats`
    CLOSED = 6


class Footing(IntEnum):
    """How far a feed's times can be relied on. A message has that of its best witness."""

    BEHIND = 0  # lately, by more than intake could see
    UNLEARNED = 1
    STEADY = 2
    ZEROED = 3  # of a copy whose time its counter's zero bears out


class Route(Row):
    lat: Float32
    lon: Float32
    true_lat: Float32
    true_lon: Float32


ROUTE = dtype_of(Route)


class Stamp(Row):
    """A message's first copy, on its receiver's raw counter."""

    receiver: Int32
    connection: Int32
    clock: Int64


class Vote(Row):
    callsign: Int64
    time: Float64
    receiver: Int32


class Pace(Row):
    """When a hearer's counter read zero, by the numbered messages of these whole seconds."""

    zero: Float64  # NaN if it has none
    since: UInt32
    until: UInt32
    receiver: Int32
    connection: UInt16


class Message(Row):
    """A search of the open messages needs only the first line, which ends with `claim.time`.

    The last line, from `rank` on, is not needed once the message is judged.
    """

    body: Int64
    older: Int32  # the aircraft's previous open message
    copies: Int32  # the first row of its block
    receiver_bits: Int64  # `bit_of` each copy's receiver, to compare hearers by
    head: UInt32
    spread_s: Float32  # one sigma of `claim.time`
    share: Float32  # the most that calibration wants of any of its copies
    third: Int32  # the third receiver to hear it with its own radio
    count: UInt16
    role: UInt8
    placed: bool  # its order and time are fixed, and it is decoded if it can be
    corroborated: bool  # it has a second witness
    judged: bool  # it has a seq in its own right
    clocked: bool  # a steady counter dates it
    registered: bool  # its bytes have a register
    claim: Claim  # all but the time is NaN until it fits a track or is decoded
    witness: Int32  # the first and the second
    second: Int32
    arrived: Float64  # the engine's time at its first copy
    kept_until: Float64  # it is not settled before this
    track: Int8
    verdict: UInt8
    count_judged: UInt16
    hurried: bool  # it followed its track's last sooner than a transponder can
    prompt: bool  # some copy of it is no backlog
    filed: UInt16  # of a repeat: see `filing`
    generation: UInt32  # of that track
    seq: UInt32
    route: Route
    lead_s: Float32  # see `tracks.fit`, for these four
    blur_s: Float32
    miss: Float32
    fit: Int8
    steady: bool  # it continues a track whose heading leaves no doubt
    count_sorted: UInt16  # how many copies it had when its role was last decided
    overtaken: bool  # a message that arrived after it has a seq
    dissents: bool  # it does not simply continue the crowd's track
    backed: bool  # the crowd is behind it
    footing: UInt8
    repeat: bool  # another message had its bytes
    timed: bool  # its verdicts give its time of sending, and not of arrival
    ranked: bool  # its time proves that all of its register's earlier sendings came before it
    doubtful: bool  # nothing shows it but its aircraft's silence
    first_seen: Float64  # the least `server_time` of its copies
    rank: Float64  # of the copy that gave `claim.time`; lower is better
    stamp: Stamp
    fitted: UInt32  # 1 more than its aircraft's `last_seq` at its last `fit`; 0 if redated
    sending: UInt32  # which of its register's sendings it is, from 1; or 0
    since: Float64  # see `proofs`, for these five
    slack_s: Float32
    counters: UInt8
    prompt_counters: UInt8
    unbroken: bool
    young: bool  # its first copy came on a new connection
    callsign: Int64  # that its first verdict gave
    earliest: Float64  # its `since`, if that cannot be late: see `precedence.take_in`


MESSAGE = dtype_of(Message, padded_to=LINE)


class Hearers(Row):
    times: Annotated[Rows[Float64], 3]  # at which its three latest hearers last heard it
    busy_until: Float64  # when one transponder could have sent all its messages so far
    receivers: Annotated[Rows[Int32], 3]


class Track(Row):
    """A run of claims with no jump in it. An address has two, since addresses get borrowed."""

    generation: UInt32  # 0 for a free track; renewed whenever evidence is discarded
    messages: UInt32
    motion: Motion
    crowd: Hearers
    lat: Float64
    lon: Float64
    alt_m: Float64
    began: Float64
    x: Float32  # of its latest claim, like `lat` and `lon`
    y: Float32
    z: Float32
    paced: Float64  # the soonest that a transponder can have sent its latest claim
    stray_body: Int64  # the last corroborated frame that fitted no track
    stray_time: Float64
    strays: UInt8  # of that parity in a row, since one of it continued this track
    torn: bool  # its latest claim pairs with that frame, in another zone
    corroborated: Int32  # credit for messages with two witnesses
    jumped: bool
    parities: UInt8  # a bit for each parity that has borne its decoding out
    well_heard: Float32  # the share of its recent messages that had two witnesses in the end
    # Judging sets the rest. A track in doubt is neither held for a gap nor trusted to decode.
    leap_m: Float32  # how far it began beyond the reach of the track before it
    convicted: Float64  # when evidence last showed that the claim is false
    clean_since: Float64


class Sharing(Row):
    """Whether several aircraft use an address at once."""

    time: Float64  # of its last corroborated message
    until: Float64  # it counts as shared until then
    doubled: Float64  # when it last changed tracks as one transponder could not
    beside_body: Int64  # the last outvoted stray that came between two of the crowd's
    beside_time: Float64
    generation: UInt32  # of that message's track
    alt_m: Float32  # that it gave
    returns: Float32  # a fading count of returns to a track from somewhere else


class Alarm(Row):
    """All that sequencing knows of an aircraft's incident."""

    began: UInt32  # 0 if none is open


class Aircraft(Row):
    newest: Int64  # open message
    open: Int64
    open_bits: Int64  # `bit_of` each open message, to spare a search of them
    hovering: bool
    registered_until: Float64  # when the last register of its bytes lapses
    last_time: Float64  # of the last message that took a seq in its own right
    last_spread_s: Float64
    last_since: Float64
    sent_by: Float64  # every message that has a seq was surely sent by then
    told_at: Float64  # the engine's time when it last told an `after_seq`
    last_issued: Float64
    last_heard: Float64
    last_copied: Float64  # when a further copy came that may have been of a repeat
    counted_at: Float64  # when a copy with a counter last came
    latest_seen: Float64  # the greatest `first_seen` of any message with a seq
    last_judged: Float64  # the engine's time at its last verdict of any kind
    judged_until: Float64  # the latest `time` that any of its verdicts gives
    slowest_s: Float32  # the longest usual delay among its recent hearers
    last_seq: UInt32
    last_generation: UInt32
    crowd_at: Float64  # the engine's time when the crowd last heard it
    strayed_at: Float64  # when the crowd last heard a message that fitted no track
    doubted_at: Float64
    offences: UInt32  # how often that has happened lately
    next_seq: UInt32
    next_mark: UInt32
    main_generation: UInt32  # of the track that the crowd last heard
    callsign: Int64
    last_callsign: Int64  # that went with `route`
    last_count: UInt8  # of `last_copies`
    last_timed: bool
    last_strong: bool  # its last message had three witnesses
    corroborated: bool  # some message of it had two witnesses
    route: Route
    sharing: Sharing
    incident: Alarm
    last_copies: Annotated[Rows[Copy], 6]  # of the last message that took a seq in its own right
    pages: Annotated[Rows[Int32], 3]  # the newest of each chain of its history
    cursors: Seldom[Annotated[Rows[Cursor], 3]]  # but every message needs the first
    loose_body: Seldom[Annotated[Rows[Int64], 2]]  # by parity: the last that joined no track
    loose_time: Seldom[Annotated[Rows[Float64], 2]]
    loose_clock: Seldom[Annotated[Rows[Int64], 2]]
    loose_corroborated: Seldom[Annotated[Rows[UInt8], 2]]
    doubted: Seldom[Annotated[Rows[Int32], 2]]  # the receivers last outvoted about it
    bookmark: Seldom[Bookmark]
    pages_begun: Seldom[UInt32]
    generations: Seldom[UInt32]
    late_verdicts: Seldom[UInt32]
    votes: Seldom[Annotated[Rows[Vote], 6]]
    late_heard: Seldom[Float64]  # when the last message that got a late verdict was sent
    recurred_at: Seldom[Float64]  # when it was last shown to return to old bytes
    belated_until: Seldom[Float64]  # the last arrival of one that may be well after its time
    marked_by: Seldom[Annotated[Rows[Float64], 6]]  # when each part of the ring was last filled
    forgotten_until: Seldom[Float64]  # marks from before then may have been overwritten
    marks: Seldom[Annotated[Rows[Int64], _MARKS]]  # a ring: see `hearers`
    paces: Seldom[Annotated[Rows[Pace], 12]]
    adrift_at: Seldom[Float64]  # see `redating.note_numbered`, for these three
    behind_at: Seldom[Float64]
    steady_at: Seldom[Float64]
    unordered_at: Seldom[Float64]  # when the last with no shown order came
    unordered_seen: Seldom[Float64]  # `latest_seen` before the last with no shown order
    unproven_until: Seldom[Float64]  # the last arrival of one whose time was not proven
    clear_from: Seldom[Float64]  # none of either kind can have been sent between these two times
    clear_until: Seldom[Float64]


@inner
def is_convicted(track: Track, time: float) -> bool:
    return time - track.convicted < _CONVICTION_S


@inner
def is_adrift(aircraft: Aircraft, time: float) -> bool:
    """Whether its messages from about then may be `ADRIFT_S` out in time, one against another."""
    return time < aircraft.adrift_at + ADRIFT_S


@inner
def is_led_by_slow_feeds(aircraft: Aircraft, time: float) -> bool:
    return time < aircraft.behind_at + ADRIFT_S


@inner
def is_among_proven(aircraft: Aircraft, since: float, until: float) -> bool:
    """Whether all numbered messages that may be from this span have proven times."""
    clear = aircraft.clear_from < since and until < aircraft.clear_until
    return clear or aircraft.unproven_until < since


@inner
def bit_of(value: int) -> int:
    """One of 64 bits, by a hash."""
    return 1 << (value * 0x2545F4914F6CDD1D >> 58 & 63)


BLANK_MESSAGE = np.zeros(1, MESSAGE)
for _name in ("witness", "second", "third", "track", "fit"):
    BLANK_MESSAGE[_name] = NONE
BLANK_MESSAGE["rank"] = BLANK_MESSAGE["slack_s"] = BLANK_MESSAGE["first_seen"] = np.inf
BLANK_MESSAGE["since"] = BLANK_MESSAGE["earliest"] = -np.inf
for _name in CLAIM.names or ():
    BLANK_MESSAGE["claim"][_name] = np.nan
