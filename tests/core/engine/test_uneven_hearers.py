"""A hearer that is far louder, vaguer or worse taught than the rest does not speak for them."""

from functools import partial

import numpy as np
import pytest

from skywatch.base.geo import LIGHT_M_S
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from tests.core.engine.stage import Stage, cruise, near
from tests.core.engine.test_witnesses import opened_at


def test_one_receivers_gross_misfit_does_not_drown_that_of_the_others():
    stage = Stage()
    lat, lon = zip(near(-90, 0), near(-95, 12), near(-100, -12), near(220, 10), strict=True)
    stage.model = Model.blank(make_sites(list("abcd"), lat, lon, 100.0))
    stage.trust_clocks()
    stage.fly(0, 6, partial(cruise, east_km=200, north_km=60), by=range(4)).run()
    (time,) = opened_at(stage)
    assert time < 3 and "each of a few receivers" in stage.incidents[0].evidence


def test_clocks_too_vague_to_see_a_gap_do_not_outweigh_those_that_see_it():
    stage = Stage()
    stage.model.clocks["bias_m"][4:] = 6000
    for number, t in enumerate(np.arange(0, 6, 0.5)):
        stage.send(t, cruise(t, 6), cruise(t), range(4, 8) if number % 2 else range(4))
    stage.run()
    (time,) = opened_at(stage)
    assert time < 5


@pytest.mark.parametrize(("hidden_m", "incidents"), [(350, 1), (3000, 0)])
def test_a_well_taught_clock_does_not_answer_for_two_whose_teachers_could_have_bent_them(
    hidden_m, incidents
):
    stage = Stage()
    stage.model.clocks["hidden_m"][[0, 1, 2]] = 350, hidden_m, hidden_m
    stage.clock_errors_s[[1, 2]] = np.array([-800, -1600]) / LIGHT_M_S
    stage.fly(0, 30, by=range(3)).run()
    assert len(opened_at(stage)) == incidents
