"""The witnesses of one tally: those who heard it, and those nearby who listened and did not."""

import math
from typing import Annotated, Final, NamedTuple

import numpy as np

from skywatch.base.bundles import by_reference
from skywatch.base.cache import offset_of, prefetch
from skywatch.base.geo import Point, dot, east_north_up, to_lat_lon
from skywatch.base.jit import Record, inner
from skywatch.base.rows import Float32, Float64, Grid, Int32, Row, Rows, UInt8, UInt32, dtype_of
from skywatch.core.engine.judging.fingerprint.crowd import MOST_LISTED, Crowd, square_of
from skywatch.core.engine.judging.fingerprint.link import band_of, range_km
from skywatch.core.engine.judging.fingerprint.tally import MOST_HEARERS, Tally, mean_level_db
from skywatch.core.engine.judging.listening import Span
from skywatch.core.engine.judging.timing.mirror import across_line
from skywatch.core.model.cells import COVERAGE, OUTCOME_OF_COUNT, WINDOW
from skywatch.core.model.radios import RADIO, RadioState, is_witness

_BEYOND_HORIZON_KM: Final = 110.0
"""A receiver this far out of the claim's reach may still be in reach of its rivals."""

MOST_SILENT: Final = 72
"""Around each place that a panel is gathered for."""

MOST_PLACES: Final = 33

_PROMPT_S: Final = 1.5

_COVERAGE_BYTES, _RADIO_BYTES = COVERAGE.itemsize, RADIO.itemsize
_DELAY_AT, _AHEAD = offset_of(RADIO, "delay_s"), 12

LEVEL: Final = 0
ORDER: Final = 1

HEARD_SOME: Final = -1
"""The outcome of a hearer that may not have listened to every message."""
UNSAMPLED: Final = -2
"""The outcome of a hearer that would have found no seat had it been silent.

Counting it without its silent peers would pull every fit towards the nearest cluster of receivers.
"""


class Witness(Row):
    receiver: Int32
    heard: Int32
    outcome: Int32  # a grade of `heard`, or one of the two values above
    trusted: bool
    say: Float64  # its share of its site's evidence
    reading: Annotated[
        Rows[Float64], 2
    ]  # mean LEVEL in dBFS (NaN if unknown), and lateness for ORDER
    weight: Annotated[Rows[Float64], 2]  # one over each one's variance; 0 if it is of no use
    km: Float64  # as any shade stretches it. This and the next three are of the place last aimed at
    sector: Int32
    band: Int32
    sight: Int32
    sights: Annotated[Rows[UInt8], MOST_PLACES]  # this and the rest are for each place
    kms: Annotated[Rows[Float64], MOST_PLACES]
    error: Annotated[Grid[Float32], 2, MOST_PLACES]  # of each reading
    fit: Annotated[Rows[Float32], MOST_PLACES]  # log-likelihood


WITNESS = dtype_of(Witness)


class Place(Row):
    x: Float64
    y: Float64
    z: Float64
    shift: Int32  # the power that it is fitted at, as a shift of rings
    fit: Float64
    best_fit: Float64  # at the claim's likeliest power or the usual one
    firm_fit: Float64  # `fit`, with less weight on what the model is lastingly wrong about
    common: Annotated[Rows[Float64], 2]  # the part of each reading's error that all hearers share
    common_weight: Annotated[Rows[Float64], 2]


PLACE = dtype_of(Place)


class Survey(Row):
    """The places as columns, which the processor can work on together, and one witness's view."""

    x: Annotated[Rows[Float64], MOST_PLACES]
    y: Annotated[Rows[Float64], MOST_PLACES]
    z: Annotated[Rows[Float64], MOST_PLACES]
    elevation: Annotated[Rows[UInt32], MOST_PLACES]
    bearing: Annotated[Rows[UInt32], MOST_PLACES]


SURVEY = dtype_of(Survey)


@by_reference
class Scratch(NamedTuple):
    panel: Rows[Witness]  # hearers, then the silent
    places: Rows[Place]
    survey: Rows[Survey]


def new_scratch() -> Scratch:
    panel = np.zeros(MOST_HEARERS + 2 * MOST_SILENT, WITNESS)
    return Scratch(panel, np.zeros(MOST_PLACES, PLACE), np.zeros(1, SURVEY))


@inner
def seat_hearers(
    panel: Rows[Witness], tally: Tally, crowd: Crowd, spans: Rows[Span], all_states: bool
) -> int:
    """Start a panel with those who heard, and return how many they are."""
    size = unvouched = 0
    for receiver in tally.receiver[: tally.hearers]:
        _warm(receiver, crowd, spans)
    for slot in range(tally.hearers):
        receiver, heard, measured = tally.receiver[slot], tally.heard[slot], tally.measured[slot]
        radio = crowd.radios[receiver]
        if all_states or is_witness(radio):
            witness = panel[size]
            size += 1
            seat(witness, receiver, heard, _listened(spans[receiver], radio, tally), crowd)
            if measured and radio.steady_since < tally.start:
                read_level(witness, mean_level_db(tally, slot), measured, crowd)
            witness.reading[ORDER] = tally.late_ms[slot] / (1000 * heard)
            witness.weight[ORDER] = 1 / (radio.delay_spread_s * radio.delay_spread_s + 1e-6)
            unvouched += witness.outcome == HEARD_SOME
    if 2 * unvouched > size:  # then so are most of the silent
        for witness in panel[:size]:
            if witness.outcome == HEARD_SOME:
                witness.outcome = UNSAMPLED
    return size


