"""The gap between two clocks' ranges to a claim, followed from message to message.

A filter gives the gap as of now, with no lag. Its changes add up as in Page's sequential test
(Biometrika 41, 1954), less what a wrong site would add as the lines of sight turn. So `grown_m`
stays near zero for a gap that was always there, however wide, and for one that came in a step.
"""

import math

from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Int16, Row


class Pair(Row):
    time_s: Float32
    gap_m: Float32
    rate_m_s: Float32
    gap_m2: Float32  # the covariance of those two
    cross_m2_s: Float32
    rate_m2_s2: Float32
    sum_m: Float32  # of the gap's changes
    step_m: Float32  # the largest of them
    messages: Int16  # up to `_KNOWN`
    strays: Int16  # the latest messages, that did not follow on
    quarrels: Int16  # and those whose gap no honest claim would give, up to `_KNOWN`


_KNOWN = 3  # messages, since any two fit a line
_STRAY_CHI2 = 16.0
_LONGEST_SILENCE_S = 40.0
_DRAG_M2_S2, _DRAG_CHANGES_M2_S3 = 30.0**2, 10.0


@inner
def follow(
    pair: Pair, time_s: float, gap_m: float, noise_m2: float, sight2: float, excused_m_s: float
) -> None:
    """Add a message. `sight2` is the square of the gap that one metre of offset can make."""
    dt = max(time_s - pair.time_s, 0.0)
    expected_m, gap_m2 = predict(pair, time_s, sight2)
    miss_m, weight = gap_m - expected_m, 1.0 / (gap_m2 + noise_m2)
    pair.strays = pair.strays + 1 if miss_m * miss_m * weight > _STRAY_CHI2 else 0
    if pair.strays >= pair.messages or dt > _LONGEST_SILENCE_S:
        pair.time_s, pair.gap_m, pair.rate_m_s = time_s, gap_m, 0.0
        pair.gap_m2, pair.cross_m2_s, pair.rate_m2_s2 = noise_m2, 0.0, _DRAG_M2_S2 * sight2
        pair.sum_m, pair.step_m, pair.messages, pair.strays = 0.0, 0.0, 1, 0
    elif not pair.strays:
        changes = _DRAG_CHANGES_M2_S3 * sight2 * dt
        cross = pair.cross_m2_s + dt * (pair.rate_m2_s2 + changes / 2.0)
        now_m = expected_m + gap_m2 * weight * miss_m
        _add_change(pair, now_m - pair.gap_m, excused_m_s * dt)
        pair.time_s, pair.gap_m = max(pair.time_s, time_s), now_m
        pair.rate_m_s += cross * weight * miss_m
        pair.gap_m2, pair.cross_m2_s = gap_m2 * noise_m2 * weight, cross * noise_m2 * weight
        pair.rate_m2_s2 += changes - cross * cross * weight
        pair.messages = min(pair.messages + 1, _KNOWN)


@inner
def predict(pair: Pair, time_s: float, sight2: float) -> tuple[float, float]:
    """The gap at this time, and its variance."""
    dt = max(time_s - pair.time_s, 0.0)
    rate_m2_s2 = pair.rate_m2_s2 + _DRAG_CHANGES_M2_S3 * sight2 * dt / 3.0
    gap_m2 = pair.gap_m2 + dt * (2.0 * pair.cross_m2_s + dt * rate_m2_s2)
    return pair.gap_m + pair.rate_m_s * dt, gap_m2


@inner
def is_known(pair: Pair) -> bool:
    return pair.messages == _KNOWN


@inner
def note_quarrel(pair: Pair, quarrels: bool) -> None:
    pair.quarrels = min(pair.quarrels + 1, _KNOWN) * quarrels


@inner
def is_quarrelling(pair: Pair) -> bool:
    """Whether the claim is false, or else one of the two clocks is lastingly wrong."""
    return pair.quarrels == _KNOWN


@inner
def is_widening(pair: Pair) -> bool:
    widens_m_s = pair.rate_m_s * math.copysign(1.0, pair.gap_m)
    return is_known(pair) and not pair.strays and widens_m_s > 0.5 * math.sqrt(pair.rate_m2_s2)


@inner
def grown_m(pair: Pair, ago_s: float) -> float:
    """By how much the gap had gradually widened, this long ago."""
    return (pair.sum_m - pair.rate_m_s * ago_s) * math.copysign(1.0, pair.gap_m) - pair.step_m


@inner
def _add_change(pair: Pair, change_m: float, excused_m: float) -> None:
    sum_m = pair.sum_m + change_m
    left_m = max(abs(sum_m) - excused_m, 0.0)
    pair.sum_m = math.copysign(left_m, sum_m)
    pair.step_m = min(max(pair.step_m, abs(change_m)), left_m)
