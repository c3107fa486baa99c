"""A constant-velocity Kalman filter over one track's claims. It says what would be a jump."""

import math

from skywatch.base.geo import Point, dot, minus, moved
from skywatch.base.jit import inner
from skywatch.base.rows import Float64, Row
from skywatch.core.physics import FASTEST_M_S, HARDEST_TURN_M_S2


class Motion(Row):
    time: Float64
    x: Float64
    y: Float64
    z: Float64
    vx: Float64
    vy: Float64
    vz: Float64
    place_m2: Float64
    cross_m2_s: Float64
    speed_m2_s2: Float64
    strain_m: Float64
    sx: Float64
    sy: Float64
    sz: Float64


_MANOEUVRE_M2_S3 = 8.0
_CLAIM_NOISE_M = 30.0
_UNKNOWN_SPEED_M_S = 150.0
_HONEST_STEP_M = 350.0  # a navigation update or a second of latency
_HARD_TURN_M_S2 = 2.0
_SWERVE_FADES_S = 15.0
_KNOWN_SPEED_M_S = 25.0


@inner
def start(motion: Motion, point: Point, time: float) -> None:
    motion.time = time
    motion.x, motion.y, motion.z = point
    motion.place_m2 = _CLAIM_NOISE_M * _CLAIM_NOISE_M
    motion.speed_m2_s2 = _UNKNOWN_SPEED_M_S * _UNKNOWN_SPEED_M_S


@inner
def velocity(motion: Motion) -> Point:
    return motion.vx, motion.vy, motion.vz


@inner
def predict(motion: Motion, time: float) -> Point:
    return moved((motion.x, motion.y, motion.z), velocity(motion), time - motion.time)


@inner
def prediction_m2(motion: Motion, time: float) -> float:
    dt = abs(time - motion.time)
    growth = motion.speed_m2_s2 + _MANOEUVRE_M2_S3 * dt / 3.0
    return motion.place_m2 + dt * (2.0 * motion.cross_m2_s + dt * growth)


@inner
def miss_m(motion: Motion, point: Point, time: float) -> float:
    """How far a claim is from the prediction, over the ground."""
    return level_m(minus(point, predict(motion, time)), point)


@inner
def is_on_path(motion: Motion, point: Point, within_s: float) -> bool:
    """Whether the aircraft may have been at this point, or may come to it, within so long."""
    speed, step = velocity(motion), minus(point, (motion.x, motion.y, motion.z))
    ahead_s = dot(step, speed) / (dot(speed, speed) + 1.0)
    flown_s = min(2.0 * abs(ahead_s), within_s)  # feeds that catch up can double its seeming speed
    bend_m = 0.5 * HARDEST_TURN_M_S2 * flown_s * flown_s
    aside_m = miss_m(motion, point, motion.time + ahead_s)
    return level_m(step, point) < FASTEST_M_S * within_s and aside_m < _HONEST_STEP_M + bend_m


@inner
def ground_speed_m_s(motion: Motion) -> float:
    return level_m(velocity(motion), (motion.x, motion.y, motion.z))


@inner
def swerve_m_s(motion: Motion) -> float:
    """How fast the claim is leaving the aircraft, if that did not turn or brake with it."""
    return level_m((motion.sx, motion.sy, motion.sz), (motion.x, motion.y, motion.z))


@inner
def level_m(vector: Point, at: Point) -> float:
    """The length of a vector's horizontal part."""
    up = dot(vector, at)
    return math.sqrt(max(dot(vector, vector) - up * up / dot(at, at), 0.0))


@inner
def reach_m(motion: Motion, time: float, spread_s: float) -> float:
    """The largest miss that is not a jump."""
    dt = time - motion.time
    sigma_m = math.sqrt(prediction_m2(motion, time) + _claim_m2(motion, spread_s))
    return _HONEST_STEP_M + 4.0 * sigma_m + 0.5 * _HARD_TURN_M_S2 * dt * dt


@inner
def update(motion: Motion, point: Point, time: float, spread_s: float) -> None:
    absorb(motion, point, time, _claim_m2(motion, spread_s))


@inner
def absorb(motion: Motion, point: Point, time: float, noise_m2: float) -> None:
    dt = max(time - motion.time, 0.0)
    place_m2 = prediction_m2(motion, time)
    cross = motion.cross_m2_s + dt * (motion.speed_m2_s2 + _MANOEUVRE_M2_S3 * dt / 2.0)
    weight = 1.0 / (place_m2 + noise_m2)
    motion.strain_m = max(miss_m(motion, point, time), 0.92 * motion.strain_m)
    predicted = predict(motion, time)
    miss = minus(point, predicted)
    motion.x, motion.y, motion.z = moved(predicted, miss, place_m2 * weight)
    motion.vx, motion.vy, motion.vz = moved(velocity(motion), miss, cross * weight)
    if motion.speed_m2_s2 < _KNOWN_SPEED_M_S * _KNOWN_SPEED_M_S:
        swerve = motion.sx, motion.sy, motion.sz
        faded = moved(swerve, swerve, -dt / (dt + _SWERVE_FADES_S))
        motion.sx, motion.sy, motion.sz = moved(faded, miss, cross * weight)
    motion.speed_m2_s2 += _MANOEUVRE_M2_S3 * dt - cross * cross * weight
    motion.cross_m2_s = cross * (1.0 - place_m2 * weight)
    motion.place_m2 = place_m2 * (1.0 - place_m2 * weight)
    motion.time = time


@inner
def _claim_m2(motion: Motion, spread_s: float) -> float:
    speed2 = dot(velocity(motion), velocity(motion)) + motion.speed_m2_s2
    return _CLAIM_NOISE_M * _CLAIM_NOISE_M + speed2 * spread_s * spread_s
