"""Newcomers on probation: what they cannot do, and how they are checked."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from skywatch.base.records import join
from skywatch.cluster.registry import Registry
from skywatch.core.engine.judging.fingerprint.crowd import crowd_of
from skywatch.core.engine.outcome import Verdict
from skywatch.core.learning.auditions import Finding, hear
from skywatch.core.learning.figures import Recollection
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import make_sites
from skywatch.live.learning.pool import Pool
from skywatch.live.learning.volunteers import Desk
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import FAR_AIRPORT, SCENARIOS, Attack, Spoof
from skywatch.testbed.simulator.simulation import START, Simulation

WORLD = replace(
    SCENARIOS["demo"],
    receivers=40,
    aircraft=60,
    duration_s=60,
    quiet_s=8,
    attacks=(FAR_AIRPORT, Attack(Spoof.JUMP, 200)),
    attacks_per_minute=20,
    other_frames=0,
    routine_faults=False,
)


def model_of(listed, newcomers):
    model = Model.blank(make_sites(*listed))
    model.radios["state"][newcomers] = RadioState.PROBATION
    return model


def judged(pipeline, chunks):
    outcomes = list(pipeline.run(chunks))
    alerts = [change for each in outcomes for change in each.incidents]
    return join([each.verdicts for each in outcomes]), alerts


@pytest.fixture(scope="module")
def world():
    simulation = Simulation(WORLD)
    ids, *places = simulation.listed
    listed = ids, *map(np.array, places)
    return listed, [second.frames for second in simulation]


@pytest.fixture(scope="module")
def usual(world):
    listed, seconds = world
    pipeline = Pipeline(model_of(listed, []))
    return *judged(pipeline, seconds), pipeline.model


def test_alone_they_give_neither_clean_nor_an_incident(world, usual):
    listed, seconds = world
    pipeline = Pipeline(model_of(listed, slice(None)))
    verdicts, alerts = judged(pipeline, seconds)
    assert Verdict.CLEAN in usual[0]["verdict"]
    assert usual[1]
    assert len(verdicts) > 0.9 * len(usual[0])
    assert set(verdicts["verdict"]) == {Verdict.INSUFFICIENT_COVERAGE}
    assert not alerts
    assert set(pipeline.model.radios["state"]) == {RadioState.PROBATION}


def test_ten_to_one_they_neither_clear_a_spoof_nor_frame_an_honest_aircraft(world, usual):
    """Each proven receiver gets ten doubles, which say that they heard the same far from there."""
    (ids, *places), seconds, times = *world, 10
    count, rng = len(ids), np.random.default_rng(0)
    doubles = np.tile(np.arange(count), times)
    shuffled = rng.permutation(doubles)
    listed = [*ids, *map(str, range(len(doubles)))], *(np.append(p, p[shuffled]) for p in places)

    def with_doubles(frames):
        copies = np.repeat(frames, times + 1)
        which = np.tile(np.arange(times, -1, -1), len(frames))  # the doubles come first
        copies["receiver"] += which * count
        copies["clock"] += which * 1_000_003 * (copies["clock"] > 0)
        copies["id"] = copies["id"] * (times + 1) + which
        return copies

    pipeline = Pipeline(model_of(listed, slice(count, None)))
    verdicts, alerts = judged(pipeline, map(with_doubles, seconds))
    assert {each.aircraft for each in alerts} == {each.aircraft for each in usual[1]}
    for word in (Verdict.CLEAN, Verdict.SUSPECT):
        share, usual_share = (np.mean(each["verdict"] == word) for each in (verdicts, usual[0]))
        assert share == pytest.approx(usual_share, rel=0.1)
    assert pipeline.model.radios["state"][:count].max() < RadioState.MISPLACED


def test_they_take_no_seat_and_no_say_from_a_neighbour():
    alone = model_of((["a"], [50.0], [8.0], [0.0]), [])
    crowded = model_of((["a"] * 300, [50.0] * 300, [8.0] * 300, [0.0] * 300), slice(1, None))
    np.testing.assert_array_equal(crowd_of(crowded).listed, crowd_of(alone).listed)
    assert crowd_of(crowded).masts["say"][0] == 1


def test_a_height_in_feet_is_told_on_probation_and_after_it():
    simulation = Simulation(replace(WORLD, attacks=(), aircraft=150, duration_s=150))
    ids, lat, lon, alt_m = simulation.listed
    newcomers, is_wrong = np.arange(0, len(ids), 3), np.arange(len(ids)) % 4 == 0
    pipeline = Pipeline(model_of((ids, lat, lon, alt_m + 3000 * is_wrong), newcomers))
    judged(pipeline, (second.frames for second in simulation))
    node = SimpleNamespace(now=lambda: START + 150, registry=Registry())
    desk = Desk(Pool(node, lambda: None), pipeline._calibrator.auditions, lambda: pipeline.model)
    heights_m = np.array([desk._dossier(row).height_m for row in range(len(ids))], float)
    told = np.flatnonzero(np.isfinite(heights_m))
    assert is_wrong[told].all() and set(np.isin(told, newcomers)) == {True, False}
    assert heights_m[told] == pytest.approx(np.take(alt_m, told), abs=1500)


def test_a_mistyped_site_is_found_and_a_right_one_agrees_and_then_counts(world, usual):
    (ids, lat, lon, alt_m), seconds = world
    heard = np.bincount(join(seconds)["receiver"]) * (usual[2].clocks["island"] > 0)
    rows = right, slipped, swapped = np.argsort(-heard)[:3]
    typed_lat, typed_lon = lat.copy(), lon.copy()
    typed_lat[slipped] += 0.1
    typed_lat[swapped], typed_lon[swapped] = lon[swapped], lat[swapped]
    pipeline = Pipeline(model_of((ids, typed_lat, typed_lon, alt_m), rows))
    calibrator, findings = pipeline._calibrator, {}

    def chunks():
        yield from seconds[:35]
        recent = calibrator.auditions.recent(START + 35)
        findings.update({row: hear(recent, row, pipeline.model.sites.places[row]) for row in rows})
        calibrator.set_probation(rows[1:])
        yield from seconds[35:]

    judged(pipeline, chunks())
    assert findings[right].finding == Finding.AGREES
    for row in slipped, swapped:
        finding, site, _ = findings[row]
        assert finding == Finding.MISPLACED
        assert (site.lat, site.lon) == pytest.approx((lat[row], lon[row]), abs=0.01)
    assert (pipeline.model.clocks["island"][rows] > 0).tolist() == [True, False, False]
    assert pipeline.model.radios["state"][right] <= RadioState.TRUSTED


def test_a_receivers_figures_are_those_of_what_it_heard(world, monkeypatch):
    listed, seconds = world
    pipeline, recollection = Pipeline(model_of(listed, [])), Recollection()
    observe = pipeline._calibrator.observe

    def also_recollect(training, *rest):
        recollection.observe(training.prompt)
        observe(training, *rest)

    monkeypatch.setattr(pipeline._calibrator, "observe", also_recollect)
    _, alerts = judged(pipeline, seconds)
    frames = join(seconds)
    row = np.bincount(frames["receiver"]).argmax()
    addresses = np.unique(frames["data"][frames["receiver"] == row, 1:4], axis=0)
    figures = recollection.of(row, pipeline.model)
    assert 0.5 * len(addresses) < figures.aircraft <= len(addresses)
    assert 100 < figures.range_km < 500
    assert 3 < figures.clock_partners < len(listed[0])
    for samples in recollection._samples:
        samples.copies["reading_s"][samples.copies["receiver"] == row] = np.nan
    assert recollection.of(row, pipeline.model) == figures._replace(clock_partners=0)
    most = max(recollection.of(n, pipeline.model).incidents_helped for n in range(len(listed[0])))
    assert 0 < most <= len({each.aircraft for each in alerts})
    now, rows = frames["server_time"].max(), range(len(listed[0]))
    assert not any(recollection.lately_helped(n, now) for n in rows)
    named = {aircraft for n in rows for _, aircraft in recollection.lately_helped(n, now + 3600)}
    assert named and named <= {each.aircraft for each in alerts}


def test_one_restart_is_not_called_an_unsteady_clock(world, usual):
    listed, seconds = world
    row = (np.bincount(join(seconds)["receiver"]) * (usual[2].clocks["island"] > 0)).argmax()
    pipeline = Pipeline(model_of(listed, [row]))
    judged(pipeline, seconds)
    recent, place = (
        pipeline._calibrator.auditions.recent(START + 60),
        pipeline.model.sites.places[row],
    )
    assert hear(recent, row, place).finding == Finding.AGREES
    for field, step in ("reading_s", -5000), ("sent_m", 30_000):
        for at_s in 25, 35, 45:
            restarted = recent.copy()
            restarted[field] += step * (recent["time"] > START + at_s)
            assert hear(restarted, row, place).finding in (Finding.AGREES, Finding.TOO_FEW)
    recent["reading_s"] += np.random.default_rng(0).normal(0, 1e-5, len(recent))
    assert hear(recent, row, place).finding == Finding.UNSTEADY
