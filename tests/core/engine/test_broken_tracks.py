"""Claims that break their track, or only seem to continue it."""

import math
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from skywatch.base.geo import distance_m, to_point
from skywatch.core.intake.records import empty_batch
from tests.core.engine.stage import HEAD, T0, Stage, cruise, first, kinds, near, passing_by
from tests.core.engine.test_repeats import assert_alike, without_counters
from tests.core.engine.test_witnesses import is_only_unconfirmed, north


def opened(stage):
    return [change for change in stage.incidents if change.state == "opened"]


def holds_truth(alert):
    true = to_point(*cruise(alert.time - T0), 0)
    miss_m = distance_m(to_point(alert.true_lat, alert.true_lon, 0), true)
    return miss_m < 1000 * alert.true_radius_km + 100


@pytest.mark.parametrize("zones", [1, -1, 3])
@pytest.mark.parametrize("odd", [0, 1])
def test_a_jump_by_whole_zones_of_one_parity_is_seen_at_the_first_frame_of_the_other(odd, zones):
    degrees = zones * 360 / (38 - odd)

    def claim(t):
        return cruise(t)[0], cruise(t)[1] + degrees

    onset_s = 20.5 - 0.5 * odd
    stage = Stage().fly(0, onset_s).fly(onset_s, 70, claim)
    verdicts = stage.run()
    assert "clean" not in kinds(verdicts, onset_s)
    assert [change.issued - T0 < onset_s + 5 for change in opened(stage)] == [True]
    assert kinds(verdicts, onset_s + 5) == {"suspect"}
    assert all(abs(v["lon"] - 8 - degrees) < 0.3 for v in first(verdicts, onset_s + 5))


@pytest.mark.parametrize("frames", [1, 2])
def test_frames_that_pair_with_a_track_by_chance_do_not_move_it_to_another_zone(frames):
    stage = Stage().fly(0, 20)
    for t in np.arange(20, 30, 0.5):
        odd = int(t < 20 + frames and t % 1 > 0)
        stage.send(t, (50, cruise(t)[1] + odd * 360 / 38), cruise(t), odd=odd)
    verdicts = stage.fly(30, 40).run()
    assert not stage.incidents
    assert all(v["lon"] is None or abs(v["lon"] - 8) < 1 for v in verdicts)
    assert kinds(verdicts, 31) == {"clean"}


def test_a_declared_error_may_swing_from_one_side_to_the_other():
    stage = Stage().fly(0, 20, partial(cruise, north_km=9.5), type_code=18)
    stage.fly(20, 40, partial(cruise, north_km=-9.5), type_code=18).run()
    assert not stage.incidents


def test_a_jump_is_not_decoded_with_a_frame_that_an_earlier_one_left():
    stage = Stage()
    for k, km in enumerate(np.random.default_rng(0).uniform(-90, 90, (60, 2))):
        how = {"head": HEAD + k, "by": range(4)}
        stage.fly(0, 5, partial(cruise, north_km=20), **how).fly(5, 13, **how)
        stage.fly(13, 15, partial(cruise, east_km=km[0], north_km=km[1]), **how)
    assert all(v["lat"] is None or abs(v["lat"] - 50) + abs(v["lon"] - 8) < 3 for v in stage.run())


def hopping(every_s):
    hops_km = np.random.default_rng(0).uniform(-150, 150, (100, 2))
    return lambda t: cruise(t, *hops_km[int(t / every_s)])


def racing(t):
    return near(200 + 100 * math.cos(0.015 * t), 100 * math.sin(0.015 * t))


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize("claim", [hopping(0.5), hopping(1), racing], ids=["0.5 s", "1 s", "race"])
def test_a_claim_that_never_makes_a_track_is_alerted(claim, clocked):
    stage = Stage().fly(0, 30, claim, clocked=clocked)
    verdicts = stage.run()
    (alert,) = opened(stage)
    assert alert.issued - T0 < 6
    assert kinds(verdicts, 6) == {"suspect"}
    assert holds_truth(alert) if clocked else alert.true_lat is None


def test_a_claim_that_hops_is_alerted_though_it_gives_no_altitude():
    stage = Stage().fly(0, 30, hopping(1))
    stage._rows = [(*row[:3], int(row[3]) & ~(0xFFF << 36), *row[4:]) for row in stage._rows]
    assert kinds(stage.run(), 6) == {"suspect"}


