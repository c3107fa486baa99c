"""How likely a panel's testimony is if the aircraft were at each of several places."""

from typing import Final

import numpy as np

from skywatch.base.exact import exp, log
from skywatch.base.geo import LIGHT_M_S, Point
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.fingerprint import link
from skywatch.core.engine.judging.fingerprint.crowd import Crowd
from skywatch.core.engine.judging.fingerprint.link import (
    band_of,
    decades,
    range_km,
    ring_of,
    sector_of,
)
from skywatch.core.engine.judging.fingerprint.panel import (
    HEARD_SOME,
    LEVEL,
    MOST_PLACES,
    ORDER,
    Place,
    Scratch,
    Survey,
    Witness,
)

_POWER_SHIFTS: Final = np.array([0, -3, 3, 6, 12, 18])
"""Transponders differ by up to 20 dB, which moves every receiver's rings in or out together."""
_POWER_LOG_PRIOR: Final = np.array([0.0, -1.5, -1.5, -4.0, -6.0, -8.0])
_COMMON_WEIGHT: Final = np.array([1 / 3.5**2, 1e-3])
"""One over the variance of a transponder's power in dB, and of the time of sending."""
_DOUBT_OF_HEARING, _DOUBT_OF_SILENCE, _PROVEN_MARGIN = 0.55, 0.75, 11.0
"""The shares of who heard and who did not that `firm_fit` leaves out, if no margin can be spared.

In such a network one aircraft can teach the cells that then clear it. Levels are harder to bend.
"""


@inner
def aim(panel: Rows[Witness], size: int, point: Point, height_km: float, crowd: Crowd) -> int:
    """Find each witness's cell for this place. Returns the likeliest power, as a shift of rings."""
    for witness in panel[:size]:
        mast = crowd.masts[witness.receiver]
        witness.km = range_km(mast, point)
        witness.band, witness.sector = band_of(mast, witness.km, height_km), sector_of(mast, point)
        sight = crowd.coverage[witness.receiver].sight[witness.sector, witness.band]
        witness.sight = sight if witness.band >= 0 else 0
        if witness.receiver < len(crowd.stretch):
            witness.km *= crowd.stretch[witness.receiver, witness.sector]
    shift, best = 0, -np.inf
    for power in range(len(_POWER_SHIFTS)):
        total = _POWER_LOG_PRIOR[power]
        for witness in panel[:size]:
            if witness.band >= 0 and witness.outcome >= 0:
                coverage = crowd.coverage[witness.receiver]
                share = coverage.share[ring_of(witness.km, _POWER_SHIFTS[power])]
                log_odds = crowd.log_odds[coverage.plateau, witness.sight, share, witness.outcome]
                total += witness.say * log_odds
        if total > best:
            shift, best = _POWER_SHIFTS[power], total
    return shift


@inner
def fit(
    scratch: Scratch,
    hearers: int,
    size: int,
    count: int,
    height_km: float,
    shift: int,
    crowd: Crowd,
) -> None:
    """After `aim`, set the `fit` of the first `count` places, and each witness's part in it."""
    _survey(scratch, size, count, height_km, crowd)
    for place in scratch.places[:count]:
        place.shift = shift
    _fit_surveyed(scratch, hearers, size, count, crowd)


@inner
def fit_rivals(
    scratch: Scratch, hearers: int, size: int, count: int, height_km: float, crowd: Crowd
) -> None:
    """Fit at the power that suits the first place, and set `best_fit` too.

    A false claim may need an odd power. Holding its rivals to that would help it to be clean.
    Yet only a strong power is dropped in every fit, since many honest transponders are weak.
    """
    places = scratch.places[:count]
    shift = aim(scratch.panel, size, (places[0].x, places[0].y, places[0].z), height_km, crowd)
    _survey(scratch, size, count, height_km, crowd)
    prior = 0.0
    for power in range(len(_POWER_SHIFTS)):
        prior += _POWER_LOG_PRIOR[power] * (_POWER_SHIFTS[power] == shift)
    for index, place in enumerate(places):
        usual = _lead_of_usual_power(scratch.panel[:size], index, shift, crowd) if shift else 0.0
        place.shift = 0 if shift < 0 and usual > prior else shift
        place.best_fit = max(usual, prior) if place.shift else 0.0
    _fit_surveyed(scratch, hearers, size, count, crowd)
    for place in places:
        place.best_fit += place.fit


@inner
def _lead_of_usual_power(panel: Rows[Witness], index: int, shift: int, crowd: Crowd) -> float:
    """By how much it explains who heard one place better than this power does."""
    lead = 0.0
    for witness in panel:
        sight, km = witness.sights[index], witness.kms[index]
        if sight > 0 and witness.outcome >= 0:
            coverage = crowd.coverage[witness.receiver]
            log_odds = crowd.log_odds[coverage.plateau, sight, :, witness.outcome]
            usual, shifted = coverage.share[ring_of(km, 0)], coverage.share[ring_of(km, shift)]
            lead += witness.say * (log_odds[usual] - log_odds[shifted])
    return lead


