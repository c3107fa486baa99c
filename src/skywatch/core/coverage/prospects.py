"""What an honest aircraft could expect of the receivers, in the middle of a cell.

This foretells the engine's evidence from the model alone, so it needs no traffic.
"""

import math
from typing import Final, NamedTuple, TypeAlias

import numpy as np

from skywatch.base.geo import Point, dot, east_north_up, moved
from skywatch.base.jit import Array, Record, inner, jit
from skywatch.base.rows import Float32, Float64, Int32, Row, Rows, dtype_of
from skywatch.core.engine.judging.fingerprint import link
from skywatch.core.engine.judging.fingerprint.crowd import Mast
from skywatch.core.model.cells import SHARES, SIGHTS

_MOST_LINKS: Final = 32
_AMPLE: Final = 11.0  # timed hearers. The engine weighs no more, so further ones are not sought.
_MESSAGES: Final = 6  # that the engine's evidence is gathered over
_HEARS_SOME: Final = 1 - (1 - SHARES) ** _MESSAGES

_Sums: TypeAlias = tuple[float, float, float, float, float, float]  # moments of the directions
_NO_SUMS: Final = 0.0, 0.0, 0.0, 0.0, 0.0, 0.0


class Prospect(Row):
    heard: Float32  # the chance that two receivers hear it within a few seconds
    corroborated: Float32  # that two hear any one message
    timed: Float32  # that four clocks of one island hear it within a few seconds
    witnesses: Float32  # how many sites are expected to
    blur_m: Float32  # one sigma of its place by their clocks, without the most useful one


class _Link(Row):
    chance: Float64
    weight: Float64
    east: Float64
    north: Float64
    island: Int32


PROSPECT, _LINK = dtype_of(Prospect), dtype_of(_Link)


class Network(NamedTuple):
    """All but the last are by receiver."""

    masts: Rows[Mast]
    coverage: Array  # COVERAGE
    islands: Array  # 0 without a usable clock
    variances_m2: Array
    chosen: Array  # for each cell that has receivers, a few that count, and then -1


@jit
def foresee(network: Network, grounds: Array, near: Array, rows: Array, height_m: float) -> Array:
    """A PROSPECT for each of these `rows` of `grounds` (ECEF) and of `near`.

    `near` lists rows of `network.chosen`, nearest first, and then -1.
    """
    prospects, links = np.zeros(len(rows), PROSPECT), np.zeros(_MOST_LINKS, _LINK)
    for place, row in enumerate(rows):
        count = _listen(network, grounds[row], near[row], height_m, links, prospects[place])
        _time(links[:count], prospects[place])
    return prospects


@jit
def silences(masts: Rows[Mast], coverage: Array, aircraft: Array, pairs: Array) -> Array:
    """Returns the chance that each receiver, if it works, hears none of these aircraft.

    An aircraft is a row of ECEF and its height. `pairs` are of a receiver and an aircraft near it.
    """
    chances = np.ones(len(masts))
    for receiver, row in pairs:
        x, y, z, height_m = aircraft[row]
        sight, share = _link_to(masts[receiver], coverage[receiver], (x, y, z), height_m)
        chances[receiver] *= 1.0 - sight * _HEARS_SOME[share]
    return chances


@inner
def _link_to(mast: Mast, learned: Record, point: Point, height_m: float) -> tuple[float, int]:
    """Returns the chance that the point is in sight, and the grade of the share then decoded."""
    km = link.range_km(mast, point)
    band = link.band_of(mast, km, height_m / 1000)
    if band < 0:
        return 0.0, 0
    sight = SIGHTS[learned.sight[link.sector_of(mast, point), band]]
    return float(sight), int(learned.share[link.ring_of(km, 0)])


@inner
def _listen(
    network: Network, ground: Array, near: Array, height_m: float, links: Rows[_Link], out: Prospect
) -> int:
    """Fill in who would hear. Returns how many `links` it has made, to those with clocks."""
    east, north, up = east_north_up((ground[0], ground[1], ground[2]))
    point = moved((ground[0], ground[1], ground[2]), up, height_m)
    some = each = 0.0, 0.0, 0.0, 0.0
    count, timed = 0, 0.0
    for home in near:
        if home < 0 or timed > _AMPLE or out.witnesses > 2 * _AMPLE:
            break
        for receiver in network.chosen[home]:
            if receiver < 0:
                break
            mast, learned = network.masts[int(receiver)], network.coverage[receiver]
            sight, share = _link_to(mast, learned, point, height_m)
            if not sight:
                continue
            chance = sight * _HEARS_SOME[share]
            some, each = _with_one(some, chance), _with_one(each, sight * SHARES[share])
            out.witnesses += chance
            if network.islands[receiver] and count < _MOST_LINKS:
                away = point[0] - mast.x, point[1] - mast.y, point[2] - mast.z
                new, km = links[count], link.range_km(mast, point)
                new.east, new.north = dot(away, east) / (1000 * km), dot(away, north) / (1000 * km)
                new.chance, new.island = chance, network.islands[receiver]
                new.weight = chance * chance / network.variances_m2[receiver]
                count, timed = count + 1, timed + chance
    out.heard, out.corroborated = some[1], each[1]
    return count


@inner
def _with_one(
    at_least: tuple[float, float, float, float], chance: float
) -> tuple[float, float, float, float]:
    """The chances of at least one hearer, two, three and four, given one more receiver."""
    one, two, three, four = at_least
    return (
        one + chance * (1.0 - one),
        two + chance * (one - two),
        three + chance * (two - three),
        four + chance * (three - four),
    )


@inner
def _time(links: Rows[_Link], out: Prospect) -> None:
    island, at_least, sums = _main_island(links), (0.0, 0.0, 0.0, 0.0), _NO_SUMS
    for each in links:
        if each.island == island:
            at_least, sums = _with_one(at_least, each.chance), _plus(sums, each, each.weight)
    weakest = math.inf if len(links) else 0.0
    for each in links:
        if each.island == island:
            weakest = min(weakest, _weakest(_plus(sums, each, -each.weight)))
    out.timed, out.blur_m = at_least[3], 1.0 / math.sqrt(max(weakest, 1e-12))


@inner
def _main_island(links: Rows[_Link]) -> int:
    """The one that most hearers are in, if any is (Boyer and Moore's vote)."""
    island, lead = 0, 0.0
    for each in links:
        lead += each.chance if each.island == island else -each.chance
        if lead < 0.0:
            island, lead = int(each.island), -lead
    return island


@inner
def _plus(sums: _Sums, one: _Link, weight: float) -> _Sums:
    total, e, n, ee, en, nn = sums
    east, north = weight * one.east, weight * one.north
    ee, en, nn = ee + east * one.east, en + east * one.north, nn + north * one.north
    return total + weight, e + east, n + north, ee, en, nn


@inner
def _weakest(sums: _Sums) -> float:
    """What the ranges tell of the worst direction, with the time of sending unknown."""
    total, e, n, ee, en, nn = sums
    total = max(total, 1e-12)
    ee, en, nn = ee - e * e / total, en - e * n / total, nn - n * n / total
    return 0.5 * (ee + nn) - math.sqrt(0.25 * (ee - nn) * (ee - nn) + en * en)