@pytest.mark.parametrize(("clocked", "type_code"), [(True, 11), (False, 15)])
def test_the_incident_of_a_claim_that_hopped_is_cleared_by_the_size_of_its_hops(clocked, type_code):
    stage = Stage().fly(0, 30, hopping(1), clocked=clocked).fly(30, 80, type_code=type_code)
    verdicts = stage.run()
    assert "suspect" not in kinds(verdicts, 30 if clocked else 31)
    assert stage.incidents[-1].ending == "cleared"


def test_aircraft_that_take_turns_on_an_address_at_one_transponders_pace_do_not_hop():
    stage, places = Stage(), [passing_by(60 * k - 60, 25 * k * k - 40, k) for k in range(3)]
    for k in range(120):
        place = places[k % 3](k / 2)
        stage.send(k / 2, place, place, clocked=False)
    stage.run()
    assert not stage.incidents


def test_without_clocks_a_spoof_is_alerted_though_two_others_hold_the_tracks_of_its_address():
    stage = Stage()
    for start_s, place in (0.15, passing_by(40, 30)), (0.3, passing_by(-50, -20)):
        stage.fly(start_s, 60, place, place, clocked=False)
    stage.fly(20, 60, partial(cruise, north_km=900), clocked=False).run()
    assert opened(stage)


def test_two_feeders_cannot_invent_a_claim_that_hops():
    assert kinds(Stage().fly(0, 30, hopping(1), by=[0, 1]).run()) == {"insufficient_coverage"}


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize("aircraft", [3, 6])
def test_many_honest_aircraft_on_one_address_are_no_hopping_claim(aircraft, clocked):
    stage, rng = Stage(), np.random.default_rng(0)
    for head in range(HEAD, HEAD + 10):
        for k in range(aircraft):
            place = passing_by(*rng.uniform(-90, 90, 2), rng.uniform(0, math.tau))
            for t in np.arange(0.5 * k / aircraft, 40, 0.5):
                if rng.random() < 0.5:
                    stage.send(t, place(t), place(t), head=head, clocked=clocked)
    stage.run()
    assert not stage.incidents


LATE = pytest.mark.xfail(reason="spoofs-missed", strict=True, raises=AssertionError)


@pytest.mark.parametrize(
    ("beat_s", "by_s"),
    [(0.5001, 26), (0.5, 26.2), (0.4999, 26.7), pytest.param(0.5, 26, marks=LATE)],
)
def test_a_spoof_is_alerted_though_two_others_hold_the_tracks_of_its_address(beat_s, by_s):
    """At 0.5 s, a message falls exactly on a limit of time, and rounding picks its side."""
    stage = Stage()
    for start_s, place in (0.15, passing_by(40, 30)), (0.3, passing_by(-50, -20)):
        stage.fly(start_s, 40, place, place)
    for t in np.arange(20, 40, beat_s):
        stage.send(t, cruise(t, north_km=20), cruise(t))
    stage.run()
    (alert,) = opened(stage)
    assert alert.issued - T0 < by_s
    assert holds_truth(alert)


@pytest.mark.parametrize(("hovers_from_s", "alt_m"), [(10.25, 10_000), (31, 1500)])
def test_a_helicopter_does_not_inherit_the_speed_of_an_airliner(hovers_from_s, alt_m):
    def hover(_):
        return near(40, 30)

    stage = Stage().fly(0, 30, clocked=False)
    stage.fly(hovers_from_s, 90, hover, hover, alt_m=alt_m, clocked=False).run()
    assert not stage.incidents


def test_a_jump_is_alerted_though_the_feeds_bunch_its_messages():
    stage = Stage()
    stage.model.radios["delay_spread_s"] = 0.15
    for k, t in enumerate(np.arange(0, 40, 0.5)):
        claim = cruise(t, north_km=10 * (t >= 20))
        stage.send(t, claim, cruise(t), clocked=False, late_s=0.4 * (k % 4 == 0))
    stage.run()
    assert [change.issued - T0 < 25 for change in opened(stage)] == [True]


@pytest.mark.parametrize("spoofed_first", [True, False])
def test_a_jump_that_nothing_takes_a_side_on_has_a_radius_that_covers_both(spoofed_first):
    before, after = (partial(cruise, north_km=km) for km in (0, 10)[:: -1 if spoofed_first else 1])
    stage = Stage().fly(0, 20, before, clocked=False).fly(20, 30, after, clocked=False)
    stage.run()
    (alert,) = opened(stage)
    assert holds_truth(alert)
    assert "false now or was false before" in alert.evidence


