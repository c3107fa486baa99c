"""Aircraft with no fix or an incident are followed by arrival times alone."""

from itertools import product

import numpy as np
import pytest

from skywatch.base.geo import LIGHT_M_S, distance_m, to_point
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.tables import track_table
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.live.scoring.agreement import agree
from skywatch.testbed.simulator.squitter import STATUS, unplaced_body
from tests.core.engine.fingerprint.test_evidence import Taught
from tests.core.engine.stage import (
    EVERYONE,
    HEAD,
    HEIGHT_M,
    T0,
    Stage,
    cruise,
    first,
    near,
    passing_by,
)
from tests.core.engine.test_true_position import turning
from tests.support.skies import distance_km

ALL_DIRECT = 2**32 - 1
TYPE_CODE_0 = unplaced_body(0, HEIGHT_M, 0)


class Jammed(Stage):
    height_m = HEIGHT_M

    def jam(self, start_s, end_s, truth=cruise, by=EVERYONE, body=TYPE_CODE_0, slow=(), **how):
        """The same bytes five times a second."""
        for t in np.arange(start_s, end_s, 0.2):
            for receiver in by:
                site = self.model.sites.places[receiver][["x", "y", "z"]].item()
                flight_m = distance_m(to_point(*truth(t), self.height_m), site) + self._rng.normal(
                    0, 40
                )
                clock = round(
                    12e6 * (1000 + t + flight_m / LIGHT_M_S + self.clock_errors_s[receiver])
                )
                self.hear(T0 + t, body, receiver, clock, late_s=1.5 * (receiver in slow), **how)
        return self

    def batches(self):
        for now, batch in super().batches():
            rows = batch.receptions
            others = np.isin(rows["body"] >> 51, (0, 31))
            yield float(now), batch._replace(receptions=rows[~others], unplaced=rows[others])

    def points(self):
        self.verdicts = self.run()
        return track_table(*self.outcomes).to_pylist()


def errors_m(points, truth=cruise):
    """Also checks that nineteen in twenty are inside their radius."""
    places = [
        (to_point(p["lat"], p["lon"], 0), to_point(*truth(p["time"] - T0), 0)) for p in points
    ]
    errors = np.array([distance_m(*pair) for pair in places])
    assert np.mean(errors < [1000 * p["radius_km"] for p in points]) >= 0.95
    return errors


@pytest.mark.parametrize("truth", [cruise, turning])
@pytest.mark.parametrize(("by", "most_m"), [(EVERYONE, 70), ((0, 3, 5), 120)])
def test_an_aircraft_with_no_fix_gets_a_point_a_second(truth, by, most_m):
    points = Jammed().jam(0, 60, truth, by).points()
    assert 55 <= len(points) <= 58 and points[0]["time"] < T0 + 5
    assert errors_m(points, truth).max() < most_m
    assert {(p["reason"], p["incident"], p["altitude_ft"]) for p in points} == {
        ("no_fix", None, 32_800)
    }
    assert all(0 <= p["issued"] - p["time"] < 1 for p in points)


def test_a_low_aircraft_beyond_a_close_pair_of_its_three_hearers_is_not_put_beside_them():
    def beyond(t):
        return 48.837 - 3.7e-4 * t, 5.542 + 4e-4 * t

    stage, lat, lon = Jammed(), [48.9688, 48.6166, 48.6716], [4.1508, 5.0038, 5.1035]
    stage.model, stage.height_m = Model.blank(make_sites([*"abc"], lat, lon, 300.0)), 630.0
    stage.model.radios["delay_spread_s"] = 0.02
    stage.trust_clocks()
    if points := stage.jam(0, 120, beyond, range(3), unplaced_body(0, 630.0, 0)).points():
        errors_m(points, beyond)


def test_a_second_place_that_fits_is_not_ruled_out_because_its_filter_strayed():
    stage, engine = Jammed(), Engine()
    sites = [near(-126, 2), near(-125, 2), near(67, 10), near(94, 5)]
    stage.model = Model.blank(make_sites([*"abcd"], *zip(*sites, strict=True), 100.0))
    stage.trust_clocks()
    for now, batch in stage.jam(0, 30, passing_by(92, 28), range(4)).batches():
        if now == T0 + 15:
            rivals = engine._tracker.pursuits.table.rows["belief"]["flights"][:, 1]
            assert rivals["time"].any()
            rivals["y"] += 8000
        assert not len(engine.tick(batch, stage.model, now, now)[0].tracks)
    assert engine.snapshot().pursued["belief"]["second_m"] > 30e3


