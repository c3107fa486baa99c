"""What tracking remembers of each aircraft."""

from typing import Annotated, Final, NamedTuple

from skywatch.base.cache import LINE
from skywatch.base.jit import Array
from skywatch.base.rows import (
    Float32,
    Float64,
    Int16,
    Int32,
    Int64,
    Row,
    Rows,
    UInt8,
    UInt16,
    dtype_of,
)
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.judging.timing.mirror import Layout
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.engine.sequencing.records import Vote
from skywatch.core.engine.tracking.flight import Flight

MOST_HEARERS: Final = 8
UNCHECKED: Final = 1
CLEAN: Final = 2
MOST_COPIES: Final = 10
"""Of one frame; the first to arrive are used."""
MOST_OPEN_FRAMES: Final = 24
LOST_M: Final = 25_000.0
"""A flight whose radius is larger than this is given up."""


class Hearer(Row):
    """A receiver that hears the aircraft, and no position from it."""

    time: Float64  # 0 if this seat is free
    receiver: Int32
    connection: UInt16  # the one whose frames count, since each of its connections brings them all


class Figure(Row):
    """An aircraft's NIC or its NACp, and any poll on whether that has changed."""

    since: Float64  # when it came to have its grade
    polled: Float64  # when the poll opened; 0 if none is open
    receivers: Annotated[Rows[Int32], MOST_HEARERS]
    grades: Annotated[Rows[UInt8], MOST_HEARERS]  # the latest that each of those gave
    voters: UInt8
    grade: UInt8
    was_good: bool  # at some time in this flight


class Followed(Row):
    """A row of a hash table. A position needs only its first cache line."""

    key: Int32  # 1 more than the address; 0 if the row is free
    first_receiver: Int32
    touched: Float64  # the engine's time at its last frame
    placed: Float64  # when it last sent a position
    fix_time: Float64  # of its last verdict that gave a place to believe
    callsign: Int64
    lat: Float32  # that place; NaN if there has been none
    lon: Float32
    census: Int32  # the last that counted it
    evidence: Float32  # of having no fix
    belief: UInt8  # CLEAN or UNCHECKED if that place is its own claim, else 0
    corroborated: bool  # two receivers have heard it
    listed: bool  # as having no fix, and it has sent no position since
    recovered: bool  # it has been listed before
    suspect: bool  # its last verdict named an incident
    usual_nic: UInt8  # a position with this grade says nothing new; UNGRADED if any may
    last_altitude_m: Int16  # at `fix_time`; 0 if it gave none
    census_time: Float64  # `fix_time`, `lat` and `lon` as the last census found them
    census_lat: Float32
    census_lon: Float32
    lat_per_s: Float32  # how it moved between the last two
    lon_per_s: Float32
    since: Float64  # when it began to give no position
    heard: Float64  # when it sent the last frame that was evidence
    told: Float64  # and the last that it was listed for
    squittered: Float64  # and the last that was ADS-B
    heard_s: Float32  # for how long it has been heard since, with no position
    altitude_m: Float32
    hearers: Annotated[Rows[Hearer], MOST_HEARERS]
    votes: Annotated[Rows[Vote], 6]
    nic: Figure
    nacp: Figure
    resumed: Float64  # when it began to give positions, after a silence or a loss of its fix
    degraded_since: Float64
    degraded_told: Float64  # the time of its last such listing
    degraded: bool
    leaps: UInt8  # between believed places
    witnesses: UInt8  # as in its last verdict, but kept up only while it has no `usual_nic`


FOLLOWED = dtype_of(Followed, padded_to=LINE)


class Timed(Row):
    """A copy of a tracked aircraft's frame."""

    time: Float64  # when it was sent, as its feed shows
    reading_s: Float64
    head: Int64
    body: Int64
    last_placed: Float64  # when the aircraft last gave a position, and the altitude with it
    last_altitude_m: Float32
    receiver: Int32


TIMED = dtype_of(Timed)


class Frame(Row):
    """One transmission, and its timed copies."""

    time: Float64
    content: Int64  # a hash of its bytes
    altitude_m: Float32  # NaN if it gives none
    count: Int32
    receivers: Annotated[Rows[Int32], MOST_COPIES]
    readings_s: Annotated[Rows[Float64], MOST_COPIES]


class Blamed(Row):
    """A receiver whose clock may be why the aircraft's frames do not fit."""

    time: Float64  # of the last frame that blamed it
    error_m: Float32  # by how much it would have to be out
    receiver: Int32
    strikes: Int32  # the frames that blamed it, less those that bore it out


class Belief(Row):
    altitude_time: Float64  # of the last pressure altitude that it gave; 0 if it has given none
    altitude_m: Float64
    height_seen: Float64  # the last frame with an altitude in use, or a range to spare
    slide_m: Float32  # how far another height would move it, while no range tells its height
    lean_east_m: Float32  # a running mean of how far its altitude moves it from its freest fit
    lean_north_m: Float32
    surer_m: Float32  # and of the sigma that it takes off
    altitude_misfit: Float32  # a running mean of how much better another height fits
    first_altitude_m: Float32  # if it `has_given_altitude` that was too low to be used at once
    has_given_altitude: bool
    has_false_altitude: bool
    has_suspect_altitude: bool  # a false one would have explained its arrival times
    is_spoofed: bool  # so any altitude of its may be false
    has_spare_range: bool  # its last frame had, so an altitude can be checked
    knows_side: bool  # other evidence has ruled out its mirror image
    refusals: Float64  # a fading count of the frames that did not fit
    lead: Float64  # of the first flight, in frames that fitted only one of the two
    searched: Float64  # the time of the last frame that places were sought for
    searched_with: Int32  # and its ranges
    checks: Int32  # frames of three ranges or more that have fitted
    image_m: Float64  # to its mirror image, while its hearers have all stood in one line
    second_m: Float64  # to its second place, until that is ruled out; then 0
    layout: Layout
    blamed: Annotated[Rows[Blamed], MOST_HEARERS]
    flights: Annotated[Rows[Flight], 2]  # the second is a rival that fits as well


BELIEF = dtype_of(Belief)


class Pursuit(Row):
    """A row of a hash table, for an aircraft that is being tracked."""

    key: Int32
    open: Int32  # frames
    touched: Float64
    due: Float64  # when to try for its next point
    beat: Float64  # when that point should come, for one a second
    told: Float64  # the time of its last point
    settled: Float64  # and of the last frame that its belief has taken
    skew_s: Float64  # Unix time less the time of its hearers' island
    skew_copies: Int32
    region: Int32  # whose clocks time its copies
    region_lead: Int32  # rises with each copy that it can time, and falls with the others
    has_open_messages: bool  # it has been given those from before its incident
    frames: Annotated[Rows[Frame], MOST_OPEN_FRAMES]  # oldest first
    belief: Belief


PURSUIT = dtype_of(Pursuit, padded_to=LINE)


class Tick(NamedTuple):
    """What the filters are given, and their scratch space."""

    now: float
    issued: float
    clocks: Array
    copies: Rows[Copy]
    ranges: Rows[Range]
    trials: Rows[Flight]
    previews: Rows[Belief]
    timed: Rows[Timed]
