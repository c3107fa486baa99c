"""Delays, gains and quarantine, learned from traffic while receivers misbehave."""

import functools

import numpy as np
import pytest

from skywatch.core.intake.frames import frame_bytes
from skywatch.core.learning.radios import RadioCalibrator
from skywatch.core.model.model import Model
from skywatch.core.model.radios import ADVICE, RadioState
from skywatch.core.model.sites import make_sites
from skywatch.testbed.simulator.crowd import Flaw
from skywatch.testbed.simulator.scenario import Attack, Jamming, Spoof
from tests.core.learning.clockless import busiest, honest, record, score

FAULT_S, MENDED_S = 80, 150
FAULTS = ("step", "probe", "restart", "deaf", "moved", "inventing", "dead antenna")


def amplify(frames, chosen, by_db):
    frames["signal"][chosen] = (frames["signal"][chosen] * 10 ** (by_db / 20)).clip(1, 255)


def rename(frames, chosen):
    """Give these positions addresses that no aircraft has."""
    chosen = chosen & (frames["data"][:, 0] == 0x8D)
    data = frames["data"][chosen]
    head, body = data[:, :4].copy().view(">u4")[:, 0], data[:, 3:11].copy().view(">u8")[:, 0]
    frames["data"][chosen] = frame_bytes(head ^ 0x800000, body)


@functools.cache
def sick():
    """One run in which each fault strikes another receiver. Returns each one's history."""
    victim = dict(zip(FAULTS, busiest(len(FAULTS)), strict=True))
    radios = record()[0].receivers
    away = np.hypot(*(radios[axis] - radios[axis][victim["moved"]] for axis in ("lat", "lon")))
    stand_in = max(set(busiest(30)) - set(victim.values()), key=lambda row: away[row])

    def tamper(second, frames):
        def of(fault):
            return frames["receiver"] == victim[fault]

        frames = frames[~(of("dead antenna") & (frames["length"] == 14))]
        if second < FAULT_S:
            return frames
        amplify(frames, of("step") | of("restart"), -8)
        amplify(frames, of("probe") & (second == FAULT_S), 9.4)
        lost = of("restart") & (second < FAULT_S + 20)
        if second < MENDED_S:
            rename(frames, of("inventing") & (frames["data"][:, 3] % 2 == 0))
            lost |= of("deaf") & (frames["length"] == 14)  # short frames show that it is alive
            frames["receiver"][of("moved")] = -1
            frames["receiver"][frames["receiver"] == stand_in] = victim["moved"]
        return frames[~lost & (frames["receiver"] >= 0)]

    run = score(tamper)
    assert not run.alerted
    before = honest().radios
    return {fault: (run.radios[:, row], before[:, row]) for fault, row in victim.items()}


def seconds_in(history, state):
    return np.flatnonzero(history["state"] == state)


def test_delays_are_learned_within_seconds():
    truth = record()[0].receivers[busiest(40)]
    radios = honest().radios[12, busiest(40)]
    error_s = radios["delay_s"] - truth["delay_s"] - truth["flush_s"] / 2
    assert np.isfinite(radios["delay_spread_s"]).all()
    assert np.abs(error_s - np.median(error_s)).max() < 0.1
    assert np.corrcoef(radios["delay_spread_s"], truth["flush_s"])[0, 1] > 0.7
    assert 0 <= radios["delay_s"].min() < 0.06


def test_gains_follow_the_truth():
    truth, radios = record()[0].receivers[busiest(40)], honest().radios[-1, busiest(40)]
    at_100_km = truth["floor_dbfs"] + truth["compression"] * 20 * np.log10(truth["range_m"] / 1e5)
    assert np.std(radios["gain_db"] - at_100_km) < np.std(at_100_km) / 2
    assert 5 < np.median(radios["slope_db"]) < 15


def test_sound_receivers_are_trusted_within_a_minute_and_stay_so():
    assert not np.any(honest().radios["state"][:30] == RadioState.TRUSTED)
    states = honest().radios["state"][45:, busiest(40)]
    assert np.mean(states == RadioState.TRUSTED) > 0.98
    assert states.max() <= RadioState.GAIN_CHANGED


def test_a_gain_step_is_quarantined_at_once_and_measured():
    history, before = sick()["step"]
    out = seconds_in(history[FAULT_S:], RadioState.GAIN_CHANGED)
    assert out[0] <= 3  # the history is read as each second's frames go in, a second behind
    assert out[-1] < 15
    assert (history["gain_db"] - before["gain_db"])[FAULT_S + 15] == pytest.approx(-8, abs=2)


