"""What may stand in for more receivers, and what honest aircraft and liars do that must not."""

import math
from functools import partial
from itertools import cycle

import numpy as np
import pytest

from skywatch.base.geo import to_point
from skywatch.core.intake.records import BACKLOG
from skywatch.core.model.zones import ZONE, ZoneKind
from tests.core.engine.stage import HEAD, T0, Stage, cruise, first, kinds, near
from tests.core.engine.test_repeats import assert_alike, without_counters

PAIR = (0, 3)


def north(km):
    return partial(cruise, north_km=km)


def opened_at(stage):
    """The times at which incidents opened."""
    return [change.issued - T0 for change in stage.incidents if change.state == "opened"]


def is_only_unconfirmed(stage, cause):
    """Whether it has alerts, of which none is confirmed and each names this innocent cause."""
    told = {(change.confidence, cause in change.evidence) for change in stage.incidents}
    return told == {("unconfirmed", True)}


def clockless():
    stage = Stage()
    stage.model.clocks["island"] = 0
    return stage


def with_zone(stage, kind, place, radius_km):
    zone = np.zeros(1, ZONE)
    zone["x"], zone["y"], zone["z"] = to_point(*place, 0)
    zone["since"], zone["until"], zone["radius_m"], zone["kind"] = (
        T0,
        T0 + 99,
        1e3 * radius_km,
        kind,
    )
    stage.model = stage.model.with_parts(zones=zone)
    return stage


@pytest.mark.parametrize("km", [1, 5, 300])
@pytest.mark.parametrize("make", [Stage, clockless])
def test_a_bad_fix_of_one_second_opens_no_incident(make, km):
    stage = make().fly(0, 20).fly(21.5, 30)
    for k, t in enumerate((20, 20.45, 20.95)):
        stage.send(t, north(km)(t), cruise(t), odd=k % 2)
    assert kinds(stage.run(), 20, 21.4) == {"insufficient_coverage"}
    assert not stage.incidents


def test_where_neighbours_are_spoofed_a_jump_is_alerted_at_its_fourth_message():
    stage = with_zone(Stage(), ZoneKind.AREA, cruise(0), 150)
    stage.fly(0, 20).fly(20, 25, claim=north(2)).run()
    assert opened_at(stage) == [pytest.approx(21.6, abs=0.1)]
    confirmed = [change for change in stage.incidents if change.confidence == "confirmed"]
    assert 21 < confirmed[0].issued - T0 < 22.5


def bad_fix_among_spoofed_neighbours(stage, km):
    with_zone(stage, ZoneKind.AREA, cruise(0), 150).fly(0, 20).fly(21.5, 30)
    for k, t in enumerate((20, 20.45, 20.95)):
        stage.send(t, north(km)(t), cruise(t), odd=k % 2)
    stage.run()
    return stage


@pytest.mark.parametrize("km", [1, 5, 200, 300])
def test_without_clocks_a_bad_fix_among_spoofed_neighbours_opens_no_incident(km):
    assert not bad_fix_among_spoofed_neighbours(clockless(), km).incidents


@pytest.mark.parametrize("km", [1, 2, 5, 50, 300])
def test_a_timed_bad_fix_among_spoofed_neighbours_opens_no_incident(km):
    assert not bad_fix_among_spoofed_neighbours(Stage(), km).incidents


@pytest.mark.parametrize("km", [5, 50])
def test_an_impossible_jump_needs_no_clocks_and_only_two_hearers(km):
    stage = clockless().fly(0, 20, by=PAIR).fly(20, 25, claim=north(km), by=PAIR)
    stage.run()
    assert opened_at(stage) == [pytest.approx(21.6, abs=0.1)]
    assert "further than an aircraft can fly" in stage.incidents[0].evidence


def test_a_jump_is_seen_while_feeds_that_have_caught_up_are_still_thought_slow():
    stage = clockless().fly(0, 16, by=range(6, 8), clocked=False).fly(16, 20, clocked=False)
    stage.model.radios["delay_s"][:6] = 1.5
    stage.fly(20, 30, claim=north(14), clocked=False)
    stage.run()
    assert opened_at(stage) == [pytest.approx(23, abs=2)]


