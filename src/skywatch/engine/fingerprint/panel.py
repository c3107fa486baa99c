"""The witnesses of one tally, and how likely their testimony is if the aircraft were at a place."""

import math
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.exact import exp, log
from skywatch.base.geo import LIGHT_M_S, Point, distance_m, to_lat_lon
from skywatch.base.jit import Array, Record, inner
from skywatch.engine.fingerprint.crowd import NEAR_KM, Crowd, square_of
from skywatch.engine.fingerprint.link import band_of, expected_db, range_km, ring_of, sector_of
from skywatch.engine.fingerprint.tally import MOST_HEARERS
from skywatch.model.cells import OUTCOME_OF_COUNT, WINDOW
from skywatch.model.radios import RadioState, is_witness

NOWHERE: Final = (0.0, 0.0, 0.0)

MOST_SILENT: Final = 72
"""Around each place that a panel is gathered for."""

POWER_SHIFTS: Final = (-3, 0, 3, 6)
"""Transponders differ by over 10 dB. Each fit tries a few powers, as shifts of every ring."""
_POWER_LOG_PRIOR: Final = (-1.5, 0.0, -1.5, -4.0)
_POWER_SPREAD_DB: Final = 3.5

WITNESS = np.dtype(
    [
        ("receiver", "i4"),
        ("heard", "i4"),
        ("outcome", "i4"),  # -1 if it heard some, but may not have listened to all
        ("trusted", "?"),
        ("level_db", "f8"),  # NaN if unknown
        ("level_weight", "f8"),  # one over the variance; 0 if the level is of no use
        ("late_s", "f8"),
        ("late_weight", "f8"),
        # The rest describes the place that was fitted last.
        ("km", "f8"),
        ("sector", "i4"),
        ("band", "i4"),
        ("excess_db", "f8"),  # over the expected level, once the transponder's power is removed
        ("by_power", "f4", len(POWER_SHIFTS)),
        ("fit", "f8"),  # log-likelihood
        ("claim_fit", "f8"),  # kept by the caller, to compare places with
    ],
    align=True,
)


class Scratch(NamedTuple):
    panel: Array  # WITNESS: hearers, then the silent


def new_scratch() -> Scratch:
    return Scratch(np.zeros(MOST_HEARERS + 2 * MOST_SILENT, WITNESS))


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
        _seat(witness, receiver, radio, heard)
        if not _listened(spans[receiver], radio, tally):
            witness.outcome = -1
        if measured and radio.steady_since < tally.start:
            witness.level_db = tally.quarter_db[slot] / (4 * measured)
            if is_witness(radio) and not math.isnan(radio.gain_db):
                spread_db = crowd.coverage[receiver].level_spread_db
                witness.level_weight = 1 / (spread_db * spread_db * (0.85 + 0.6 / measured))
        witness.late_s = tally.late_ms[slot] / (1000 * heard)
        witness.late_weight = 1 / (radio.delay_spread_s * radio.delay_spread_s + 1e-6)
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
            _seat(panel[size], receiver, radio, 0)
            size += 1
    return size


@inner
def _seat(witness: Record, receiver: int, radio: Record, heard: int) -> None:
    witness.receiver, witness.heard = receiver, heard
    witness.outcome = OUTCOME_OF_COUNT[min(heard, WINDOW)]
    witness.trusted = radio.state == RadioState.TRUSTED.value
    witness.level_db = math.nan
    witness.level_weight = witness.late_s = witness.late_weight = 0.0


@inner
def _listened(span: Record, radio: Record, tally: Record) -> bool:
    delay_s = radio.delay_s
    return bool(span.since <= tally.start + delay_s and tally.end + delay_s <= span.through)