@pytest.mark.parametrize("pause_s", [0, 10])
@pytest.mark.parametrize("way", ["north_km", "east_km"])
def test_without_clocks_a_jump_is_alerted_though_it_flickered_first(way, pause_s):
    stage, holds_s = Stage(), 60 + pause_s
    for t in np.arange(0, 90, 0.5):
        out = t >= holds_s or (20 < t < 59 and t % 2 < 1)
        stage.send(t, cruise(t, **{way: 20 * out}), cruise(t), clocked=False)
    stage.run()
    assert [20 < change.issued - T0 < holds_s + 5 for change in opened(stage)] == [True]


@pytest.mark.parametrize(("every_s", "alerted"), [(2, True), (4, True), (5, False), (8, False)])
@pytest.mark.parametrize("calibrated", [True, False])
def test_bad_fixes_of_a_second_add_up_only_if_they_are_a_flicker(calibrated, every_s, alerted):
    stage = Stage()
    stage.model.clocks["island"] = calibrated
    for t in np.arange(0, 120, 0.5):
        stage.send(t, cruise(t, north_km=20 * (t > 20 and t % every_s < 1)), cruise(t))
    stage.run()
    assert bool(opened(stage)) == alerted


def test_the_last_false_place_is_not_given_as_the_true_one():
    stage = Stage().fly(0, 20, clocked=False)
    for start_s, km in (20, 400), (25, 900), (30, 1400):
        stage.fly(start_s, start_s + 5, partial(cruise, north_km=km), clocked=False)
    placed = [v for v in stage.run() if v["true_lat"] is not None]
    assert any(v["time"] > T0 + 25 for v in placed)
    assert all(holds_truth(SimpleNamespace(**v)) for v in placed)


def test_without_clocks_a_jump_is_alerted_though_its_altitude_jumps_too():
    stage = Stage().fly(0, 20, clocked=False)
    stage.fly(20, 30, partial(cruise, north_km=30), alt_m=3000, clocked=False).run()
    assert [change.issued - T0 < 24 for change in opened(stage)] == [True]


@pytest.mark.parametrize("true_km", [0, 10], ids=["a spoof ends", "a spoof begins"])
def test_without_clocks_a_small_jump_is_unconfirmed_and_takes_no_side(true_km):
    truth = partial(cruise, north_km=true_km)
    stage = Stage().fly(0, 20, partial(cruise, north_km=10), truth, clocked=False)
    assert "suspect" not in kinds(stage.fly(20, 90, cruise, truth, clocked=False).run(), 52)
    assert is_only_unconfirmed(stage, "the end of an unseen spoof")
    assert all(change.true_radius_km > 10 for change in stage.incidents)


def test_without_clocks_the_honest_messages_after_an_unseen_spoof_are_not_suspect():
    stage = Stage().fly(0, 20, partial(cruise, north_km=10), clocked=False)
    assert "suspect" not in kinds(stage.fly(20, 90, clocked=False).run(), 25)


def test_a_leap_stays_suspect_if_clocks_then_contradict_its_new_side():
    spoof = partial(cruise, north_km=10)
    stage = Stage().fly(0, 20, clocked=False).fly(20, 26, spoof, clocked=False)
    assert kinds(stage.fly(26, 45, spoof, by=(2, 6)).run(), 30) == {"suspect"}


def test_a_leap_is_dated_for_as_long_as_its_track_is_in_doubt():
    stage = Stage().fly(0, 20, clocked=False).fly(20, 35, north(10), clocked=False)
    stage.run()
    closing = stage.engine.tick(empty_batch(), stage.model, T0 + 1900, T0 + 1900)[0].incidents[0]
    assert (closing.spoofed_from, closing.spoofed_until) == pytest.approx((T0 + 20, T0 + 34), abs=1)


def test_the_end_of_a_thinly_heard_spoof_sends_just_what_the_start_of_one_does():
    """So both are alerted, as soon as two receivers hear them, and neither side is taken."""
    ends, begins = (
        Stage()
        .fly(0, 20, north(10), truth, clocked=False)
        .fly(20, 27, cruise, truth, by=[0], clocked=False)
        .fly(27, 50, cruise, truth, clocked=False)
        for truth in (cruise, north(10))
    )
    assert_alike(without_counters(ends), without_counters(begins))
    assert kinds(ends.run(), 30) == {"insufficient_coverage"}
    assert is_only_unconfirmed(ends, "the end of an unseen spoof")
    assert opened(ends)[0].spoofed_from < T0 + 22


