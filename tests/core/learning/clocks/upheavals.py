"""Random worlds that are surveyed, and then attacked or rearranged. To try more of them:

python -m tests.core.learning.clocks.upheavals FIRST_SEED LAST_SEED [KIND...]
"""

import sys
from typing import NamedTuple

import numpy as np

from skywatch.core.learning.clocks import ClockCalibrator
from skywatch.core.learning.clocks.sites.frames import apart_m
from skywatch.core.learning.clocks.tracks import points as published
from skywatch.core.model.clocks import Proof
from tests.core.learning.clocks.world import START, World, points

SPOOFS = ("jump", "drag", "warp", "scatter", "one-place")
FORGERIES = ("step", "creep", "noise", "creep-and-drag")
MOVES = ("one-moves", "three-move")


class Harm(NamedTuple):
    unproven: int  # sites that stayed put, and lost their proof
    moved_m: float  # the furthest that one of them was moved
    stale_s: int  # the longest that a moved antenna was used as proven, over 250 m out


def is_proven(world):
    return world.clocks["proof"] == Proof.PROVEN


def errors_m(world):
    return apart_m(points(world.site_m, 50.0), published(world.clocks))


def upheaval(seed, kind, seconds=300):
    """None if hardly a site was proven. The calibrator restarts in three worlds of four."""
    rng = np.random.default_rng([seed, 9])
    count, side_m = rng.choice([12, 20, 30, 50]), rng.choice([250e3, 400e3, 600e3])
    aircraft = rng.choice([30, 60, 120])
    misplace_m = rng.normal(0, rng.choice([10, 300]), (count, 2))
    misplace_m[::6] *= 10
    world = World(seed, count, aircraft, side_m, misplace_m=misplace_m)
    world.run(rng.choice([60, 200]))
    proven, places = is_proven(world), published(world.clocks)
    if proven.sum() < 3:
        return None

    middle_m = world.site_m[rng.choice(np.flatnonzero(proven))].copy()
    nearest = np.argsort(np.hypot(*(world.site_m - middle_m).T))
    way = np.cos(rng.uniform(0, 7) - np.array([0, np.pi / 2]))
    size_m, speed_m_s = rng.choice([300, 600, 2e3, 20e3]), rng.choice([1, 4, 15])
    share, party = rng.choice([0.2, 0.5, 0.8, 1]), nearest[: kind == "one-moves"]
    if kind in FORGERIES:
        party = nearest[1 : 1 + rng.choice([2, 3, count // 4, count // 3])]
    elif kind == "three-move":
        party = rng.choice(count, 3, replace=False)
    proven[party], restart = False, rng.choice([-1, 1, 40, 100])
    warp, scatter_m = rng.normal(0, 1, (2, 2)), rng.normal(0, size_m, (aircraft, 2))

    unproven, moved_m, stale_s = np.zeros(count, bool), 0.0, np.zeros(count, int)
    for second in world.seconds(seconds):
        away_m, gone_m = world.place_m - middle_m, speed_m_s * second
        if second == 1:
            spoofed = np.hypot(*away_m.T) <= np.quantile(np.hypot(*away_m.T), share)
            world.site_m[party] += way * size_m * (kind in ("step", *MOVES))
            world.forged_s[:, party] = rng.normal(0, size_m / 3e8, (aircraft, 1)) * (
                kind == "noise"
            )
        world.site_m[party] += way * speed_m_s * kind.startswith("creep")
        world.spoof_m = spoofed[:, None] * {
            "jump": way * size_m,
            "drag": way * gone_m,
            "warp": away_m @ warp * gone_m / side_m,
            "scatter": scatter_m,
            "one-place": way * 5e3 - away_m,
            "creep-and-drag": -way * gone_m,
        }.get(kind, 0.0)
        if second == restart:
            world.calibrator = ClockCalibrator(world.sites(), world.clocks)
            if seed % 2:
                world.calibrator.resume(START + world.elapsed_s)
        unproven |= proven & ~is_proven(world)
        moved_m = apart_m(places, published(world.clocks))[proven].max(initial=moved_m)
        stale_s[party] += (is_proven(world) & world.usable & (errors_m(world) > 250))[party]
    return Harm(int(unproven.sum()), round(moved_m), int(stale_s.max()) * (kind in MOVES))


if __name__ == "__main__":
    kinds = sys.argv[3:] or [*SPOOFS, *FORGERIES, *MOVES]
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        kind = kinds[seed % len(kinds)]
        print(seed, kind, upheaval(seed, kind), flush=True)
