"""Keeps each published number as it was until it is noticeably wrong.

Every scorer downloads what changes in each model version, and the archive keeps it. Estimates
change in every digit every second, but few of those changes would alter a verdict.
"""

import math
from typing import Final

from skywatch.base.geo import LIGHT_M_S
from skywatch.base.jit import Array, Record, inner, kernel

_SLACK: Final = 0.2  # of a sigma or a share
_DIRECTION_SLACK: Final = 2.0**-3
_STEEPNESS_SLACK: Final = 2.0**-5
_SUNK_SLACK_M: Final = 256.0
_LINE_SLACK_M: Final = 12.0
_RATE_SLACK_M_S: Final = 1.5
_OFFSET_STEP_S: Final = 2.0**-27  # 2.2 m
_RATE_STEP: Final = 2.0**-30  # 0.28 m/s
_VOUCHED_STEP_S: Final = 0.25
ANCHOR_S: Final = 256.0  # a line is stated at one reading for this long


@kernel
def round_clocks(clocks: Array, last: Array) -> None:
    """Round `clocks` towards those last published, which may be fewer."""
    for row in range(len(clocks)):
        clock = clocks[row]
        old = last[row] if row < len(last) else clock
        clock.share = min(_near(clock.share, old.share), 1.0) if clock.share < 1.0 else 1.0
        _round_covariance(clock.site_m2, old.site_m2)
        if clock.island:
            _round_line(clock, old)
            clock.vouched = math.floor(clock.vouched / _VOUCHED_STEP_S) * _VOUCHED_STEP_S
            bias_m = math.sqrt(clock.bias_m**2 + _LINE_SLACK_M**2 / 3.0)
            clock.noise_m = _near(clock.noise_m, old.noise_m)
            clock.bias_m = _near(bias_m, old.bias_m)
            clock.wander_m_s = _near(clock.wander_m_s, old.wander_m_s)
            clock.slips_hz = _near(clock.slips_hz, old.slips_hz)
            clock.hidden_m = _near(clock.hidden_m, old.hidden_m)
            clock.sunk_m = _within(clock.sunk_m, old.sunk_m, _SUNK_SLACK_M)
            clock.taught_up = _within(clock.taught_up, old.taught_up, _STEEPNESS_SLACK)
            clock.taught_east = _within(clock.taught_east, old.taught_east, _DIRECTION_SLACK)
            clock.taught_north = _within(clock.taught_north, old.taught_north, _DIRECTION_SLACK)


@inner
def _round_covariance(new: Array, old: Array) -> None:
    """Keep the old one, unless its sigma is noticeably wrong in some direction."""
    ee, en, nn = float(old[0]), float(old[1]), float(old[2])
    de, dx, dn = new[0] - ee, new[1] - en, new[2] - nn
    determinant = ee * nn - en * en
    mean = (de * nn + dn * ee - 2.0 * dx * en) / (2.0 * determinant)
    most = abs(mean) + math.sqrt(max(mean * mean - (de * dn - dx * dx) / determinant, 0.0))
    if most < 2.0 * _SLACK and abs(new[3] - old[3]) <= _SLACK * old[3]:
        for index in range(4):
            new[index] = old[index]


@inner
def _round_line(clock: Record, old: Record) -> None:
    since_s = clock.reading_s - old.reading_s
    anchored = old.island != 0 and abs(since_s) < ANCHOR_S
    late_m = (old.island_s + since_s * old.rate - clock.island_s) * LIGHT_M_S
    fast_m_s = (old.rate - clock.rate) * LIGHT_M_S
    if anchored and abs(late_m + fast_m_s) < _LINE_SLACK_M and abs(fast_m_s) < _RATE_SLACK_M_S:
        clock.reading_s, clock.island_s, clock.rate = old.reading_s, old.island_s, old.rate
        return
    reading_s = old.reading_s if anchored else _stepped(clock.reading_s, 1.0)
    clock.rate = _stepped(clock.rate, _RATE_STEP)
    island_s = clock.island_s + (reading_s - clock.reading_s) * clock.rate
    clock.reading_s, clock.island_s = reading_s, _stepped(island_s, _OFFSET_STEP_S)


@kernel
def round_radios(radios: Array, last: Array) -> None:
    for row in range(len(radios)):
        radio = radios[row]
        old = last[row] if row < len(last) else radio
        radio.delay_spread_s = _near(radio.delay_spread_s, old.delay_spread_s)
        radio.delay_s = _within(radio.delay_s, old.delay_s, 2.0**-6)
        radio.zero = _within(radio.zero, old.zero, 2.0**-6)
        radio.floor = _within(radio.floor, old.floor, 2.0**-5)
        radio.gain_db = _within(radio.gain_db, old.gain_db, 0.25)
        radio.slope_db = _within(radio.slope_db, old.slope_db, 0.5)
        radio.steady_since = math.ceil(radio.steady_since)


@inner
def _near(value: float, old: float) -> float:
    """The old value if it is near enough, else the new one to five bits."""
    if not 0.0 < value < math.inf:
        return value
    if abs(old - value) < _SLACK * value:
        return old
    return _stepped(value, 2.0 ** (math.floor(math.log2(value)) - 4))


@inner
def _within(value: float, old: float, slack: float) -> float:
    if abs(old - value) < slack:
        return old
    return value if math.isnan(value) else _stepped(value, slack / 2.0)


@inner
def _stepped(value: float, step: float) -> float:
    return math.floor(value / step + 0.5) * step