def test_an_altitude_that_is_stuck_does_not_move_the_track():
    stage, stuck = Jammed(), unplaced_body(0, 0.0, 0)
    points = stage.jam(0, 20, body=stuck).jam(45, 90, by=(0, 1, 2), body=stuck).points()
    assert len(points) > 15
    errors_m(points)


def points_as_clocks_run_off(vouched, hearers):
    stage, rates = Jammed().jam(0, 10), np.random.default_rng(2).normal(0, 30e-9, 8)
    stage.model.clocks["vouched"] = vouched
    for t in range(10, 130):
        stage.clock_errors_s += rates
        stage.jam(t, t + 0.5, by=range(hearers)).jam(t + 0.6, t + 0.9, by=range(3))
    return stage.points()


def test_clocks_that_nothing_vouches_for_leave_the_points_inside_their_radius():
    errors_m(points_as_clocks_run_off(vouched=T0 + 10, hearers=4))


@pytest.mark.parametrize("hearers", [6, 8])
def test_so_do_clocks_that_all_run_off_while_they_are_vouched_for(hearers):
    errors_m(points_as_clocks_run_off(vouched=np.inf, hearers=hearers))


def test_velocity_is_measured_through_a_turn():
    for point in Jammed().jam(0, 60, turning).points()[10:]:
        off_deg = point["track_deg"] - 90 - np.degrees((point["time"] - T0) / 19)
        assert abs(off_deg) < 12 and point["ground_speed_kt"] == pytest.approx(215, abs=30)


def test_slow_copies_of_repeated_bytes_are_matched_to_their_own_frame():
    points = Jammed().jam(0, 30, by=(0, 3, 5), slow=(3,)).points()
    assert len(points) > 24 and errors_m(points).max() < 200


def test_an_aircraft_that_never_gave_an_altitude_is_tracked():
    points = Jammed().jam(0, 30, body=STATUS).points()
    assert len(points) > 24 and errors_m(points).max() < 200
    assert {p["altitude_ft"] for p in points} == {None}


@pytest.mark.parametrize("how", [{"by": (0, 3)}, {"clocked": False}])
def test_there_is_no_point_where_the_crowd_cannot_place_it(how):
    assert not Jammed().fly(0, 20).jam(20, 50, **how).points()


def test_a_clock_that_steps_does_not_move_the_track():
    stage = Jammed().jam(0, 15)
    stage.clock_errors_s[2] = 4e-6
    points = stage.jam(15, 40).points()
    assert len(points) > 35 and errors_m(points).max() < 70


def test_no_claim_moves_a_suspects_point():
    def points(claim):
        stage = Jammed().fly(0, 20).fly(20, 60, claim)
        found = stage.points()
        assert {(p["reason"], p["incident"]) for p in found} == {
            ("suspect", stage.incidents[0].incident)
        }
        assert found[0]["time"] < T0 + 25 and errors_m(found).max() < 100
        return {v["time"]: (v["true_lat"], v["true_lon"]) for v in first(stage.verdicts, 50)}

    beside, far = points(lambda t: cruise(t, 0, 3)), points(lambda t: near(-0.1 * t, 200))
    assert np.abs(np.subtract([*beside.values()], [*far.values()])).max() < 1.5e-4


def test_three_hearers_give_a_verdict_its_true_position_and_its_route():
    stage = Jammed().fly(0, 40, lambda t: cruise(t, 0, 60), by=(0, 3, 5))
    stage.model.clocks["direct"] = ALL_DIRECT
    points = stage.points()
    last = [row for each in stage.outcomes for row in each.verdicts][-1]
    assert len(points) > 10 and last["true_radius_km"] < 0.5
    assert (last["true_lat"], last["true_lon"]) == pytest.approx(cruise(39.5), abs=2e-3)
    assert (last["route_true_lat"], last["route_true_lon"]) == (last["true_lat"], last["true_lon"])