def test_an_autogain_probe_leaves_the_gain_as_it_was():
    history, before = sick()["probe"]
    assert len(seconds_in(history[FAULT_S : FAULT_S + 4], RadioState.GAIN_CHANGED))
    assert (history["gain_db"] - before["gain_db"])[FAULT_S + 15] == pytest.approx(0, abs=2)


def test_a_gain_that_changed_during_a_restart_is_learned_again():
    history, before = sick()["restart"]
    assert (history["gain_db"] - before["gain_db"])[FAULT_S + 80] == pytest.approx(-8, abs=3)


@pytest.mark.parametrize(
    ("fault", "state"),
    [
        ("deaf", RadioState.DEAF),
        ("moved", RadioState.MISPLACED),
        ("inventing", RadioState.UNCORROBORATED),
    ],
)
def test_a_receiver_is_quarantined_with_its_reason_and_returns(fault, state):
    history, _ = sick()[fault]
    assert FAULT_S < seconds_in(history, state)[0] < FAULT_S + 30
    assert history["state"][MENDED_S] == state
    assert history["state"][MENDED_S + 60] == RadioState.TRUSTED


def test_a_receiver_that_never_hears_anything_is_told_so():
    states = sick()["dead antenna"][0]["state"]
    assert set(states) == {RadioState.LEARNING, RadioState.DEAF}
    assert states[-1] == RadioState.DEAF


def test_liars_and_wrong_sites_raise_no_incident_and_get_no_other_receiver_blamed():
    changes = {"liars": 0.1, "misplaced": 0.1, "moving": 0.03}
    run, truth = score(**changes), record(**changes)[0].receivers
    assert not run.alerted
    assert run.clean_share(120, 240) > 0.624
    assert (run.radios["state"][-1, truth["flaw"] == Flaw.NONE] < RadioState.DEAF).all()


def test_receivers_that_invent_levels_are_quarantined_though_not_always_for_good():
    changes = {"liars": 0.2, "duration_s": 200}
    run, flaws = score(**changes), record(**changes)[0].receivers["flaw"]
    out = run.radios["state"] >= RadioState.DEAF
    assert not run.alerted
    assert out[:, flaws == Flaw.INVENTS].any(axis=0).all()
    assert out[-1, flaws == Flaw.INVENTS].mean() >= 1 / 3
    assert not out[:, flaws == Flaw.NONE].any()


def test_random_levels_are_not_used_until_they_end_and_cost_no_other_receiver_its_own():
    rows, rng = busiest(40), np.random.default_rng(0)
    liars, sound = rows[::4], np.setdiff1d(rows, rows[::4])

    def tamper(second, frames):
        lies = np.isin(frames["receiver"], liars) & (second < 60)
        frames["signal"][lies] = rng.integers(20, 120, lies.sum())
        return frames

    run = score(tamper)
    unused = np.isnan(run.radios["gain_db"])
    assert unused[40:60, liars].all() and not unused[-1, liars].any()
    assert not unused[40:, sound].any() and not run.alerted


@pytest.mark.parametrize(
    "attack", [Attack(Spoof.JUMP, 120, gap_s=20), Attack(Spoof.AIRPORT, 400)], ids=lambda a: a.label
)
def test_spoofing_half_of_all_aircraft_gets_no_receiver_quarantined(attack):
    changes = {"jamming": Jamming(attack, aircraft=150), "quiet_s": 40}
    run = score(**changes)
    assert run.radios["state"].max() <= RadioState.GAIN_CHANGED
    assert len(run.alerted) > 75
    assert run.alerted <= {episode.aircraft for episode in record(**changes)[0].episodes}


def test_receivers_added_later_start_unknown():
    model = honest().model
    calibrator = RadioCalibrator(model.sites, model.radios)
    more = make_sites([*model.sites.ids, "new"], 48.0, 10.0, 0.0)
    calibrator.add_sites(more)
    radios = calibrator.publish(0.0)
    assert radios[-1:].tobytes() == Model.blank(more).radios[-1:].tobytes()
    np.testing.assert_array_equal(radios["gain_db"][:-1], model.radios["gain_db"])


def test_every_state_has_advice():
    assert set(ADVICE) == set(RadioState)
