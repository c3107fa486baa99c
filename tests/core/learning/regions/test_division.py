"""Where borders are drawn."""

import numpy as np
import pytest
from scipy.spatial import KDTree

from skywatch.core.learning.clocks.tracks import points
from skywatch.core.learning.regions.division import GUESTS_WITHIN_KM, MOST_RECEIVERS, division_of
from skywatch.core.model.sites import Sites, make_sites


def sites_of(*crowds):
    """Each is so many receivers, a latitude and a longitude, and their scatter in degrees."""
    random = np.random.default_rng(0)
    places = np.vstack([random.normal(at, scatter, (n, 2)) for n, *at, scatter in crowds])
    lat, lon = random.permutation(places).T
    return make_sites([*map(str, range(len(lat)))], lat.clip(-89, 89), lon, 0.0)


def first(sites, count):
    return Sites(sites.ids[:count], sites.places[:count])


def test_a_network_has_one_region_until_it_outgrows_that():
    sites = sites_of((MOST_RECEIVERS + 1, 45, 10, 15))
    assert division_of(first(sites, MOST_RECEIVERS)).regions[0].is_whole
    assert len(division_of(sites).regions) == 2


def test_a_border_follows_an_ocean():
    sites = sites_of((15_000, 50, 10, 5), (9000, 40, -95, 6))
    division = division_of(sites)
    assert sorted(np.bincount(division.homes)) == [9000, 15_000] and not len(division.guests)


@pytest.mark.parametrize("middle", [(48, 10), (0, 180), (-55, -70)])
def test_a_continent_is_cut_evenly_and_beside_its_hub(middle):
    sites = sites_of((47_000, *middle, 22), (3000, *middle, 0.5))
    division, listed = division_of(sites), points(sites.places)
    assert len(division.regions) == 4 and len(division.guests) < 0.5 * len(listed)
    assert np.bincount(division.homes).max() < 1.1 * MOST_RECEIVERS
    hub = make_sites([""], *middle, 0.0).places
    in_hub = np.linalg.norm(listed - points(hub), axis=1) < 50e3
    assert len(np.unique(division.homes[in_hub])) == 1
    for index, region in enumerate(division.regions):
        homes = KDTree(listed[division.homes == index])
        near = np.isfinite(homes.query(listed, distance_upper_bound=990 * GUESTS_WITHIN_KM)[0])
        assert (region.numbers[:-1][near] >= 0).all()


def test_one_city_is_not_cut_however_many_stand_in_it():
    assert len(division_of(sites_of((40_000, 48, 10, 0.3))).regions) == 1


def test_a_list_in_order_of_longitude_is_cut_as_evenly():
    sites = sites_of((49_999, 20, 10, 25))
    sites = Sites(sites.ids, sites.places[np.argsort(sites.places["lon"])])
    assert np.bincount(division_of(sites).homes).max() < 1.2 * MOST_RECEIVERS


def test_receivers_that_join_seldom_move_a_border_and_then_it_has_another_number():
    sites = sites_of((24_100, 20, 10, 25))
    before, grown, redrawn = (division_of(first(sites, n)) for n in (22_001, 24_000, 24_100))
    assert before.drawing == grown.drawing != redrawn.drawing
    assert before.first_island(0) != redrawn.first_island(0)
    np.testing.assert_array_equal(grown.guests[: len(before.guests)], before.guests)
    for old, new in zip(before.regions, grown.regions, strict=True):
        np.testing.assert_array_equal(new.rows[: len(old.rows)], old.rows)
