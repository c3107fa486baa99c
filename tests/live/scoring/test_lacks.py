"""The status goes by what each operator lacks."""

import numpy as np
import pytest

from skywatch.base import edition, squares
from skywatch.cluster.registry import Change, Receiver, Registry
from skywatch.formats.roster import Feeding, encode_rows
from skywatch.live.scoring.lacks import Lacks
from skywatch.live.scoring.pacer import Standing
from tests.live.delivery.outcomes import change, outcome, verdict
from tests.live.scoring.lacking import CALM_S, REGIONS, START, Fault, World

BEGAN = START + CALM_S


def delayed(world, since_s, until_s):
    """For each operator, the share of its statuses in that span of the faults."""
    span = [each for time, each in world.statuses if since_s <= time - BEGAN < until_s]
    return np.mean([[status.delayed for status in each] for each in span], axis=0).tolist()


@pytest.mark.parametrize("seed", [*range(4), 1058, 1063, 1071, 2013, 3279])
def test_no_late_verdict_is_hidden_and_few_statuses_are_needlessly_delayed(seed):
    counts = World(seed).run().count_up()
    assert counts["hidden"] == 0
    assert counts["needless"] <= 0.01 * counts["lacking nothing"]


@pytest.mark.parametrize("kind", ["stall", "queue"])
def test_a_queue_in_front_of_one_region_shows_there_alone(kind):
    world = World(1, [Fault(kind, 2, BEGAN, BEGAN + 20)]).run()
    counts = world.count_up()
    assert counts["late"] > 20 and counts["hidden"] == 0
    assert delayed(world, 5, 20) == [0, 0, 1, 0, 0]
    assert not any(delayed(world, 35, 60))


def test_a_district_that_goes_deaf_cannot_be_told_from_one_that_stalls_so_it_is_delayed_too():
    deaf, stalled = (World(1, [Fault(k, 2, BEGAN, BEGAN + 20)]).run() for k in ("deaf", "stall"))
    assert deaf.count_up()["late"] == 0 < stalled.count_up()["late"]
    assert delayed(deaf, 5, 20) == delayed(stalled, 5, 20) == [0, 0, 1, 0, 0]
    assert not any(delayed(deaf, 26, 60))


def test_a_whole_crowd_that_falls_silent_delays_nobody():
    """That is how a recording ends."""
    world = World(1, [Fault("stall", n, BEGAN, BEGAN + 99) for n in range(REGIONS)]).run()
    assert not any(delayed(world, 0, 60))


def with_two_nodes_cut():
    """Only the first region feeds just those two."""
    world = World(2, [Fault("cut", n, BEGAN, BEGAN + 20) for n in (0, 1)], twice=1, nodes=3)
    world.near = [{0, 1}, *[{0, 2}, {1, 2}] * 2]
    return world.run()


def test_two_silent_data_centres_delay_only_the_operator_that_fed_just_those():
    world = with_two_nodes_cut()
    counts = world.count_up()
    assert counts["late"] > 20 and counts["hidden"] == 0
    assert delayed(world, 5, 20) == [1, 0, 0, 0, 0]
    assert not any(delayed(world, 40, 60))


def test_until_an_upgrade_is_finished_they_delay_everybody(monkeypatch):
    monkeypatch.setattr(edition, "in_force", 3)
    assert delayed(with_two_nodes_cut(), 5, 20) == [1] * REGIONS


def test_two_crashes_delay_nobody_once_the_feeders_have_dialled_elsewhere():
    world = World(3, [Fault("crash", n, BEGAN, BEGAN + 60) for n in (0, 1)], twice=0, nodes=3).run()
    assert any(delayed(world, 3, 8)) and not any(delayed(world, 14, 60))


