"""Verdicts and incidents on a crowd with known clocks."""

from functools import partial
from itertools import cycle

import numpy as np
import pytest

from skywatch.base.geo import distance_m, to_point
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.tables import verdict_table
from skywatch.testbed.simulator.squitter import position_body
from tests.core.engine.stage import EVERYONE, HEAD, HEIGHT_M, T0, Stage, cruise, first, kinds, near


def states(stage):
    return [change.state for change in stage.incidents if change.state != "updated"]


def test_honest_flight_is_clean_to_a_kilometre():
    verdicts = Stage().fly(0, 60).run()
    assert kinds(verdicts, 4) == {"clean"}
    assert max(v["resolution_km"] for v in first(verdicts, 4)) < 1


@pytest.mark.parametrize("km", [1, 2, 50, 400, 3000])
def test_a_jump_is_alerted_at_its_fourth_message_with_the_true_position(km):
    stage = Stage().fly(0, 20).fly(20, 40, claim=partial(cruise, north_km=km))
    verdicts = stage.run()
    assert kinds(verdicts, 20, 21.5) == {"insufficient_coverage"}
    assert kinds(verdicts, 21.5) == {"suspect"}
    assert states(stage) == ["opened"]
    alert = stage.incidents[0]
    assert alert.issued - T0 < 21.7
    assert alert.verdict_id == first(verdicts, 21.5)[0]["id"]
    assert {v["incident"] for v in first(verdicts, 21.5)} == {alert.incident}
    miss_m = distance_m(to_point(alert.true_lat, alert.true_lon, 0), to_point(*cruise(21.5), 0))
    assert miss_m < 1000 * alert.true_radius_km < 1000


def test_a_jump_is_alerted_before_it_can_be_decoded():
    stage = Stage().fly(0, 20).fly(20, 23, claim=partial(cruise, north_km=500), odd=0)
    alerted = first(stage.run(), 21.5)[0]
    assert (alerted["verdict"], alerted["lat"]) == ("suspect", None)


@pytest.mark.parametrize(
    ("claim", "by_s"),
    [
        (lambda t: cruise(t, north_km=0.02 * (t - 20)), 20 + 37.5 + 10),
        (lambda t: cruise(20), 20 + 3.3 + 10),
    ],
    ids=["drag-off", "freeze"],
)
def test_spoofing_with_no_jump_is_alerted_within_10_s_of_being_750_m_out(claim, by_s):
    stage = Stage().fly(0, 20).fly(20, 90, claim=claim)
    verdicts = stage.run()
    assert states(stage) == ["opened"]
    assert stage.incidents[0].issued - T0 < by_s
    for verdict in first(verdicts, 20):
        t = verdict["time"] - T0
        error_m = distance_m(to_point(*claim(t), 0), to_point(*cruise(t), 0))
        assert verdict["verdict"] != "clean" or error_m < 1000 * verdict["resolution_km"]


@pytest.mark.parametrize("km", [2, 200, 2000])
def test_an_aircraft_spoofed_from_the_start_is_never_clean(km):
    stage = Stage().fly(0, 30, claim=partial(cruise, north_km=km))
    verdicts = stage.run()
    assert "clean" not in kinds(verdicts)
    assert kinds(verdicts, 10) == {"suspect"}


def test_one_wild_position_opens_no_incident_and_costs_no_evidence():
    stage = Stage().fly(0, 20).fly(20, 20.5, claim=partial(cruise, north_km=30)).fly(20.5, 30)
    verdicts = stage.run()
    assert not stage.incidents
    assert kinds(verdicts, 20, 20.5) == {"insufficient_coverage"}
    assert kinds(verdicts, 20.5) == {"clean"}


def test_two_unrelated_wild_positions_in_a_row_open_no_incident():
    stage = Stage().fly(0, 20).fly(20, 20.5, claim=partial(cruise, north_km=295))
    stage.fly(20.5, 21, claim=partial(cruise, east_km=82)).fly(21, 30).run()
    assert not stage.incidents


def test_a_jump_is_alerted_at_its_fourth_message_when_every_message_must_wait():
    stage = (
        Stage().fly(0, 20, late_s=1.9).fly(20, 30, claim=partial(cruise, north_km=2), late_s=1.9)
    )
    assert kinds(stage.run(), 21.5) == {"suspect"}