def test_a_leap_that_clocks_showed_to_end_a_spoof_convicts_nobody_once_they_stop():
    stage = Stage()
    untimed = [receiver for receiver in range(8) if receiver not in PAIR][:2]
    stage.model.clocks["island"][untimed] = 0
    stage.fly(0, 20, claim=north(5), by=untimed).fly(20, 26, by=PAIR).fly(26, 40, by=untimed).run()
    assert not stage.incidents


def test_a_twin_at_another_height_that_takes_over_on_the_very_beat_is_never_confirmed():
    stage = clockless().fly(0, 20).fly(20, 90, north(20), north(20), alt_m=7000)
    stage.run()
    assert is_only_unconfirmed(stage, "a second aircraft")


@pytest.mark.parametrize("alt_m", [7000, 10_000])
def test_a_twin_that_takes_over_as_loudly_with_no_counters_sends_just_what_a_jump_does(alt_m):
    twin, jump = (
        Stage().fly(0, 20, clocked=False).fly(20, 90, north(20), truth, alt_m=alt_m, clocked=False)
        for truth in (north(20), cruise)
    )
    assert_alike(without_counters(twin), without_counters(jump))
    twin.run()
    assert is_only_unconfirmed(twin, "a second aircraft")


@pytest.mark.parametrize("honest_s", [20, 0], ids=["jumps", "enters"])
@pytest.mark.parametrize("lasts_s", [1, 8])
def test_messages_that_one_receiver_heard_show_whether_a_false_claim_lasted(honest_s, lasts_s):
    """It is a message that others heard too which is then revised."""
    stage = Stage().fly(0, honest_s).fly(honest_s, honest_s + 1.5, north(50))
    stage.fly(honest_s + 1.5, honest_s + lasts_s + 0.5, north(50), by=[0])
    suspect = [verdict for verdict in stage.run() if verdict["verdict"] == "suspect"]
    assert [time < honest_s + 5 for time in opened_at(stage)] == [True] * (lasts_s > 1)
    assert all(len(verdict["receptions"]) > 1 for verdict in suspect)


def test_a_jump_to_another_height_after_a_missed_beat_is_another_aircraft():
    stage = clockless().fly(0, 20).fly(21, 30, north(20), north(20), alt_m=7000)
    stage.run()
    assert not stage.incidents


def test_a_jump_back_from_a_jump_that_went_unalerted_is_no_new_spoof():
    stage = clockless().fly(0, 20).fly(20, 60, claim=north(5), by=[1])
    stage.fly(60, 80, claim=north(5)).fly(80, 90).run()
    assert not stage.incidents


def test_live_traffic_after_an_undated_backlog_is_no_jump():
    stage = clockless().fly(0, 20, clocked=False).fly(50, 60, clocked=False)
    for k in range(3):
        stage.send(20 + k / 2, cruise(20 + k / 2), cruise(20 + k / 2), clocked=False, flags=BACKLOG)
        stage.hold_back(8, until_s=49.3 + k / 10)
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize(("make", "after_s"), [(Stage, 750 / 230), (clockless, 24.5)])
def test_a_dead_stop_needs_only_two_hearers_and_waits_longer_with_no_clocks(make, after_s):
    stage = make().fly(0, 20, by=PAIR).fly(20, 50, claim=lambda _: cruise(20), by=PAIR)
    stage.run()
    assert opened_at(stage) == [pytest.approx(20 + after_s, abs=0.5)]
    assert "stopped dead" in stage.incidents[0].evidence


def test_a_dead_stop_that_the_clocks_confirm_is_believed():
    stage = Stage().fly(0, 20).fly(20, 40, *[lambda _: cruise(20)] * 2)
    stage.run()
    assert not stage.incidents