def test_positions_that_feeders_loop_back_for_a_tracked_aircraft_open_no_incident():
    stage, taught = Jammed(), Taught()
    stage.model, hearers = taught.model, taught.nearest(cruise(40), 12)
    northern = [each for each in hearers if each in taught.nearest(cruise(40, 0, 300), 12)]
    stage.trust_clocks()
    stage.jam(0, 90, by=hearers[:8]).fly(10, 90, by=northern, clocked=False)
    taught._rows, unplaced = stage._rows, dict(stage.batches())
    stage.batches = lambda: (
        (float(now), unplaced[now]._replace(uptimes=batch.uptimes))
        for now, batch in taught.batches()
    )
    assert stage.points() and not stage.incidents


def test_three_hearers_that_a_false_altitude_would_explain_do_not_move_the_aircraft():
    stage, truth, sites = Jammed(), passing_by(25, -8), [near(-20, 5), near(0, -15), near(20, 10)]
    stage.model = Model.blank(make_sites([*"abc"], *zip(*sites, strict=True), 100.0))
    stage.trust_clocks()
    stage.model.clocks["direct"] = ALL_DIRECT  # or an echo would explain it too
    for t in np.arange(0, 150, 0.5):
        stage.send(t, truth(t), truth(t), range(3), alt_m=max(HEIGHT_M - 80 * t, 3000))
    if points := stage.points():
        errors_m(points, truth)
    assert {change.confidence for change in stage.incidents} == {"unconfirmed"}


def test_with_three_hearers_and_false_altitudes_95_in_100_points_are_inside_their_radius():
    stage, sites = Jammed(), [near(-20, 5), near(0, -15), near(20, 10)]
    stage.model = Model.blank(make_sites([*"abc"], *zip(*sites, strict=True), 100.0))
    stage.trust_clocks()
    truths = [passing_by(25 * np.cos(k), 25 * np.sin(k), 2 * k) for k in range(12)]
    for (k, truth), t in product(enumerate(truths), np.arange(0, 200, 0.5)):
        alt_m = max(HEIGHT_M - 60 * t, 4000)
        stage.send(t, truth(t), truth(t), range(3), alt_m=alt_m, head=HEAD + k)
    inside = []
    for point in stage.points():
        true = truths[int(point["aircraft"], 16) - HEAD % (1 << 24)](point["time"] - T0)
        inside.append(distance_km(*true, point["lat"], point["lon"]) <= point["radius_km"])
    assert np.mean(inside or [1]) >= 0.95


def test_a_level_drag_off_has_its_altitude_once_no_height_explains_it():
    stage, truth = Jammed(), passing_by(5, -18)
    sites = [near(-20, 5), near(0, -15), near(20, 10), near(5, 25)]
    stage.model = Model.blank(make_sites([*"abcd"], *zip(*sites, strict=True), 100.0))
    stage.trust_clocks()
    for k, turn in enumerate(np.arange(8) * np.pi / 4):
        for t in np.arange(0, 200, 0.5):
            km = 0.04 * max(t - 20, 0)
            claim = passing_by(5 + km * np.cos(turn), -18 + km * np.sin(turn))
            stage.send(t, claim(t), truth(t), range(4), head=HEAD + k)
    last = [point["altitude_ft"] for point in stage.points() if point["time"] > T0 + 190]
    assert len(last) > 60 and None not in last


def test_the_radius_allows_for_a_delay_that_all_feeds_share():
    stage = Jammed()
    stage.model.clocks["bias_m"] = 5
    assert np.median(errors_m(stage.jam(0, 60, lambda t: cruise(t - 0.25)).points())) > 40


def test_points_end_with_the_loss_of_fix():
    points = Jammed().fly(0, 10).jam(10, 30).fly(30, 50).points()
    assert T0 + 12 < points[0]["time"] < T0 + 15 and T0 + 28 < points[-1]["time"] < T0 + 31


def test_a_shard_that_is_far_behind_issues_no_stale_point():
    stage, engine = Jammed().jam(0, 30), Engine()
    for now, batch in stage.batches():
        outcome, _ = engine.tick(batch, stage.model, now, max(now, T0 + 20))
        assert (outcome.tracks["time"] > outcome.issued - 5).all()
    assert engine.snapshot().pursued["told"] > T0 + 28


