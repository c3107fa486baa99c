"""The evidence that the engine keeps about an aircraft: its tracks, and its incident."""

from typing import Annotated, TypeAlias

from skywatch.base.cache import LINE
from skywatch.base.rows import (
    Float32,
    Float64,
    Grid,
    Int32,
    Int64,
    Row,
    Seldom,
    UInt8,
    UInt32,
    dtype_of,
)
from skywatch.core.engine.judging.clearing import Reckoning
from skywatch.core.engine.judging.fingerprint.evidence import Fingerprint
from skywatch.core.engine.judging.timing.dissent import Dissent
from skywatch.core.engine.judging.timing.growth import Growth
from skywatch.core.engine.judging.timing.height import Altitude, Height
from skywatch.core.engine.judging.timing.misfit import Misfit
from skywatch.core.engine.judging.timing.offsets import Offset
from skywatch.core.engine.judging.timing.truth import Truth
from skywatch.core.engine.judging.timing.window import Window
from skywatch.core.engine.sequencing import records as sequencing
from skywatch.core.engine.sequencing.context import SkyOf


class Track(sequencing.Track):
    """With the evidence about its claims."""

    allowed_m: Float32  # the error that its type code has lately declared, if that is large
    unsteady: UInt32  # its count of `messages` at the last one that came from a backlog
    crowd_run: Int32  # credit for messages that three heard, and that came at a fair pace
    crowd_time: Float64  # of the last of them
    in_spot: bool  # it claims a place that several aircraft falsely claim
    growing: bool  # its error is, by its latest arrival times
    reason: UInt8  # the `Reason` of its conviction, until it is cleared
    timing_against: Float32
    timing_resolution_m: Float32
    vertical_resolution_m: Float32  # with that one; infinite if its altitude is not checked
    disputed: Float64  # when arrival times last contradicted it, on however few clocks
    altitude: Altitude
    misfit: Misfit
    # A healthy track's verdicts need nothing from here to the fingerprint but `window.time`.
    window: Window
    growth: Growth
    offset: Offset
    height: Height
    dissent: Dissent
    truth: Truth
    misfit_m: Float64  # the least error that would explain the evidence against it
    onset: Float64  # when, by its conviction, its claims began to be false
    declared: Float64  # when it last declared `allowed_m`
    glitched: Float64  # when claims that left it and came back were last away
    glitches: UInt8  # how many times running they have done so, each soon after the last
    reckoning: Reckoning
    fingerprint: Fingerprint


TRACK = dtype_of(Track, padded_to=5 * LINE)  # rows of 4,096 would all share a few sets of the cache


class Still(Row):
    """The place that an address has claimed since it last moved."""

    x: Float64
    y: Float64
    z: Float64
    since: Float64
    time: Float64
    speed_m_s: Float32  # the least that it can have had on getting there
    messages: Int32
    generation: UInt32  # of the track that last claimed it
    alt_m: Float32


class _Run(Row):
    since: Float64
    time: Float64
    messages: UInt8


_RUN = dtype_of(_Run)


class Strays(Row):
    """An address's frames that belong to no lasting track. See `strays`."""

    wild: _Run
    misplaced: _Run
    x: Float64  # where the last misplaced frame was sent from
    y: Float64
    z: Float64
    error_m: Float64  # the latest that was measured, or else half of the usual hop
    bodies: Annotated[Grid[Int64], 2, 4]  # by parity: the last frames, newest first
    times: Annotated[Grid[Float64], 2, 4]


class Incident(sequencing.Alarm):
    last_began: UInt32
    offset_km: Float32
    clean_s: Float32
    told_radius_km: Float32
    told: Float64
    told_claim: bool
    clean_from: Float64  # the first and the last of the clean verdicts that `clean_s` counts
    clean_at: Float64
    clean_generation: UInt32  # of the track that was clean then
    largest_offset_km: Float32
    paused: bool  # it has been clean since it was last suspect
    renewed: Float64
    level_km: Float32  # its offset then or on opening, or a far lower one since
    at_level: Float64  # when it was last near that
    reason: UInt8  # of its latest suspect verdict
    confirmed: bool  # it has had a reason that `confirms`
    onset: Float64  # when the claims of the latest conviction began to be false
    # Times of messages. They outlast the incident, so that a late verdict cannot repeat it.
    spoofed_from: Float64
    spoofed_until: Float64
    covers_from: Float64
    closed: Float64  # while it is open: when a second look saw it end, if one has
    honest_until: Float64  # of the last clean verdict outside an incident


INCIDENT = dtype_of(Incident)


class Arrears(Row):
    """Spans of a flight whose copies came too late to be evidence. See `arrears`."""

    returned: Float64  # when the newest late copy was sent
    next_returned: Float64  # and the newest of any other receiver's
    left: Float64  # the same for the oldest; 0 if there is none
    next_left: Float64
    receiver: Int32  # whose the newest was
    left_by: Int32
    began: Float64  # the engine's time when a span began to gather; 0 if none is gathering
    grew: Float64  # and when it last did
    since: Float64  # times of sending
    until: Float64
    owed_at: Float64  # the engine's time when a span became owed; 0 if none is
    owed_since: Float64
    owed_until: Float64
    lat: Float32  # where the aircraft then was; NaN unless that is sure to `arrears.NEAR_KM`
    lon: Float32
    doubted: Float64  # the engine's time when a claim last did not follow on from the others
    earliest: Float64  # when its first dated message was sent; 0 if that is unknown
    crowded_since: Float64  # its latest run of messages that a crowd heard
    crowded_until: Float64
    late_clock: Int32  # the first late hearer that had a usable clock, plus one
    had_timed_crowd: bool  # a crowd whose clocks were usable has heard it


class Sighted(Row):
    """The last point of its track, which no claim has moved."""

    time: Float64  # 0 if it has had none
    lat: Float32
    lon: Float32


class Aircraft(sequencing.Aircraft):
    """With its incident, and the evidence that belongs to neither of its tracks."""

    incident: Incident
    lost: bool  # operators have been told that it is unheard
    still: Still
    strays: Strays
    arrears: Seldom[Arrears]
    sighted: Seldom[Sighted]


AIRCRAFT = dtype_of(Aircraft, padded_to=LINE)

Sky: TypeAlias = SkyOf[Aircraft, Track]