@pytest.mark.parametrize(("type_code", "km"), [(13, 1), (14, 1.8), (15, 3.6), (16, 7), (18, 9.9)])
@pytest.mark.parametrize("grows_s", [0.01, 30], ids=["at once", "slowly"])
def test_an_error_that_the_type_code_declares_is_no_spoof_and_never_finely_clean(
    type_code, km, grows_s
):
    def drifting(t):
        return cruise(t, north_km=km * min((t - 19.9) / grows_s, 1))

    stage = Stage().fly(0, 20).fly(20, 70, claim=drifting, type_code=type_code).fly(70, 100)
    verdicts = stage.run()
    assert not stage.incidents
    assert kinds(verdicts, 60, 70) == kinds(verdicts, 90) == {"clean"}
    assert min(v["resolution_km"] or 100 for v in first(verdicts, 20, 70)) > km
    assert max(v["resolution_km"] for v in first(verdicts, 90)) < 1


@pytest.mark.parametrize("honest_s", [0, 30], ids=["on entering", "after a jump"])
def test_declaring_an_unknown_error_does_not_hide_15_km(honest_s):
    stage = Stage().fly(0, honest_s, type_code=18)
    stage.fly(honest_s, honest_s + 5, claim=partial(cruise, north_km=15), type_code=18).run()
    assert states(stage) == ["opened"]
    assert "degraded navigation" in stage.incidents[0].evidence


def test_an_address_sent_as_both_df17_and_df18_is_one_aircraft():
    verdicts = Stage().fly(0, 10).fly(10, 20, head=0x90 << 24 | HEAD & 0xFFFFFF).run()
    assert [verdict["seq"] for verdict in verdicts] == list(range(1, 41))
    assert kinds(verdicts, 4) == {"clean"}


def test_one_witness_is_never_enough():
    stage = Stage().fly(0, 20, by=[1]).fly(20, 60, claim=partial(cruise, north_km=900), by=[1])
    assert kinds(stage.run()) == {"insufficient_coverage"}


def test_a_liar_cannot_make_an_honest_aircraft_suspect():
    stage = Stage().fly(0, 40).fly(20.25, 40, claim=partial(cruise, north_km=80), by=[4])
    verdicts = stage.run()
    assert not stage.incidents
    assert {v["verdict"] for v in first(verdicts, 4) if len(v["receptions"]) > 1} == {"clean"}


@pytest.mark.parametrize("error_s", [1e-6, 5e-6, 1e-4, 0.0546, 3600])
@pytest.mark.parametrize("by", [range(3), range(4), range(8)], ids=["3", "4", "8"])
def test_one_bad_clock_never_convicts(error_s, by):
    stage = Stage().fly(0, 10, by=by)
    stage.clock_errors_s[1] = error_s
    assert "suspect" not in kinds(stage.fly(10, 60, by=by).run())


def test_clocks_that_nobody_has_vouched_for_lately_cannot_convict():
    stage = Stage()
    stage.model.clocks["vouched"] = T0
    stage.fly(0, 10, by=range(4))
    stage.clock_errors_s[:3] = 2e-5, -3e-5, 7e-5
    assert "suspect" not in kinds(stage.fly(10, 60, by=range(4)).run())


def test_an_old_backlog_is_not_timed_by_clocks_that_have_wandered_since():
    stage = Stage().fly_unheard_for(300)
    assert len(first(stage.run())) == len(stage.frames)
    assert not stage.incidents


def test_clocks_from_a_calibrator_that_died_minutes_ago_cannot_convict():
    """As their rates wander, they come to agree on another place."""
    stage = Stage().fly(0, 30, truth=partial(cruise, north_km=2))
    stage.model.clocks["vouched"] = T0 - 120
    verdicts = stage.run()
    assert "suspect" not in kinds(verdicts)
    assert all(v["resolution_km"] > 5 for v in verdicts if v["verdict"] == "clean")


@pytest.mark.parametrize(("age_s", "kind"), [(300, "suspect"), (600, "insufficient_coverage")])
def test_clocks_that_coast_expose_a_gross_spoof_until_they_are_spent(age_s, kind):
    stage = Stage().fly(0, 30, claim=partial(cruise, north_km=100))
    stage.model.clocks["vouched"] = T0 - age_s
    assert kinds(stage.run(), 15) == {kind}


@pytest.mark.parametrize("steps_s", [[2e-4], [0.01, -3, 500]], ids=str)
def test_clocks_that_step_while_they_coast_convict_nobody(steps_s):
    stage = Stage()
    stage.clock_errors_s[: len(steps_s)] = steps_s
    stage.model.clocks["vouched"] = T0 - 300
    assert "suspect" not in kinds(stage.fly(0, 30).run())


def test_two_aircraft_with_one_address_are_both_clean():
    def other(t):
        return near(30, 40 - 0.2 * t)

    stage = Stage().fly(0, 60).fly(20.25, 60, claim=other, truth=other)
    verdicts = stage.run()
    assert not stage.incidents
    assert len(first(verdicts)) == len(stage.frames)
    assert kinds(verdicts, 25) == {"clean"}


