"""The traffic that scorers pass to learning. It can be lost at no cost to any verdict.

Its rows cross the network, so they are narrow: half a metre is fine enough for a position.
"""

from collections.abc import Sequence
from typing import Annotated, Final, NamedTuple

import numpy as np
from numpy.lib.recfunctions import repack_fields

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.base.rows import (
    Float32,
    Float64,
    Int16,
    Int32,
    Row,
    Rows,
    UInt8,
    UInt16,
    UInt32,
    dtype_of,
)
from skywatch.core.engine.judging.fingerprint.tally import TALLY
from skywatch.core.intake.records import RECEPTION

DOUBTED: Final = 1
"""Its claim must not be believed: it began with a jump, or there is evidence against it."""
SUSPECT: Final = 2
JUMPED: Final = 4
"""Its track began with a jump within the last minute, has lasted, and has not been cleared."""
VERIFIED: Final = 8
"""Arrival times confirm its claim."""
HEIGHTLESS: Final = 16
"""It sent no pressure altitude, so the height of its claim may be kilometres out."""
FOR_LATE: Final = 32
"""It was taken only because a copy came late, so it is no fair sample of delays."""
FOR_ZONES: Final = 64
"""It was taken only because its track is in trouble, so it is no part of any receiver's `share`."""

FASTEST_S: Final = 0.03
"""Only differences between delays can be measured, so the fastest feeds are taken to have this."""
SLOW_S: Final = 0.6
"""A feed with more delay misses the prompt samples, so it gets its whole share of settled ones."""


class Sample(Row):
    time: Float64
    x: Float32  # the claim, ECEF metres
    y: Float32
    z: Float32
    true_x: Float32  # the best guess at the truth
    true_y: Float32
    true_z: Float32
    true_radius_m: Float32  # infinite if there is none
    aircraft: UInt32
    first: Int32  # its copies are `copies[first : first + count]`
    velocity: Annotated[Rows[Int16], 3]  # of the claimed track, ECEF metres a second
    count: UInt16
    hearers: UInt16  # copies that were no hearsay, sampled or not
    standing: UInt16  # the flags above


SAMPLE = dtype_of(Sample)


class SampledCopy(Row):
    reading_s: Float64  # the receiver's clock; NaN if it has none
    receiver: Int32
    late_ms: Int16  # `server_time - lag_s`, less the time of sending
    connection: UInt16
    signal: UInt8
    flags: UInt8  # a reception's. Hearsay is sampled too, so that it can earn its return.


SAMPLED_COPY = repack_fields(dtype_of(SampledCopy))  # padding would add a third


class Outvoted(Row):
    """A witness to a message that lay off the crowd's track, while that track went on."""

    receiver: Int32
    aircraft: UInt32


OUTVOTED = dtype_of(Outvoted)

SIGHTING: Final = np.dtype([("lat", "f4"), ("lon", "f4"), ("alt_m", "f4")])
"""About where an aircraft is that makes no claim worth believing. Its height may be NaN."""


class Samples(NamedTuple):
    """Decoded messages, with about as many copies as each receiver's `share` asks for."""

    messages: Array  # SAMPLE
    copies: Array  # SAMPLED_COPY


class Training(NamedTuple):
    """One tick's samples."""

    prompt: Samples  # sent with the next message's verdict
    settled: Samples  # a fifth as many but for slow feeds, sent once late copies are in
    tallies: Array  # TALLY: who heard a track and who did not, over a few seconds
    outvoted: Array = np.zeros(0, OUTVOTED)
    copies: Array = np.zeros(0, RECEPTION)  # as intake gave them, of messages picked by their bytes
    sightings: Array = np.zeros(0, SIGHTING)


def sightings_in(no_fix: Array, tracks: Array) -> Array:
    """Track points, and since those need clocks, the middle of each listing's hearers."""
    no_fix = no_fix.compress(no_fix["corroborated"])
    by_hearers = no_fix[["route_true_lat", "route_true_lon", "altitude_m"]].astype(SIGHTING)
    return np.append(tracks[["lat", "lon", "altitude_m"]].astype(SIGHTING), by_hearers)


def joined(trainings: Sequence[Training]) -> Training:
    prompt, settled, *rest = zip(*trainings, strict=True)
    return Training(_joined(prompt), _joined(settled), *map(join, rest))


def _joined(parts: Sequence[Samples]) -> Samples:
    messages, copies = map(join, zip(*parts, strict=True))
    messages["first"] = np.cumsum(messages["count"]) - messages["count"]
    return Samples(messages, copies)


def no_training() -> Training:
    nothing = Samples(np.zeros(0, SAMPLE), np.zeros(0, SAMPLED_COPY))
    return Training(nothing, nothing, np.zeros(0, TALLY))
