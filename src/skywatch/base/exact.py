"""Transcendental functions that give the same bits on every processor.

libm picks its code by processor, and the last bit differs. These use only IEEE 754's exactly
rounded operations, so a verdict replays anywhere. They are good to about 1e-10.
"""

import math

from skywatch.base.jit import inner

_LN2 = 0.6931471805599453


@inner
def sin_cos(degrees: float) -> tuple[float, float]:
    quadrant = math.floor(degrees / 90.0 + 0.5)
    x = (degrees - 90.0 * quadrant) * (math.pi / 180.0)
    q = x * x
    s = -1 / 5040 + q * (1 / 362880 + q * (-1 / 39916800))
    s = x * (1.0 + q * (-1 / 6 + q * (1 / 120 + q * s)))
    c = -1 / 720 + q * (1 / 40320 + q * (-1 / 3628800 + q * (1 / 479001600)))
    c = 1.0 + q * (-1 / 2 + q * (1 / 24 + q * c))
    if quadrant & 1:
        s, c = c, -s
    return (-s, -c) if quadrant & 2 else (s, c)


@inner
def atan2_degrees(y: float, x: float) -> float:
    radius = math.sqrt(x * x + y * y)
    if radius == 0.0:
        return 0.0
    t = y / (radius + abs(x))  # tangent of half the angle from the nearer end of the x axis
    t /= 1.0 + math.sqrt(1.0 + t * t)
    t /= 1.0 + math.sqrt(1.0 + t * t)
    q = t * t
    series = -1 / 7 + q * (1 / 9 + q * (-1 / 11 + q * (1 / 13)))
    angle = t * (1.0 + q * (-1 / 3 + q * (1 / 5 + q * series))) * (8 * 180.0 / math.pi)
    if x >= 0.0:
        return angle
    return (180.0 if y >= 0.0 else -180.0) - angle


@inner
def log(x: float) -> float:
    """The natural logarithm of a positive number."""
    mantissa, exponent = math.frexp(x)
    if mantissa < 0.7071067811865476:
        mantissa, exponent = 2.0 * mantissa, exponent - 1
    t = (mantissa - 1.0) / (mantissa + 1.0)
    q = t * t
    series = 1.0 + q * (1 / 3 + q * (1 / 5 + q * (1 / 7 + q * (1 / 9 + q * (1 / 11)))))
    return 2.0 * t * series + exponent * _LN2


@inner
def exp(x: float) -> float:
    if x < -700.0:
        return 0.0
    power = math.floor(x / _LN2 + 0.5)
    r = x - power * _LN2
    series = 1 / 120 + r * (1 / 720 + r * (1 / 5040 + r * (1 / 40320 + r * (1 / 362880))))
    series = 1.0 + r * (1.0 + r * (1 / 2 + r * (1 / 6 + r * (1 / 24 + r * series))))
    return math.ldexp(series, power)