def test_twins_first_heard_together_are_not_decoded_from_each_others_frames():
    """About one in thirty such pairs would pass for one aircraft in a far zone."""
    stage = Stage()
    for k, km in enumerate(np.random.default_rng(0).uniform(-90, 90, (200, 2))):
        other = partial(cruise, east_km=km[0], north_km=km[1])
        stage.fly(0.75, 9, head=HEAD + k).fly(1, 9, claim=other, truth=other, head=HEAD + k)
    places = [(v["lat"], v["lon"]) for v in stage.run() if v["lat"] is not None]
    assert not stage.incidents
    assert len(places) > 0.95 * len(stage.frames)
    assert np.abs(np.subtract(places, cruise(0))).max() < 2


@pytest.mark.parametrize("km", [(-55, 11), (-5, -34), (52, 45)])
def test_twins_that_were_decoded_from_each_others_frames_are_put_right(km):
    verdicts = (stage := Stage().mix_up_twins(km)).run()
    ghosts = [v for v in verdicts if v["lat"] is not None and abs(v["lat"] - 50) > 2]
    assert first(ghosts, 0, 2)
    assert not first(ghosts, 2)
    assert not stage.incidents
    assert kinds(verdicts, 10) == {"clean"}


def test_two_aircraft_that_outlast_a_third_with_their_address_are_not_its_jump():
    stage = Stage().outlast_a_third()
    stage.run()
    assert not stage.incidents


def test_a_thinly_heard_claim_that_hops_every_second_is_not_taken_for_several_aircraft():
    stage, rng = Stage(), np.random.default_rng(0)
    for k in range(50):
        hops_km = rng.uniform(-200, 200, (40, 2))
        for t in np.arange(0, 35, 0.5):
            claim = cruise(t, *hops_km[int(t)] * (t >= 25))
            stage.send(t, claim, cruise(t), np.flatnonzero(rng.random(8) < 0.4), head=HEAD + k)
    stage.run()
    assert states(stage).count("opened") >= 48


def test_frames_from_two_heights_are_no_pair():
    stage = Stage()
    stage.send(0, cruise(0), cruise(0))
    stage.send(0.5, cruise(0.5), cruise(0.5), alt_m=9000)
    assert [verdict["lat"] for verdict in stage.run()] == [None, None]


@pytest.mark.parametrize("direct", [2**32 - 1, 0])
def test_a_thinly_heard_drag_off_is_alerted_within_30_s_of_being_750_m_out(direct):
    stage, rng = Stage(), np.random.default_rng(0)
    stage.model.clocks["direct"] = direct
    stage.model.clocks["noise_m"] = 130
    for k in range(20):
        for t in np.arange(0, 105, 0.5):
            by = np.flatnonzero(rng.random(8) < 0.4)
            stage.send(t, cruise(t, north_km=0.01 * t), cruise(t), by, head=HEAD + k)
    stage.run()
    assert states(stage).count("opened") >= 19


def test_an_incident_closes_after_30_s_clean_and_the_next_has_its_own_id():
    spoofed = partial(cruise, north_km=5)
    stage = Stage().fly(0, 20).fly(20, 30, claim=spoofed).fly(30, 80).fly(80, 90, claim=spoofed)
    stage.run()
    opened, closed, again = (c for c in stage.incidents if c.state != "updated")
    assert states(stage) == ["opened", "closed", "opened"]
    assert 60 <= closed.issued - T0 < 66
    assert opened.incident == closed.incident != again.incident


def test_one_mistimed_receiver_does_not_enlarge_an_incidents_offset():
    spoofed = partial(cruise, north_km=2)
    stage = Stage().fly(0, 20).fly(20, 78, claim=spoofed)
    stage.clock_errors_s[3] = 30e-6
    stage.fly(78, 90, claim=spoofed).run()
    assert stage.incidents[-1].time - T0 > 80
    assert "out by about 2 km" in stage.incidents[-1].evidence


def test_an_incident_lasts_through_gaps_and_closes_after_30_minutes_unheard():
    spoofed = partial(cruise, north_km=5)
    stage = Stage().fly(0, 20, claim=spoofed)
    stage.fly(1200, 1220, claim=lambda t: spoofed(t - 1200), truth=lambda t: cruise(t - 1200))
    for t in (3000, 3020):
        stage.send(t, cruise(0), cruise(0), head=HEAD + 1)
    verdicts = stage.run()
    assert states(stage) == ["opened", "closed"]
    assert stage.incidents[-1].issued - T0 == pytest.approx(3020, abs=1)
    assert stage.incidents[-1].verdict_id == first(verdicts, 0, 2000)[-1]["id"]