def test_one_aircraft_restored_alone_gets_the_same_points_and_verdicts():
    def is_own(addresses):
        return addresses == HEAD & 0xFFFFFF

    stage, whole, alone = Jammed(), Engine(), Engine()
    stage.fly(0, 10).jam(10, 20).fly(20, 30, lambda t: cruise(t, 0, 90))
    for other in range(1, 60):  # enough for the table to grow
        stage.jam(other / 4, other / 4 + 5, by=(0, 3, 5), head=HEAD + other)
    points = 0
    for tick, (now, batch) in enumerate(stage.batches()):
        if tick % 50 == 0:
            alone = Engine.restore([whole.snapshot()], is_own)
        again, _ = alone.tick(batch.only(is_own), stage.model, now, now)
        assert agree(whole.tick(batch, stage.model, now, now)[0], again, is_own)
        points += len(again.tracks)
    assert points >= 15


def claiming_to_be_low(truth, from_s):
    stage, sites = Jammed(), [near(-60, 15), near(0, -45), near(60, 30)]
    stage.model = Model.blank(make_sites([*"abc"], *zip(*sites, strict=True), 100.0))
    stage.trust_clocks()
    stage.fly(0, from_s, truth, truth, range(3))
    return stage.fly(from_s, 80, passing_by(30, 10), truth, range(3), alt_m=2100)


@pytest.mark.parametrize(("km", "from_s"), [((-300, 150), 0), ((-50, 10), 20)])
def test_a_spoofed_low_altitude_neither_rules_out_the_true_place_nor_shifts_it(km, from_s):
    stage = claiming_to_be_low(truth := passing_by(*km), from_s)
    if points := stage.points():
        errors_m(points, truth)
    assert stage.incidents


def test_a_suspect_that_descends_steeply_keeps_its_altitude():
    stage = Jammed()
    for t in np.arange(0, 45, 0.5):
        stage.send(t, cruise(t, north_km=20 * (t > 10)), cruise(t), alt_m=10_700 - 32 * t)
    assert stage.points()[-1]["altitude_ft"]


def spoofed_too_low(hearers, alt_m):
    """Whether each point is inside its radius, and each alert that has a true position."""
    stage, sites = Jammed(), [(-60, 15), (0, -45), (60, 30), (-10, 50), (30, -20)]
    lat, lon = zip(*(near(*site) for site in sites), strict=True)
    stage.model = Model.blank(make_sites([*"abcde"], lat, lon, 100.0))
    stage.trust_clocks()
    stage.model.clocks["direct"] = ALL_DIRECT
    truths = [passing_by(75 * np.cos(k), 75 * np.sin(k), 2 * k) for k in range(12)]
    for k, truth in enumerate(truths):
        stage.fly(0, 60, passing_by(3 * k, 0), truth, range(hearers), alt_m=alt_m, head=HEAD + k)

    def out_km(aircraft, time, lat, lon):
        return distance_km(lat, lon, *truths[int(aircraft, 16) - (HEAD & 0xFFFFFF)](time - T0))

    points = stage.points()
    alerts = [alert for alert in stage.incidents if alert.true_lat]
    return (
        [out_km(p["aircraft"], p["time"], p["lat"], p["lon"]) < p["radius_km"] for p in points],
        [out_km(a.aircraft, a.time, a.true_lat, a.true_lon) < a.true_radius_km for a in alerts],
    )


@pytest.mark.parametrize("hearers", [5, 3])
def test_the_radius_holds_a_suspect_whose_altitude_is_false_too(hearers):
    inside = spoofed_too_low(hearers, 7000)[0]
    assert len(inside) > 200 and np.mean(inside) > 0.95


@pytest.mark.parametrize("alt_m", [4500, 1000])
def test_so_does_that_of_its_alerts(alt_m):
    assert np.mean(spoofed_too_low(5, alt_m)[1]) > 0.95


@pytest.mark.parametrize(("back_s", "jammed"), [(26, True), (120, True), (120, False)])
def test_the_census_never_has_an_aircraft_where_it_lost_its_fix_or_fell_silent(back_s, jammed):
    stage = Jammed().fly(0, 20).jam(20, back_s * jammed).fly(back_s, back_s + 12)
    stage.run()
    counted = [(o.issued - T0, row) for o in stage.outcomes for row in o.fixed]
    assert sum(t > back_s for t, _ in counted) >= 2
    assert all(distance_km(row["lat"], row["lon"], *cruise(t)) < 1 for t, row in counted)
