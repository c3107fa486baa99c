"""Receivers that stand in one line cannot tell a place from its mirror image across that line."""

import math

from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Row, Rows
from skywatch.core.engine.judging.timing.ranges import Range


class Layout(Row):
    """Running means of where a track's hearers stand from its claim, their scatter and noise."""

    east_m: Float32
    north_m: Float32
    ee: Float32
    en: Float32
    nn: Float32
    noise_m2: Float32


_IN_LINE_M = 2000.0  # root mean square. An offset of the image can make up for this much.
_IN_LINE_SIGMAS = 30.0  # noisy clocks miss more
_SLENDER = 5.0


@inner
def note(layout: Layout, ranges: Rows[Range], count: int, newness: float) -> None:
    east_m = north_m = ee = en = nn = noise_m2 = 0.0
    for entry in ranges[:count]:
        e, n = -entry.east * entry.distance_m, -entry.north * entry.distance_m
        east_m, north_m = east_m + e / count, north_m + n / count
        ee, en, nn = ee + e * e / count, en + e * n / count, nn + n * n / count
        noise_m2 += entry.variance_m2 / count
    layout.noise_m2 += newness * (noise_m2 - layout.noise_m2)
    layout.east_m += newness * (east_m - layout.east_m)
    layout.north_m += newness * (north_m - layout.north_m)
    layout.ee += newness * (ee - east_m * east_m - layout.ee)
    layout.en += newness * (en - east_m * north_m - layout.en)
    layout.nn += newness * (nn - north_m * north_m - layout.nn)


@inner
def image_m(layout: Layout, east_m: float, north_m: float) -> float:
    """How far a place at this offset from the claim is from an image that fits as well, or 0."""
    ee, en, nn = float(layout.ee), float(layout.en), float(layout.nn)
    half = math.sqrt(0.25 * (ee - nn) * (ee - nn) + en * en)
    along_m2, across_m2 = 0.5 * (ee + nn) + half, 0.5 * (ee + nn) - half
    in_line_m2 = max(_IN_LINE_M * _IN_LINE_M, _IN_LINE_SIGMAS * _IN_LINE_SIGMAS * layout.noise_m2)
    if not across_m2 < min(in_line_m2, along_m2 / (_SLENDER * _SLENDER)):
        return 0.0
    east, north = across_line(ee, en, nn)
    return 2.0 * abs((layout.east_m - east_m) * east + (layout.north_m - north_m) * north)


@inner
def across_line(ee: float, en: float, nn: float) -> tuple[float, float]:
    """A unit vector, east and north, across the line that best fits places with this scatter."""
    along = 0.5 * (ee + nn) + math.sqrt(0.25 * (ee - nn) * (ee - nn) + en * en)
    east, north = (-en, along - nn) if ee > nn else (along - ee, -en)
    length = math.sqrt(east * east + north * north)
    return (east / length, north / length) if length else (0.0, 1.0)
