"""Tracks along a coast, where three hearers' ranges often fit two places."""

from dataclasses import replace

import numpy as np

from benchmarks.tracks import CASES, simulated


def test_no_point_is_ten_radii_from_its_aircraft():
    _, points = simulated(replace(CASES["coast"], seed=73009, world_seed=73009))
    assert np.count_nonzero(points["error_m"] > 10 * points["radius_m"]) == 0