def test_a_first_pair_with_a_false_frame_in_it_opens_no_incident():
    stage = Stage()
    stage.send(0, near(-15.0 + 6 * 10.9, 0), cruise(0), by=[4], odd=0)
    stage.hear(T0 + 0.1, int(stage.frames[0], 16) ^ 1 << 31, 5)
    stage.fly(0.5, 40)
    verdicts = stage.run()
    assert not stage.incidents
    assert kinds(verdicts, 8) == {"clean"}


def test_a_minute_of_backlog_that_passes_for_live_opens_no_incident():
    stage = Stage().fly(0, 150, by=range(5))
    for k in range(140):  # the feeds' first frames, so nothing dates them
        stage.send(k / 2, cruise(k / 2), cruise(k / 2), [5, 6, 7])
        stage.hold_back(3, until_s=120 + k / 56)
    verdicts = stage.run()
    assert not stage.incidents
    assert kinds(verdicts, 130) == {"clean"}


def test_the_claim_is_told_as_soon_as_it_decodes():
    spoofed = partial(cruise, north_km=500)
    stage = Stage().fly(0, 20).fly(20, 22, claim=spoofed, odd=0).fly(22, 30, claim=spoofed)
    stage.run()
    opened, updated = stage.incidents[:2]
    assert opened.lat is None
    assert updated.lat == pytest.approx(spoofed(22)[0], abs=0.01) and updated.issued - T0 < 23


def test_what_the_clocks_convicted_is_not_cleared_by_losing_them():
    spoofed = partial(cruise, north_km=20)
    stage = Stage().fly(0, 20, claim=spoofed).fly(20, 120, claim=spoofed, clocked=False)
    verdicts = stage.run()
    assert "clean" not in kinds(verdicts)
    assert kinds(verdicts, 60) == {"insufficient_coverage"}


def test_a_gross_misfit_that_a_small_offset_would_explain_is_not_clean():
    """Pairs of clocks see only part of an error of 114 km, and a straight line fits that part."""
    stage, hearers = Stage(), cycle([(4, 6), (2, 3), (2, 4), (6, 3, 4)])
    for t in np.arange(0, 8, 0.5):
        stage.send(t, cruise(t, -100, 20), cruise(t, -210, 50), next(hearers))
    assert "clean" not in kinds(stage.run())


@pytest.mark.parametrize("fields", [0, (1 << 34) - 1, 0b10110 << 29], ids=["0", "1", "nearly 0"])
def test_frames_with_no_fix_are_no_position(fields):
    stage = Stage().fly(0, 20).fly(26, 40)
    for t in np.arange(20, 26, 0.5):
        body = int(position_body(18, *cruise(t), HEIGHT_M, int(2 * t) % 2)) >> 34 << 34 | fields
        for receiver in EVERYONE:
            stage.hear(T0 + t, body, receiver, clock=round((1000 + t) * 12e6))
    verdicts = stage.run()
    assert not stage.incidents
    assert {(v["verdict"], v["lat"]) for v in first(verdicts, 20, 26)} == {
        ("insufficient_coverage", None)
    }
    assert kinds(verdicts, 26) == {"clean"}


def test_alerts_say_when_and_by_how_much_and_how_it_ended():
    stage = Stage().fly(0, 20).fly(20, 30, claim=partial(cruise, north_km=5)).fly(30, 80)
    stage.run()
    opened, closed = stage.incidents[0], stage.incidents[-1]
    assert (opened.ending, closed.ending, closed.offset_km) == (None, "cleared", None)
    assert opened.altitude_ft == pytest.approx(HEIGHT_M / 0.3048, abs=25)
    assert 4 < opened.offset_km <= closed.largest_offset_km < 5.5
    assert opened.spoofed_from == closed.spoofed_from == pytest.approx(T0 + 20, abs=0.6)
    assert closed.spoofed_until == pytest.approx(T0 + 29.5, abs=0.1)


def test_a_drag_off_is_told_as_it_grows_and_closing_adds_nothing():
    stage = Stage().fly(0, 20).fly(20, 45, lambda t: cruise(t, north_km=0.32 * (t - 20)))
    stage.fly(45, 95).run()
    *told, closed = stage.incidents
    assert closed.state == "closed" and len(told) < 10
    assert 6 < told[-1].largest_offset_km == closed.largest_offset_km < 8


def test_a_shard_that_lags_does_not_time_messages_by_clocks_from_a_minute_later():
    stage, engine = Stage().fly(0, 20, truth=partial(cruise, north_km=2)), Engine()
    stage.model.clocks["vouched"] = T0 + 80
    outcomes = [engine.tick(batch, stage.model, now, T0 + 81)[0] for now, batch in stage.batches()]
    assert kinds(verdict_table(*outcomes).to_pylist()) == {"insufficient_coverage"}
