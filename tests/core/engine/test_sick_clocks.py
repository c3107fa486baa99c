"""Track points stay inside their radius under a fault that the calibrator has not seen."""

from dataclasses import replace
from itertools import product

import numpy as np
import pytest

from benchmarks.tracks import CASES, simulated
from skywatch.base.geo import LIGHT_M_S, distance_m, to_point
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from tests.core.engine.stage import HEAD, T0, cruise, near, passing_by
from tests.core.engine.test_tracks import ALL_DIRECT, Jammed

ONSET_S, END_S = 10, 40
FAULTS = {  # seconds that are added to a clock, for a size from 1 to 10
    "slips once": lambda size, t: 1e-6 * size * (t > ONSET_S),
    "keeps slipping": lambda size, t: 1e-6 * size * (t // ONSET_S),
    "drifts": lambda size, t: 5 * size * max(t - ONSET_S, 0) / LIGHT_M_S,
    "always echoes": lambda size, _: 1e-6 * np.clip(size, -3, 3),
}


def misses(receivers, fault, direct, seed):
    """Each point's error since the onset, as a share of its radius."""
    rng, stage = np.random.default_rng([seed, receivers]), Jammed()
    lat, lon = zip(*(near(*km) for km in rng.uniform(-120, 120, (receivers, 2))), strict=True)
    stage.model = Model.blank(make_sites([f"r{k}" for k in range(receivers)], lat, lon, 100.0))
    stage.trust_clocks()
    stage.model.clocks["direct"] = direct
    paths = {HEAD + k: passing_by(*rng.uniform(-130, 130, 2), rng.uniform(0, 7)) for k in range(3)}
    size, chance = rng.choice([-1, 1]) * 10 ** rng.random(), rng.uniform(0.6, 0.95)
    for t in np.arange(0, END_S, 0.4):
        stage.clock_errors_s[0] = fault(size, t)
        for head, path in paths.items():
            stage.jam(t, t + 0.1, path, np.flatnonzero(rng.random(receivers) < chance), head=head)
    for point in stage.points():
        if (t := point["time"] - T0) > ONSET_S:
            true = paths[HEAD & ~0xFFFFFF | int(point["aircraft"], 16)](t)
            error_m = distance_m(to_point(point["lat"], point["lon"], 0), to_point(*true, 0))
            yield 1e-3 * error_m / point["radius_km"]


def assert_inside(receivers, fault, direct, least_points_hz):
    shares = [each for seed in range(6) for each in misses(receivers, FAULTS[fault], direct, seed)]
    assert len(shares) > least_points_hz * 6 * 3 * (END_S - ONSET_S)
    assert np.mean(np.less(shares, 1)) >= 0.95


@pytest.mark.parametrize(
    ("receivers", "fault"),
    [*product((4, 5, 6), ("slips once", "keeps slipping")), (4, "drifts"), (8, "drifts")],
)
def test_nineteen_points_in_twenty_are_inside_their_radius(receivers, fault):
    assert_inside(receivers, fault, ALL_DIRECT, 0.5)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(
    ("receivers", "least_hz"), [(3, 0.2), (4, 0.3), (5, 0.5), (6, 0.5), (8, 0.5)]
)
def test_so_they_are_on_bearings_that_may_echo(receivers, least_hz, fault):
    assert_inside(receivers, fault, 0, least_hz)


FEW = pytest.mark.xfail(reason="sick-clock-misplaces-tracks", strict=True, raises=AssertionError)


@pytest.mark.parametrize(
    "fault", [pytest.param(each, marks=() if each == "drifts" else FEW) for each in FAULTS]
)
def test_and_four_such_hearers_give_a_point_every_two_seconds(fault):
    assert_inside(4, fault, 0, 0.5)


@pytest.mark.parametrize("seed", [1, 7])
def test_and_on_a_jammed_coast_whose_clocks_slip_drift_and_echo_as_they_are_learned(seed):
    points = simulated(replace(CASES["unkind-coast"], seed=seed, world_seed=seed))[1]
    assert len(points) > 2000 and np.mean(points["error_m"] < points["radius_m"]) >= 0.95


def test_three_hearers_of_whom_one_was_always_wrong_hear_just_what_another_place_would_give():
    def further_s(t):
        sites = [place.item() for place in wrong.model.sites.places[["x", "y", "z"]]]
        there, here = (to_point(*cruise(t, km), wrong.height_m) for km in (1, 0))
        return np.array([distance_m(s, there) - distance_m(s, here) for s in sites]) / LIGHT_M_S

    wrong, elsewhere = Jammed(), Jammed()
    for t in np.arange(0, 10, 0.2):
        wrong.clock_errors_s[:] = further_s(t)
        wrong.jam(t, t + 0.1, by=(0, 3, 5))
        elsewhere.jam(t, t + 0.1, lambda t: cruise(t, 1), by=(0, 3, 5))
    clocks = [
        np.concatenate([batch.unplaced["clock"] for _, batch in stage.batches()]).astype(int)
        for stage in (wrong, elsewhere)
    ]
    assert len(clocks[0]) == 150 and np.abs(clocks[0] - clocks[1]).max() <= 1
    assert wrong.points()