@inner
def _survey(scratch: Scratch, size: int, count: int, height_km: float, crowd: Crowd) -> None:
    """Whatever each witness makes of each place that does not depend on the power."""
    survey = scratch.survey[0]
    for index, place in enumerate(scratch.places[:count]):
        survey.x[index], survey.y[index], survey.z[index] = place.x, place.y, place.z
    for witness in scratch.panel[:size]:
        mast, coverage = crowd.masts[witness.receiver], crowd.coverage[witness.receiver]
        for index in range(MOST_PLACES if count > 4 else count):  # all at once is quicker
            point = survey.x[index], survey.y[index], survey.z[index]
            km = witness.kms[index] = range_km(mast, point)
            survey.elevation[index] = link.elevation_step(mast, km, height_km)
            survey.bearing[index] = link.bearing_step(mast, point)
        for index in range(count):
            band = link.BAND[survey.elevation[index]]
            sight = coverage.sight[link.SECTOR[survey.bearing[index]], max(band, 0)]
            witness.sights[index] = sight * (band >= 0)
        for index in range(count * (witness.receiver < len(crowd.stretch))):
            sector = link.SECTOR[survey.bearing[index]]
            witness.kms[index] *= crowd.stretch[witness.receiver, sector]
        if witness.heard:
            _compare_readings(witness, survey, count, crowd)


@inner
def _compare_readings(witness: Witness, survey: Survey, count: int, crowd: Crowd) -> None:
    radio, coverage = crowd.radios[witness.receiver], crowd.coverage[witness.receiver]
    for index in range(count):
        km, sector = witness.kms[index], link.SECTOR[survey.bearing[index]]
        level_db = radio.gain_db - radio.slope_db * decades(km)
        level_db += coverage.level_db[sector] + crowd.curve_db[ring_of(km, 0)]
        witness.error[LEVEL, index] = witness.reading[LEVEL] - min(level_db, 0.0)
        witness.error[ORDER, index] = witness.reading[ORDER] - km * (1000 / LIGHT_M_S)


@inner
def _fit_surveyed(scratch: Scratch, hearers: int, size: int, count: int, crowd: Crowd) -> None:
    panel, places = scratch.panel[:size], scratch.places[:count]
    for witness in panel:
        coverage = crowd.coverage[witness.receiver]
        log_odds = crowd.log_odds[coverage.plateau, :, :, max(witness.outcome, 0)]
        for index in range(count):
            sight = witness.sights[index]
            share = coverage.share[ring_of(witness.kms[index], places[index].shift)] * (sight > 0)
            witness.fit[index] = log_odds[sight, np.uint8(share)]
        if witness.outcome < 0:
            counts = witness.outcome == HEARD_SOME or witness.band < 0
            for index in range(count):
                witness.fit[index] = counts * log(max(1 - exp(float(witness.fit[index])), 0.001))
    unproven = max(1.0 - crowd.margin / _PROVEN_MARGIN, 0.0)
    for index, place in enumerate(places):
        hearing, silence = _total(panel[:hearers], index), _total(panel[hearers:], index)
        readings = 0.0
        for channel in range(2):
            readings += _fit_readings(panel[:hearers], place, index, channel)
        place.fit = readings + hearing + silence
        doubted = _DOUBT_OF_HEARING * hearing + _DOUBT_OF_SILENCE * silence
        place.firm_fit = place.fit - unproven * doubted


@inner
def _total(witnesses: Rows[Witness], index: int) -> float:
    total = 0.0
    for witness in witnesses:
        total += witness.say * witness.fit[index]
    return total


@inner
def _fit_readings(hearers: Rows[Witness], place: Place, index: int, channel: int) -> float:
    """Add how well levels or arrivals fit, once the part that all hearers share is removed.

    Each receiver's own scatter sets its weight. Returns their log-likelihood, shared part and all.
    """
    weight, weighted = _COMMON_WEIGHT[channel], 0.0
    for witness in hearers:
        if witness.weight[channel] > 0:
            pull = witness.say * witness.weight[channel]
            weight += pull
            weighted += pull * min(max(witness.error[channel, index], -15), 15)
    common = weighted / weight
    place.common[channel], place.common_weight[channel] = common, weight
    total = _misfit(common * common * _COMMON_WEIGHT[channel])
    for witness in hearers:
        if witness.weight[channel] > 0:
            error = witness.error[channel, index] - common
            misfit = _misfit(error * error * witness.weight[channel])
            witness.fit[index] += misfit
            total += witness.say * misfit
    return total


@inner
def _misfit(sigmas_squared: float) -> float:
    """A Gaussian log-likelihood near the middle that levels off, since the tails are heavy."""
    return -8 * sigmas_squared / (16 + sigmas_squared)
