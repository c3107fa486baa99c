"""The witnesses of one tally: those who heard it, and those nearby who listened and did not."""

import math
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.geo import Point, distance_m, to_lat_lon
from skywatch.base.jit import Array, Record, inner
from skywatch.engine.fingerprint.crowd import NEAR_KM, Crowd, square_of
from skywatch.engine.fingerprint.link import range_km
from skywatch.engine.fingerprint.tally import MOST_HEARERS
from skywatch.model.cells import OUTCOME_OF_COUNT, WINDOW
from skywatch.model.radios import RadioState, is_witness

NOWHERE: Final = (0.0, 0.0, 0.0)

MOST_SILENT: Final = 72
"""Around each place that a panel is gathered for."""

MOST_PLACES: Final = 28

LEVEL: Final = 0
ORDER: Final = 1

WITNESS = np.dtype(
    [
        ("receiver", "i4"),
        ("heard", "i4"),
        ("outcome", "i4"),  # -1 if it heard some, but may not have listened to all
        ("trusted", "?"),
        ("say", "f8"),  # its share of its site's evidence
        ("reading", "f8", 2),  # mean LEVEL in dBFS (NaN if unknown), and lateness for ORDER
        ("weight", "f8", 2),  # one over each one's variance; 0 if it is of no use
        ("km", "f8"),  # this and the next three are of the place last aimed at
        ("sector", "i4"),
        ("band", "i4"),
        ("sight", "i4"),
        ("error", "f4", (2, MOST_PLACES)),  # of each reading, at each place
        ("fit", "f4", MOST_PLACES),  # log-likelihood at each place
    ],
    align=True,
)

PLACE = np.dtype(
    [
        *((name, "f8") for name in ("x", "y", "z", "fit")),
        ("common", "f8", 2),  # the part of each reading's error that all hearers share
        ("common_weight", "f8", 2),
    ],
    align=True,
)


class Scratch(NamedTuple):
    panel: Array  # WITNESS: hearers, then the silent
    places: Array  # PLACE


def new_scratch() -> Scratch:
    return Scratch(np.zeros(MOST_HEARERS + 2 * MOST_SILENT, WITNESS), np.zeros(MOST_PLACES, PLACE))


@inner
def seat_hearers(panel: Array, tally: Record, crowd: Crowd, spans: Array, all_states: bool) -> int:
    """Start a panel with those who heard, and return how many they are."""
    size = 0
    for slot in range(tally.hearers):
        receiver = tally.receiver[slot]
        radio = crowd.radios[receiver]
        if not (all_states or is_witness(radio)):
            continue
        witness = panel[size]
        size += 1
        heard, measured = tally.heard[slot], tally.measured[slot]
        _seat(witness, receiver, crowd.masts[receiver], radio, heard)
        if not _listened(spans[receiver], radio, tally):
            witness.outcome = -1
        if measured and radio.steady_since < tally.start:
            witness.reading[LEVEL] = tally.quarter_db[slot] / (4 * measured)
            if is_witness(radio) and not math.isnan(radio.gain_db):
                spread_db = crowd.coverage[receiver].level_spread_db
                witness.weight[LEVEL] = 1 / (spread_db * spread_db * (0.85 + 0.6 / measured))
        witness.reading[ORDER] = tally.late_ms[slot] / (1000 * heard)
        witness.weight[ORDER] = 1 / (radio.delay_spread_s * radio.delay_spread_s + 1e-6)
    return size


@inner
def seat_silent(
    panel: Array,
    size: int,
    tally: Record,
    around: Point,
    except_around: Point,
    crowd: Crowd,
    spans: Array,
    all_states: bool,
) -> int:
    """Add the receivers near a place that listened throughout and heard nothing."""
    lat, lon = to_lat_lon(around)
    square = square_of(lat, lon)
    full = size + MOST_SILENT
    for index in range(crowd.starts[square], crowd.starts[square + 1]):
        receiver = crowd.listed[index]
        mast, radio = crowd.masts[receiver], crowd.radios[receiver]
        if mast.priority <= tally.floor or size == full:
            break
        if range_km(mast, around) > NEAR_KM or range_km(mast, except_around) <= NEAR_KM:
            continue
        silent = (all_states or is_witness(radio)) and _listened(spans[receiver], radio, tally)
        for slot in range(tally.hearers):
            silent &= tally.receiver[slot] != receiver
        if silent:
            _seat(panel[size], receiver, mast, radio, 0)
            size += 1
    return size


@inner
def _seat(witness: Record, receiver: int, mast: Record, radio: Record, heard: int) -> None:
    witness.receiver, witness.say, witness.heard = receiver, mast.say, heard
    witness.outcome = OUTCOME_OF_COUNT[min(heard, WINDOW)]
    witness.trusted = radio.state == RadioState.TRUSTED.value
    witness.reading[LEVEL] = math.nan
    witness.weight[LEVEL] = witness.weight[ORDER] = 0.0


@inner
def _listened(span: Record, radio: Record, tally: Record) -> bool:
    """Nearly all of the tally will do, since slow feeds have not yet vouched for its very end."""
    since, through = span.since - radio.delay_s, span.through - radio.delay_s
    vouched_s = min(through, tally.end) - max(since, tally.start)
    return bool(vouched_s >= 0.7 * (tally.end - tally.start))


@inner
def centre_of_hearers(panel: Array, hearers: int, radius_m: float, crowd: Crowd) -> Point:
    """Their middle, at this distance from the Earth's centre. A far outlier hardly moves it."""
    centre = NOWHERE
    for step in range(3):
        x = y = z = 0.0
        for index in range(hearers):
            mast = crowd.masts[panel[index].receiver]
            km = range_km(mast, centre) if step else 0.0
            weight = panel[index].heard / (1 + km * km / 90_000)
            x, y, z = x + weight * mast.x, y + weight * mast.y, z + weight * mast.z
        scale = radius_m / max(distance_m((x, y, z), NOWHERE), 1e-9)
        centre = (x * scale, y * scale, z * scale)
    return centre
