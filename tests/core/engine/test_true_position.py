"""A suspect's true position is of its verdict's own time, whatever the claim does meanwhile."""

import math
from functools import partial

import numpy as np
import pytest

from skywatch.base.geo import distance_m, to_point
from tests.core.engine.fingerprint.test_evidence import Crowd
from tests.core.engine.stage import T0, Stage, cruise, first, near


def turning(t):
    """Three degrees a second at 110 m/s, which is about as hard as an airliner turns."""
    return near(2.1 * math.sin(t / 19), 2.1 * math.cos(t / 19))


def errors_and_radii_km(verdicts, truth):
    def error_km(v):
        true = to_point(*truth(v["time"] - T0), 0)
        return distance_m(to_point(v["true_lat"], v["true_lon"], 0), true) / 1000

    return np.array([(error_km(v), v["true_radius_km"]) for v in verdicts]).T


@pytest.mark.parametrize(("truth", "median_km"), [(cruise, 0.05), (turning, 0.15)])
@pytest.mark.parametrize("km_s", [0.001, -0.23], ids=["standing", "flying back"])
def test_the_true_position_keeps_up_with_an_aircraft_that_leaves_its_claim(truth, median_km, km_s):
    verdicts = Stage().fly(0, 60, lambda t: near(km_s * t, 40), truth).run()
    errors_km, radii_km = errors_and_radii_km(first(verdicts, 8), truth)
    assert np.median(errors_km) < median_km
    assert (errors_km < radii_km).all() and radii_km.max() < 0.5


def test_without_clocks_it_flies_on_from_before_a_jump_and_does_not_follow_the_claim():
    stage = Stage().fly(0, 20, clocked=False)
    verdicts = stage.fly(20, 25, lambda t: near(0.03 * t, 900), clocked=False).run()
    errors_km, radii_km = errors_and_radii_km(first(verdicts, 23), cruise)
    assert errors_km.max() < 0.15 and (errors_km < radii_km).all()


@pytest.mark.parametrize("out_km", [1.5, 10])
def test_a_jump_from_a_track_that_no_clocks_checked_has_the_truth_in_its_radius(out_km):
    crowd = Crowd().fly(0, 40, claim=partial(cruise, north_km=out_km))
    verdicts = crowd.fly(40, 50, claim=partial(cruise, north_km=out_km, east_km=150)).run()
    placed = [each for each in verdicts if each["true_radius_km"]]
    errors_km, radii_km = errors_and_radii_km(placed, cruise)

    assert len(placed) > 10
    assert (errors_km < radii_km).all() and radii_km.max() <= 100


@pytest.mark.parametrize("clocked", [True, False])
def test_a_claim_on_another_continent_is_as_far_out_as_one_would_have_to_fly(clocked):
    def over_lima(t):
        return -12 + t / 500, -77

    stage = Stage().fly(0, 20, clocked=clocked).fly(20, 40, over_lima, clocked=clocked)
    stage.run()
    assert stage.incidents[-1].largest_offset_km == pytest.approx(
        10_660, rel=0.005
    )  # the chord is 9,460
