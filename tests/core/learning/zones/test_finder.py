"""Samples are made by hand, so that each test has just the aircraft that it speaks of."""

import numpy as np
import pytest

from skywatch.base.geo import to_point
from skywatch.core.engine.samples import DOUBTED, SAMPLE, SAMPLED_COPY, SUSPECT, Samples
from skywatch.core.learning.zones import ZoneFinder
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.core.model.zones import NO_ZONE, ZoneKind, zone_at

START = 1.8e9
SITES = make_sites(list("abcdef"), 0.0, np.linspace(-1, 1, 6), 0.0)
AIRPORT = (300, 0)


def point(km):
    return to_point(km[1] / 111.0, km[0] / 111.0, 10_000.0)


def aircraft(claim, true=None, by=(0, 1, 2), speed=30):
    return claim, true, by, speed


def see(finder, second, traffic, standings=()):
    messages, receivers = np.zeros(len(traffic), SAMPLE), []
    for address, (claim, true, by, speed) in enumerate(traffic):
        message = messages[address]
        message["time"], message["aircraft"] = START + second, address + 1
        message["x"], message["y"], message["z"] = point(claim)
        message["velocity"][1], message["first"] = speed, len(receivers)
        message["count"] = message["hearers"] = len(by)
        receivers += by
        if true:
            message["standing"], message["true_radius_m"] = SUSPECT | DOUBTED, 500
            message["true_x"], message["true_y"], message["true_z"] = point(true)
    for message, standing in zip(messages, standings, strict=False):
        message["standing"], message["true_radius_m"] = standing, np.inf
    copies = np.zeros(len(receivers), SAMPLED_COPY)
    copies["receiver"] = receivers
    finder.observe(Samples(messages, copies), SITES)
    return finder.publish(START + second)


def holds(zones, kind, km, second=0):
    return zone_at(zones.view(np.recarray), kind.value, point(km), START + second) != NO_ZONE


def circling(second, **how):
    turn = second / 40 + np.array([0, 0.1, 0.2])
    claims = zip(AIRPORT[0] + 5 * np.cos(turn), 5 * np.sin(turn), strict=True)
    return [aircraft(claim, (50 * k, 30), **how) for k, claim in enumerate(claims)]


def test_a_spot_grows_to_hold_the_circle_and_ends_three_minutes_after_it():
    finder = ZoneFinder(SITES)
    assert holds(see(finder, 0, circling(0)), ZoneKind.SPOT, (305, 0))
    for second in range(1, 260):
        zones = see(finder, second, circling(second))
    assert all(holds(zones, ZoneKind.SPOT, km, 260) for km in [(305, 0), (295, 0), (300, 5)])
    assert not holds(zones, ZoneKind.SPOT, (310, 0), 260)
    assert holds(zones, ZoneKind.SPOT, AIRPORT, 430)
    assert not holds(zones, ZoneKind.SPOT, AIRPORT, 450)
    assert not holds(zones, ZoneKind.SPOT, AIRPORT, -3600)
    assert not len(see(finder, 450, []))


@pytest.mark.parametrize(
    "traffic",
    [
        circling(0)[:2],
        circling(0, by=(0, 1)),
        circling(0, by=(0,)),
        [aircraft((300, 0.1 * k)) for k in range(8)],
        [aircraft((300, 0.2 * k), (270, 0.2 * k)) for k in range(4)],
    ],
    ids=["two aircraft", "two feeders", "one feeder", "a thermal", "a shifted airport"],
)
def test_these_make_no_spot(traffic):
    assert ZoneKind.SPOT not in see(ZoneFinder(SITES), 0, traffic)["kind"]


def test_doubted_gliders_make_no_spot_though_the_middles_of_their_hearers_differ():
    finder, hearers = ZoneFinder(SITES), [(0, 1, 2), (1, 2, 3), (3, 4, 5)]
    for second in range(60):
        traffic = [aircraft((0, 0.1 * k), by=by) for k, by in enumerate(hearers)]
        assert not len(see(finder, second, traffic, [DOUBTED] * 3))


@pytest.mark.parametrize("apart", [False, True])
def test_aircraft_that_no_clock_locates_are_apart_only_if_their_hearers_keep_saying_so(apart):
    finder, hearers = ZoneFinder(SITES), [(0, 1, 2), (1, 2, 3), (3, 4, 5)]
    for second in range(30):
        turn = 0 if apart else second
        traffic = [aircraft((0, 0.1 * k), by=hearers[(k + turn) % 3]) for k in range(3)]
        zones = see(finder, second, traffic, [DOUBTED | SUSPECT, DOUBTED, DOUBTED])
    assert holds(zones, ZoneKind.SPOT, (0, 0), 30) == apart


def jumped(count, **how):
    return [aircraft((20 * k, 40), (20 * k, 0), speed=230, **how) for k in range(count)]


def honest(count):
    return [aircraft((10 * k, -20), speed=230) for k in range(count)]


def test_an_area_is_where_aircraft_that_are_struck_together_really_are():
    zones = see(ZoneFinder(SITES), 0, jumped(3) + honest(4))
    assert zones["kind"].tolist() == [ZoneKind.AREA]
    assert holds(zones, ZoneKind.AREA, (0, -100))
    assert not holds(zones, ZoneKind.AREA, (0, 200))
    assert not holds(zones, ZoneKind.AREA, (0, 0), 70)


@pytest.mark.parametrize("traffic", [jumped(3) + honest(10), jumped(6, by=(0, 1))])
def test_a_few_among_many_make_no_area_nor_do_two_feeders(traffic):
    assert not len(see(ZoneFinder(SITES), 0, traffic))


def test_lone_attacks_at_different_times_make_no_area():
    finder, later = ZoneFinder(SITES), [aircraft((20 * k, 0)) for k in range(3)]
    for second in range(60):
        count = 1 + second // 20
        assert not len(see(finder, second, jumped(count) + later[count:] + honest(3)))


def test_a_saved_model_has_no_zones(tmp_path):
    plain = Model.blank(SITES)
    model = plain.with_parts(zones=see(ZoneFinder(SITES), 0, circling(0)))
    assert model.version != plain.version
    model.save(tmp_path)
    assert not len(Model.load(tmp_path).zones)
    assert not len(model.for_sites(SITES).zones)