def test_a_helicopter_that_slows_to_a_hover_has_not_stopped_dead():
    def slowing(t):
        braked_s = min(max(t - 20, 0), 20)
        return near((60 * min(t, 20) + 60 * braked_s - 1.5 * braked_s**2) / 1000, 0)

    stage = clockless().fly(0, 120, slowing, slowing)
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize("silent_s", [15, 60, 120])
def test_a_false_airport_after_a_silence_is_alerted_in_little_over_two_seconds(silent_s):
    back_s = 20 + silent_s
    stage = Stage().fly(0, 20).fly(back_s, back_s + 6, claim=lambda t: near(0.03 * t, 300))
    stage.run()
    (time,) = opened_at(stage)
    assert time - back_s < 2.2


def test_a_gap_does_not_make_a_cleared_aircraft_leap_again_from_its_false_track():
    stage = Stage().fly(0, 20, north(200)).fly(20, 70)
    stage.model.clocks["vouched"] = T0 + 70
    stage.clock_errors_s[0] = 6e-6  # as after an outage
    assert "suspect" not in kinds(stage.fly(82, 95, by=PAIR).run(), 80)
    assert all(time < 70 for time in opened_at(stage))


@pytest.mark.parametrize(("vouched", "alerted"), [(math.inf, True), (T0, False)])
def test_two_clocks_convict_only_if_others_vouch_for_them_after_the_misfit_began(vouched, alerted):
    stage = Stage()
    stage.model.clocks["vouched"] = vouched
    stage.fly(0, 20, claim=partial(cruise, east_km=20), by=PAIR).run()
    assert bool(stage.incidents) == alerted


@pytest.mark.parametrize(("km", "alerted"), [(4, False), (40, True)])
def test_a_rough_clock_may_be_a_misplaced_site_so_its_pair_needs_a_far_wider_gap(km, alerted):
    stage = Stage()
    stage.model.clocks["noise_m"][PAIR[0]] = 400
    stage.fly(0, 20, claim=partial(cruise, east_km=km), by=PAIR).run()
    assert bool(stage.incidents) == alerted


@pytest.mark.parametrize("error_s", [1e-4, 1.0])
def test_a_clock_that_jumps_does_not_enlarge_the_offset_that_a_pair_has_shown(error_s):
    spoofed = partial(cruise, east_km=5)
    stage = Stage().fly(0, 20, claim=spoofed, by=PAIR)
    stage.clock_errors_s[PAIR[0]] = error_s
    stage.fly(20, 20.5, claim=spoofed, by=PAIR)
    stage.clock_errors_s[PAIR[0]] = 0
    stage.fly(20.5, 70, claim=spoofed, by=PAIR).run()
    assert stage.incidents[-1].time - T0 > 60
    assert 2 < stage.incidents[-1].largest_offset_km < 5.5


def test_one_of_two_receivers_that_mistimes_many_frames_convicts_nobody():
    stage, rng = Stage(), np.random.default_rng(0)
    for t in np.arange(0, 900, 0.5):
        stage.clock_errors_s[0] = (rng.random() < 0.16) * rng.uniform(-1e-4, 1e-4)
        stage.send(t, cruise(t / 9), cruise(t / 9), PAIR)
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize(("honest", "forgers"), [(2, 1), (3, 2), (4, 3), (5, 3)])
@pytest.mark.parametrize("from_s", [0, 15])
def test_forgers_cannot_frame_an_aircraft_that_more_honest_receivers_hear(honest, forgers, from_s):
    stage, rng = Stage(), np.random.default_rng(honest)
    for head in range(HEAD, HEAD + 10):
        order = rng.permutation(8)
        for t in np.arange(0, 60, 0.5):
            by = [order[k] for k in range(honest) if rng.random() < 0.7]
            stage.send(t, cruise(t), cruise(t), by, head=head)
            by = [order[-1 - k] for k in range(forgers) if rng.random() < 0.7]
            stage.send(t, cruise(t), north(8 * (t >= from_s))(t), by, head=head)
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize("lag_s", [1, 1.8, 2.4])
def test_a_position_that_lags_is_no_spoof_however_good_the_clocks(lag_s):
    stage = Stage()
    stage.model.clocks["noise_m"], stage.model.clocks["bias_m"] = 25, 5
    stage.fly(0, 60, claim=lambda t: cruise(t - lag_s, north_km=0.2))
    assert kinds(stage.run(), 5) == {"clean"}