@inner
def seat_silent(
    panel: Rows[Witness],
    seated: int,
    tally: Tally,
    around: Point,
    crowd: Crowd,
    spans: Rows[Span],
    all_states: bool,
) -> int:
    """Add the receivers near a place that listened and heard nothing. Returns the panel's size."""
    lat, lon = to_lat_lon(around)
    square = square_of(lat, lon)
    listed = crowd.listed[crowd.starts[square] : crowd.starts[square + 1]]
    size, height_km = seated, tally.alt_m / tally.messages / 1000
    floor = crowd.masts[listed[-1]].priority if len(listed) == MOST_LISTED else 0
    for receiver in listed[:_AHEAD]:
        _warm(receiver, crowd, spans)
    for place, receiver in enumerate(listed):
        _warm(listed[min(place + _AHEAD, len(listed) - 1)], crowd, spans)
        mast, radio = crowd.masts[receiver], crowd.radios[receiver]
        if mast.priority <= tally.floor or size == seated + MOST_SILENT:
            floor = mast.priority
            break
        if band_of(mast, max(range_km(mast, around) - _BEYOND_HORIZON_KM, 1.0), height_km) < 0:
            continue
        silent = (all_states or is_witness(radio)) and _listened(spans[receiver], radio, tally)
        for other in panel[:seated]:
            silent &= other.receiver != receiver
        if silent:
            seat(panel[size], receiver, 0, True, crowd)
            size += 1
    for witness in panel[:seated]:
        if witness.heard and crowd.masts[witness.receiver].priority <= floor:
            witness.outcome = UNSAMPLED
    return size


@inner
def _warm(receiver: int, crowd: Crowd, spans: Rows[Span]) -> None:
    prefetch(crowd.masts[receiver], 0, 1)
    prefetch(crowd.radios[receiver], _DELAY_AT, _DELAY_AT + 1)
    prefetch(crowd.radios[receiver], _RADIO_BYTES - 1, _RADIO_BYTES)
    prefetch(spans[receiver], 0, 1)


@inner
def seat(witness: Witness, receiver: int, heard: int, listened: bool, crowd: Crowd) -> None:
    prefetch(crowd.coverage[receiver], 0, _COVERAGE_BYTES)
    witness.receiver, witness.say, witness.heard = receiver, crowd.masts[receiver].say, heard
    witness.outcome = OUTCOME_OF_COUNT[min(heard, WINDOW)] if listened else HEARD_SOME
    witness.trusted = crowd.radios[receiver].state == RadioState.TRUSTED.value
    witness.reading[LEVEL] = math.nan
    witness.weight[LEVEL] = witness.weight[ORDER] = 0.0


@inner
def read_level(witness: Witness, level_db: float, copies: int, crowd: Crowd) -> None:
    """Most of a level's error lasts, so more copies add little weight."""
    radio = crowd.radios[witness.receiver]
    spread_db = crowd.coverage[witness.receiver].level_spread_db
    witness.reading[LEVEL] = level_db
    if is_witness(radio) and not math.isnan(radio.gain_db):
        witness.weight[LEVEL] = 1 / (spread_db * spread_db * (0.85 + 0.6 / copies))


@inner
def _listened(span: Span, radio: Record, tally: Tally) -> bool:
    """Nearly all of the tally will do, since slow feeds have not yet vouched for its very end.

    A feed that is behind, with no counter, may have a full buffer and be dropping frames unseen.
    One whose newest copies are steadily prompt is only flushed seldom, and empties its buffer.
    """
    queued = radio.behind_s and radio.delay_s + 2 * radio.delay_spread_s > _PROMPT_S
    since, through = span.since - radio.delay_s, span.through - radio.delay_s
    vouched_s = min(through, tally.end) - max(since, tally.start)
    return vouched_s >= 0.7 * (tally.end - tally.start) and not queued


@inner
def centre_of_hearers(panel: Rows[Witness], hearers: int, radius_m: float, crowd: Crowd) -> Point:
    """Their middle, at this distance from the Earth's centre. A far outlier hardly moves it."""
    centre = (0.0, 0.0, 0.0)
    for step in range(3):
        x = y = z = 0.0
        for index in range(hearers):
            mast = crowd.masts[panel[index].receiver]
            km = range_km(mast, centre) if step else 0.0
            weight = panel[index].heard / (1 + km * km / 90_000)
            x, y, z = x + weight * mast.x, y + weight * mast.y, z + weight * mast.z
        scale = radius_m / math.sqrt(x * x + y * y + z * z)
        centre = (x * scale, y * scale, z * scale)
    return centre


@inner
def spread_of_hearers_km(hearers: Rows[Witness], centre: Point, crowd: Crowd) -> float:
    """Their mean distance from their centre."""
    km = 0.0
    for witness in hearers:
        km += range_km(crowd.masts[witness.receiver], centre)
    return km / len(hearers)


@inner
def line_of_hearers(
    hearers: Rows[Witness], claim: Point, crowd: Crowd
) -> tuple[float, float, float]:
    """The way from the claim to the line that they stand nearest: east, north, and kilometres."""
    east, north, _ = east_north_up(claim)
    east_m = north_m = ee = en = nn = 0.0
    share = 1.0 / len(hearers)
    for witness in hearers:
        mast = crowd.masts[witness.receiver]
        e, n = dot((mast.x, mast.y, mast.z), east), dot((mast.x, mast.y, mast.z), north)
        east_m, north_m = east_m + share * e, north_m + share * n
        ee, en, nn = ee + share * e * e, en + share * e * n, nn + share * n * n
    e, n = across_line(ee - east_m * east_m, en - east_m * north_m, nn - north_m * north_m)
    km = 1e-3 * (east_m * e + north_m * n)
    return (e, n, km) if km >= 0 else (-e, -n, -km)
