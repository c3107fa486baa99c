import numpy as np
import pytest

from skywatch.core.engine.judging.fingerprint.tally import TALLY
from skywatch.core.learning.cells.company import Company
from skywatch.core.model.sites import make_sites
from tests.core.learning.cells.test_learner import describe
from tests.support import skies as h

SITES = make_sites(["a", "b", "c"], [50, 50, 51], [8, 9, 8], 100.0)


def teaching(norths_km, resolution_km=100.0):
    """The share of tallies that may teach, of aircraft that fly east for ten minutes."""
    company, doubted = Company(), []
    for time in range(1000, 1600, 20):
        tallies = np.zeros(len(norths_km), TALLY)
        tallies["resolution_km"] = resolution_km
        for tally, north_km in zip(tallies, norths_km, strict=True):
            describe(tally, time, (0.25 * time - 300, north_km), (0, 1, 2))
        company.screen(tallies, SITES.places)
        doubted += tallies["doubted"].tolist()
    return 1 - np.mean(doubted)


@pytest.mark.parametrize("norths_km", [[0], range(8), [0, 1, 2, 100, 101]])
def test_one_aircraft_or_a_close_group_or_two_teach_nothing(norths_km):
    assert teaching(norths_km) == 0


def test_aircraft_in_three_places_teach_and_so_does_one_that_clocks_confirm():
    assert teaching([0, 60, -60]) > 0.95
    assert teaching([0], resolution_km=0.5) == 1


def test_a_sky_that_is_all_out_by_one_offset_is_not_learned():
    sky = h.Sky(1, 330)
    sky.add_receivers(25, 200)
    sky.remove_clocks()
    victims, honest = sky.add_traffic(60, 200, end=200), sky.add_traffic(40, 200, start=200)
    for victim in victims:
        victim.claim = h.shifted(victim.course, h.step(120, 50))
    result = h.score(sky)
    assert not h.clean(result.of(*victims))
    assert not result.alerts_of(*honest)
    assert len(h.clean(result.of(*honest))) > 1000