@inner
def fit(
    panel: Array, hearers: int, size: int, point: Point, height_km: float, crowd: Crowd
) -> tuple[float, int, float, float]:
    """Set each witness's `fit` for this place, and return the total.

    The transponder's likeliest power follows: as an index of its shift, and in dB with its weight.
    """
    loud = usual = quiet = faint = 0.0
    for index in range(size):
        witness = panel[index]
        _fit_hearing(witness, point, height_km, crowd)
        loud += witness.by_power[0]
        usual += witness.by_power[1]
        quiet += witness.by_power[2]
        faint += witness.by_power[3]
    power, total = 0, -np.inf
    for index, hearing in enumerate((loud, usual, quiet, faint)):
        if hearing + _POWER_LOG_PRIOR[index] > total:
            power, total = index, hearing + _POWER_LOG_PRIOR[index]
    for index in range(size):
        panel[index].fit = panel[index].by_power[power]
    levels, power_db, power_weight = _fit_levels(panel, hearers, crowd)
    return total + levels + _fit_order(panel, hearers), power, power_db, power_weight


@inner
def _fit_hearing(witness: Record, point: Point, height_km: float, crowd: Crowd) -> None:
    mast, coverage = crowd.masts[witness.receiver], crowd.coverage[witness.receiver]
    km = range_km(mast, point)
    band = band_of(mast, km, height_km)
    sector = sector_of(mast, point)
    witness.km, witness.band, witness.sector = km, band, sector
    sight = coverage.sight[sector, band] if band >= 0 else 0
    for power in range(len(POWER_SHIFTS)):
        share = coverage.share[ring_of(km, POWER_SHIFTS[power])] if band >= 0 else 0
        log_odds = crowd.log_odds[coverage.plateau, sight, share, max(witness.outcome, 0)]
        if witness.outcome < 0:
            log_odds = log(max(1 - exp(log_odds), 0.001))
        witness.by_power[power] = log_odds


@inner
def _fit_levels(panel: Array, hearers: int, crowd: Crowd) -> tuple[float, float, float]:
    """Add how well the levels fit, after removing the part that all receivers share."""
    weight, weighted_db = 1 / (_POWER_SPREAD_DB * _POWER_SPREAD_DB), 0.0
    for index in range(hearers):
        witness = panel[index]
        witness.excess_db = 0.0
        if witness.level_weight > 0:
            level_db = expected_db(crowd.radios[witness.receiver], witness.km)
            level_db += crowd.coverage[witness.receiver].level_db[witness.sector]
            level_db += crowd.curve_db[ring_of(witness.km, 0)]
            witness.excess_db = witness.level_db - min(level_db, 0.0)
            weight += witness.level_weight
            weighted_db += witness.level_weight * min(max(witness.excess_db, -15.0), 15.0)
    power_db = weighted_db / weight
    total = _misfit(power_db * power_db / (_POWER_SPREAD_DB * _POWER_SPREAD_DB))
    for index in range(hearers):
        witness = panel[index]
        witness.excess_db -= power_db
        misfit = _misfit(witness.excess_db * witness.excess_db * witness.level_weight)
        witness.fit += misfit
        total += misfit
    return total, power_db, weight


@inner
def _fit_order(panel: Array, hearers: int) -> float:
    """Add how well the order of arrival fits. Each feed's own jitter sets its weight."""
    weight, weighted_s = 1e-9, 0.0
    for index in range(hearers):
        witness = panel[index]
        weight += witness.late_weight
        weighted_s += witness.late_weight * (witness.late_s - witness.km * (1000 / LIGHT_M_S))
    total = 0.0
    for index in range(hearers):
        witness = panel[index]
        error_s = witness.late_s - witness.km * (1000 / LIGHT_M_S) - weighted_s / weight
        misfit = _misfit(error_s * error_s * witness.late_weight)
        witness.fit += misfit
        total += misfit
    return total


@inner
def _misfit(sigmas_squared: float) -> float:
    """A Gaussian log-likelihood near the middle that levels off, since the tails are heavy."""
    return -0.5 * sigmas_squared / (1 + sigmas_squared / 16)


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
