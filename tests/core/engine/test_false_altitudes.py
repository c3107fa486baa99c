"""Aircraft that broadcast their true position, and a false altitude."""

import math
from functools import cache

import numpy as np
import pytest

from tests.core.engine.stage import HEAD, HEIGHT_M, T0, Stage, kinds, passing_by
from tests.core.engine.test_accord import among
from tests.support import skies as h


def too_low_m(t):
    return np.clip(40 * (t - 100), 0, 6000)


@cache
def sinking(seed=14, receivers=4):
    sky = h.Sky(seed, 400)
    sky.add_receivers(receivers, 40)
    sky.add_traffic(25, 120)
    random, victims = sky.random, []
    for _ in range(12):
        course = h.wandering(random, *random.uniform(-25, 25, 2), random.uniform(40, 90), 400)
        alt_m = random.uniform(8e3, 11e3)
        victims.append(sky.add_flight(course, alt_m=alt_m, alt_error_m=lambda t: -too_low_m(t)))
    return h.score(sky), victims


@pytest.mark.parametrize("world", [(), (27, 3), (23, 3)])
def test_true_positions_are_inside_their_radius(world):
    result, victims = sinking(*world)
    inside = [
        h.distance_km(row["sent"].lat, row["sent"].lon, row["true_lat"], row["true_lon"])
        <= row["true_radius_km"]
        for row in result.of(*victims)
        if row["true_lat"] is not None
    ]
    assert len(inside) > 500 and np.mean(inside) > 0.95


def test_no_alert_overstates_the_error():
    result, victims = sinking()
    alerts = result.alerts_of(*victims)
    assert any("broadcast altitude" in alert["evidence"] for alert in alerts)
    assert all(1e3 * a["offset_km"] <= too_low_m(a["time"] - result.epoch) for a in alerts)


@pytest.mark.parametrize("tied", [True, False])
def test_only_clocks_that_are_tied_to_each_other_refute_an_altitude(tied):
    """Others may have strayed by kilometres, and in the pattern of another height."""
    stage = among((-12, 10), (-20, -6), (-3, -6), (90, 60), (-110, 50), (20, -120), (-60, -90))
    stage.model.clocks["untied"] = 0 if tied else -1
    stage.fly(0, 40, by=range(7), alt_m=4000).run()
    assert bool(stage.incidents) == tied


@pytest.mark.parametrize("type_code", [11, 20])
def test_after_an_impossible_step_nothing_is_clean_for_two_minutes(type_code):
    how = {"type_code": type_code, "by": range(3, 8)}
    verdicts = Stage().fly(0, 20, **how).fly(20, 180, alt_m=7500, **how).run()
    assert "clean" not in kinds(verdicts, 20, 140)
    assert kinds(verdicts, 145) == {"clean"}  # the step may have been to the truth


def vertical_km(verdicts):
    return [row["vertical_resolution_km"] or math.inf for row in h.clean(verdicts)]


@pytest.mark.parametrize("m_s", [40, math.inf], ids=["drifts", "steps"])
@pytest.mark.parametrize("from_s", [-999, 8], ids=["on entering", "later"])
@pytest.mark.parametrize("error_m", [-6000, -3000, -1800, 1800, 3000])
def test_at_most_1_in_20_is_clean_more_finely_than_its_altitude_is_out(error_m, from_s, m_s):
    stage, rng = Stage(), np.random.default_rng(0)

    def out_m(t):
        return np.clip(m_s * (t - from_s + 0.1), 0, abs(error_m))

    for head in range(HEAD, HEAD + 8):
        path, by = passing_by(*rng.uniform(-150, 150, 2)), rng.permutation(8)[: rng.integers(4, 9)]
        for t in np.arange(0, 60, 1.5):
            alt_m = HEIGHT_M + math.copysign(out_m(t), error_m)
            stage.send(t, path(t), path(t), by, head=head, alt_m=alt_m)
    verdicts = stage.run()
    errors_km = [1e-3 * out_m(row["time"] - T0) for row in h.clean(verdicts)]
    assert 20 * np.less_equal(vertical_km(verdicts), errors_km).sum() <= len(verdicts)


def test_an_altitude_is_checked_finely_only_where_a_receiver_looks_up_at_it():
    def over(east_km, **how):
        path = passing_by(east_km, 0)
        return np.median(vertical_km(Stage().fly(0, 30, path, path, **how).run()))

    assert over(60) == 2 < over(-15)
    assert over(60, type_code=20) == math.inf  # a satellite height, whose scale is disputed