def test_a_thinly_heard_twin_that_misses_some_beats_has_not_jumped_to_the_other():
    stage, other = Stage(), passing_by(40, 30)
    for k, t in enumerate(np.arange(0, 40, 0.5)):
        if not 20 < t < 24:
            stage.send(t, cruise(t), cruise(t), [0] if k % 3 == 0 else [0, 1], clocked=False)
    stage.fly(20.25, 40, other, other, range(2, 8), clocked=False).run()
    assert not stage.incidents


def test_a_jump_beyond_what_the_type_code_has_always_declared_is_alerted():
    stage = Stage().fly(0, 20, type_code=18)
    stage.fly(20, 40, partial(cruise, north_km=13), type_code=18).run()
    assert [change.issued - T0 < 25 for change in opened(stage)] == [True]


def twin_that_misses_some_beats():
    stage, other, how = Stage(), passing_by(40, 30), {"by": range(3), "clocked": False}
    stage.fly(0, 20, **how).fly(20.25, 40, other, other, **how).fly(25, 40, **how).run()
    return stage


def test_a_twin_that_misses_some_beats_as_the_same_receivers_hear_the_other_is_never_confirmed():
    assert is_only_unconfirmed(twin_that_misses_some_beats(), "a second aircraft")


def test_such_a_twin_sends_just_what_a_jump_does_until_the_first_is_heard_again():
    other, how = passing_by(40, 30), {"by": range(3), "clocked": False}
    twin, jump = (
        Stage().fly(0, 20, **how).fly(20.25, 25, other, truth, **how) for truth in (other, cruise)
    )
    assert_alike(without_counters(twin), without_counters(jump))
    jump.run()
    assert opened(jump)[0].issued < T0 + 25


@pytest.mark.parametrize("km", [5, 20, -5, -20])
@pytest.mark.parametrize("way", ["north_km", "east_km"])
def test_without_counters_a_spoof_of_one_second_in_four_is_alerted(way, km):
    stage = Stage().fly(0, 20, clocked=False)
    for k, t in enumerate(np.arange(20, 60, 0.5)):
        stage.send(t, cruise(t, **{way: -km * (k % 8 < 2)}), cruise(t), clocked=False)
    stage.run()
    assert [change.issued - T0 < 35 for change in opened(stage)] == [True]


@pytest.mark.parametrize("late_s", [20, 80])
def test_slow_feeds_that_fill_the_gaps_of_the_others_are_no_flicker(late_s):
    stage = Stage()
    for k, t in enumerate(np.arange(0, 140, 0.5)):
        slow = t > 20 and k % 8 < 2
        by = range(4, 8) if slow else range(4)
        stage.send(t, cruise(t), cruise(t), by, clocked=False, late_s=late_s * slow)
    stage.fly(140, 150 + late_s, by=range(4), clocked=False).run()
    assert not stage.incidents


@pytest.mark.parametrize("signals", [(35, 35, 35, 35), (120, 100, 35, 30)], ids=["weaker", "banks"])
def test_without_counters_a_jump_is_alerted_though_its_levels_change(signals):
    stage, claim = Stage().fly(0, 20, by=range(4), clocked=False), partial(cruise, north_km=30)
    for receiver, signal in enumerate(signals):
        stage.fly(20, 30, claim, by=[receiver], clocked=False, signal=signal)
    stage.run()
    assert [change.issued - T0 < 25 for change in opened(stage)] == [True]


def test_a_twin_that_was_outvoted_has_not_jumped_when_the_crowd_goes_over_to_it():
    stage, other, how = Stage(), passing_by(40, 30), {"clocked": False}
    stage.fly(0, 20, by=range(3), **how).fly(20, 40, by=[0, 1], **how)
    stage.fly(10.25, 20, other, other, [0, 1], **how).fly(20.25, 40, other, other, range(4), **how)
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize("twins_hearers", [range(4), [0, 1, 5]])
def test_nor_has_an_aircraft_that_its_twin_outvotes_while_its_hearers_stay(twins_hearers):
    stage, other = Stage().fly(0, 40, by=[0, 1], clocked=False), passing_by(40, 30)
    stage.fly(20.25, 40, other, other, twins_hearers, clocked=False).run()
    assert not stage.incidents


@pytest.mark.parametrize("feeders", [[0, 1], [1, 2], [6, 7]])
def test_two_feeders_that_keep_the_old_track_going_hide_no_jump_without_counters(feeders):
    honest, how = [each for each in range(5) if each not in feeders], {"clocked": False}
    stage = Stage().fly(0, 20, by=range(5), **how).fly(20.25, 40, by=feeders, **how)
    stage.fly(20, 40, partial(cruise, north_km=30), by=honest, **how).run()
    assert [change.issued - T0 < 25 for change in opened(stage)] == [True]