def test_a_false_altitude_is_alerted_and_cleared_only_by_its_height():
    hearers = cycle([range(8), range(1, 8)])
    stage = Stage().fly(0, 20)
    for t in np.arange(20, 60, 0.5):
        stage.send(t, cruise(t, 55), cruise(t, 55), next(hearers), alt_m=4000, head=HEAD + 1)
    stage.fly(0, 20, *[partial(cruise, east_km=55)] * 2, head=HEAD + 1)
    stage.fly(60, 130, *[partial(cruise, east_km=55)] * 2, head=HEAD + 1)
    verdicts = [v for v in stage.run() if v["aircraft"] == f"{HEAD + 1 & 0xFFFFFF:06x}"]
    assert "clean" not in kinds(verdicts, 20, 60)
    assert [c.state for c in stage.incidents if c.state != "updated"] == ["opened", "closed"]
    assert "altitude" in stage.incidents[0].evidence
    assert stage.incidents[0].offset_km == pytest.approx(6, abs=2)


def test_one_wrong_altitude_costs_only_its_own_verdict():
    stage = Stage().fly(0, 20).fly(20, 20.5, alt_m=2000).fly(20.5, 40)
    assert kinds(stage.run(), 23) == {"clean"}
    assert not stage.incidents


def test_an_altitude_that_steps_during_a_gap_is_never_clean():
    stage = Stage().fly(0, 20).fly(31, 60, alt_m=6500)
    assert "clean" not in kinds(stage.run(), 20)
    assert "altitude" in stage.incidents[0].evidence


def circling(t):
    return near(2.5 * math.sin(t / 80), 200 + 2.5 * math.cos(t / 80))


@pytest.mark.parametrize(("alt_m", "kind"), [(10_000, "suspect"), (500, "insufficient_coverage")])
def test_lingering_in_a_spot_convicts_unless_an_airport_would_explain_it(alt_m, kind):
    stage = with_zone(clockless(), ZoneKind.SPOT, near(0, 200), 5)
    assert kinds(stage.fly(0, 8, circling, by=PAIR, alt_m=alt_m).run(), 4) == {kind}


def test_a_jump_into_a_spot_is_alerted_at_its_fourth_message():
    stage = with_zone(clockless(), ZoneKind.SPOT, near(0, 200), 5)
    stage.fly(0, 20, by=PAIR).fly(20, 25, circling, by=PAIR).run()
    assert opened_at(stage) == [pytest.approx(21.6, abs=0.1)]


@pytest.mark.parametrize("other_alt_m", [2000, 10_000])
@pytest.mark.parametrize(("other_until_s", "incidents"), [(40, 0), (20, 1)])
def test_a_take_off_in_a_spot_is_no_jump_while_its_address_goes_on_elsewhere(
    other_until_s, incidents, other_alt_m
):
    stage = with_zone(clockless(), ZoneKind.SPOT, near(0, 200), 5)
    stage.fly(0, other_until_s, by=PAIR, alt_m=other_alt_m)
    stage.fly(20.25, 26, circling, circling, by=(1, 2), alt_m=2000).run()
    assert len(opened_at(stage)) == incidents


def test_an_aircraft_that_flies_through_a_spot_is_clean_if_clocks_confirm_it():
    verdicts = with_zone(Stage(), ZoneKind.SPOT, cruise(30), 5).fly(0, 60).run()
    assert kinds(verdicts, 4) == {"clean"}
    assert max(v["resolution_km"] for v in first(verdicts, 4)) < 1


@pytest.mark.parametrize(("honest", "forgers"), [(1, 1), (1, 2)])
def test_forgers_who_frame_an_aircraft_that_one_honest_receiver_hears_cannot_confirm_it(
    honest, forgers
):
    stage = Stage()
    for t in np.arange(0, 30, 0.5):
        stage.send(t, cruise(t), cruise(t), range(honest))
        stage.send(t, cruise(t), north(30)(t), range(3, 3 + forgers))
    stage.run()
    assert is_only_unconfirmed(stage, "a wrong clock")
