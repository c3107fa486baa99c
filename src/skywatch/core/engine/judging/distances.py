"""Distances as they are published: along the ground, where the engine's own are straight lines."""

import math

from skywatch.base.exact import atan2_degrees
from skywatch.base.geo import Point, distance_m, dot, moved
from skywatch.base.jit import inner

_DEGREE_M = 111_195.0  # of a great circle, on average


@inner
def surface_m(a: Point, b: Point) -> float:
    """The distance between the places under two points, to within 0.3%."""
    origin = 0.0, 0.0, 0.0
    one = moved(origin, a, 1.0 / math.sqrt(dot(a, a)))
    two = moved(origin, b, 1.0 / math.sqrt(dot(b, b)))
    half_deg = atan2_degrees(distance_m(one, two), distance_m(moved(one, two, 1.0), origin))
    return 2.0 * _DEGREE_M * half_deg