def lacking_after_a_move(after_s, *, lent=(), is_draining=False, has_moved=True):
    """A receiver fed nodes 0 and 1, which are silent, and is heard on node 2 so much later."""
    registry, fed = Registry(), encode_rows(np.array([Feeding.LIVE]))
    registry.apply(Change({0: Receiver("a", 50.0, 8.0, 0.0, None)}))
    lacks, silent = Lacks(registry), Standing(not lent, False, 0, (0, fed), b"")
    for now in range(after_s):
        lacks.note(
            now, {0: silent, 1: silent, 2: Standing(False, False, now, (now, b""), b"")}, lent
        )
    back = Standing(False, True, after_s, (after_s, b""), b"") if is_draining else silent
    other = Standing(False, False, after_s, (after_s, fed * has_moved), b"")
    lacks.note(after_s, {0: back, 1: back, 2: other}, lent)
    return bool(lacks.places({}))


def test_silent_nodes_may_hold_a_long_gap_but_not_a_short_one_unless_they_say_so():
    assert not lacking_after_a_move(8)
    assert lacking_after_a_move(8, is_draining=True)
    assert lacking_after_a_move(30)


def test_lost_machines_count_for_the_receivers_that_are_still_unheard():
    assert lacking_after_a_move(30, lent={0, 1}, has_moved=False)
    assert not lacking_after_a_move(30, lent={0, 1})


@pytest.mark.parametrize(("through", "lacks_any"), [(0.0, False), (900.0, True)])
def test_silent_logs_may_hold_a_switched_off_receivers_frames_unless_they_are_new(
    through, lacks_any
):
    """A healing opens new ones, and their nodes take seconds to start."""
    registry = Registry()
    registry.apply(Change({0: Receiver("a", 50.0, 8.0, 0.0, None)}))
    lacks = Lacks(registry)
    lacks.note(1000, dict.fromkeys([0, 1], Standing(True, False, through, None, b"")), ())
    assert bool(lacks.places({})) == lacks_any


def test_the_place_that_an_open_incident_claims_lacks_what_its_hearers_do():
    registry, fed = Registry(), encode_rows(np.array([Feeding.LIVE]))
    registry.apply(Change({0: Receiver("a", 50.0, 8.0, 0.0, None)}))
    lacks, claims = Lacks(registry), [(30.0, 40.0), (10.0, 40.0)]
    lacks.note(1, dict.fromkeys([0, 1], Standing(True, False, 0, (0, fed), b"")), ())

    def are_lacking():
        maps = (squares.within(squares.squares_at(*np.array([at]).T), 0) for at in claims)
        return [squares.overlap(lacks.places({}), squares.as_runs(each)) for each in maps]

    near, far = (51.0, 9.0), (51.0, -30.0)
    suspects = verdict(1, claims[0], heard=near, began=1), verdict(2, claims[1], heard=far, began=1)
    lacks.note_suspects(outcome(suspects))
    assert are_lacking() == [True, False]
    lacks.note_suspects(outcome(changes=[change(1, "closed", near)]))
    assert are_lacking() == [False, False]


@pytest.mark.parametrize("lat", [-89.9, -60, 0.2, 47.5, 78.9, 86])
def test_a_receivers_reach_has_every_place_within_it_and_little_more(lat):
    rng = np.random.default_rng(0)
    lats, lons = np.clip(lat + rng.uniform(-9, 9, 50_000), -90, 90), rng.uniform(-180, 180, 50_000)
    a, b, across = np.radians(lat), np.radians(lats), np.radians(lons - 179.6)
    km = 6371 * np.arccos(np.sin(a) * np.sin(b) + np.cos(a) * np.cos(b) * np.cos(across))
    sites = squares.squares_at(np.full(2, lat), np.full(2, 179.6))
    found = squares.count_near(places := squares.squares_at(lats, lons), sites, 480)
    assert {*found[km < 480]} == {2} and {*found[km > 1000]} == {0}
    assert np.array_equal(squares.within(sites, 480)[places], found > 0)


def test_runs_overlap_only_if_they_share_a_square():
    rng = np.random.default_rng(0)
    for one, other in rng.random((500, 2, 12)) < 0.2:
        assert squares.overlap(*map(squares.as_runs, (one, other))) == (one & other).any()
