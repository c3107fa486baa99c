"""A network that is learned in regions is judged as well as one that is learned whole."""

from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pyarrow as pa
import pytest

from skywatch.base.records import join
from skywatch.core.engine.outcome import Verdict
from skywatch.core.engine.tables import track_table
from skywatch.core.learning.regions import division
from skywatch.core.learning.regions.joining import Calibrations, clocks_of, laid_out
from skywatch.core.model.clocks import ClockState
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import Sites, make_sites
from skywatch.core.model.zones import ZoneKind
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.evaluation.tracks import Span, grade
from skywatch.testbed.simulator.scenario import Jamming, Scenario
from skywatch.testbed.simulator.simulation import START, Simulation

WORLD = Scenario(
    receivers=300,
    aircraft=600,
    copies=5,
    other_frames=0,
    twins=0,
    duration_s=55,
    quiet_s=25,
    jamming=Jamming(aircraft=250, dropout=0, after_s=0),
)
SWAPPED, MOST = 7, 110


def run(most, world):
    with patch.object(division, "MOST_RECEIVERS", most):
        pipeline = Pipeline(Model.blank(world.sites))
        outcomes = [*pipeline.run(world.frames)]
        cut = division.division_of(world.sites)
    verdicts = join([each.verdicts for each in outcomes])
    alerts = reversed([change for each in outcomes for change in each.incidents])
    return SimpleNamespace(
        model=pipeline.model,
        division=cut,
        verdicts=verdicts[verdicts["time"] > START + 20],
        opened={int(change.aircraft, 16): change.issued for change in alerts},
        points=pa.concat_tables(map(track_table, outcomes)),
    )


@pytest.fixture(scope="module")
def world():
    simulation = Simulation(WORLD)
    seconds = [(second.frames, simulation.sent.copy()) for second in simulation]
    ids, lat, lon, alt_m = simulation.listed
    lat[SWAPPED], lon[SWAPPED] = lon[SWAPPED], lat[SWAPPED]
    sent = join([sent for _, sent in seconds])
    sent["time"] += START
    world = SimpleNamespace(
        sites=make_sites(ids, lat, lon, alt_m),
        frames=[frames for frames, _ in seconds],
        episodes=simulation.episodes,
        sent=sent,
    )
    world.whole, world.cut = run(WORLD.receivers, world), run(MOST, world)
    return world


def test_as_many_verdicts_are_clean_and_as_fine(world):
    whole, cut = world.whole.verdicts, world.cut.verdicts
    assert len(world.cut.division.regions) == 3
    for is_good in lambda v: v["verdict"] == Verdict.CLEAN, lambda v: v["resolution_km"] < 2:
        assert is_good(cut).mean() > 0.99 * is_good(whole).mean() > 0.3


def test_the_same_attack_is_alerted_and_its_zones_span_the_borders(world):
    assert world.cut.opened.keys() <= {episode.aircraft for episode in world.episodes}
    assert len(world.cut.opened) >= len(world.whole.opened) - 1 > 200
    assert {*world.cut.model.zones["kind"]} == {*world.whole.model.zones["kind"]} == {*ZoneKind}


def test_its_victims_are_tracked_as_well(world):
    spans = [Span(each.aircraft, each.onset, each.end) for each in world.episodes]
    (_, whole), (_, cut) = (grade(r.points, spans, world.sent) for r in (world.whole, world.cut))
    assert len(cut) > 0.98 * len(whole) > 1000
    assert np.mean(cut["error_m"] < cut["radius_m"]) > 0.95
    assert np.median(cut["error_m"]) < 1.15 * np.median(whole["error_m"])


def test_a_site_that_is_listed_far_from_its_region_is_set_aside(world):
    assert world.cut.model.radios["state"][SWAPPED] == RadioState.SWAPPED


def test_every_region_learns_gains_and_cells(world):
    whole, cut = world.whole.model, world.cut.model
    assert np.nanmedian(np.abs(cut.radios["gain_db"] - whole.radios["gain_db"])) < 0.5
    assert (
        np.isfinite(cut.radios["gain_db"]).sum() > 0.98 * np.isfinite(whole.radios["gain_db"]).sum()
    )
    assert np.mean(np.abs(cut.cells.coverage["share"] - whole.cells.coverage["share"]) <= 1) > 0.95


def test_a_saved_model_has_no_regions(world, tmp_path):
    world.cut.model.save(tmp_path)
    loaded = Model.load(tmp_path)
    assert not len(loaded.guests) and not loaded.clocks["elsewhere"].any()
    np.testing.assert_array_equal(loaded.clocks["x"], world.cut.model.clocks["x"])


def test_no_region_times_by_a_guest_that_its_home_has_barred(world):
    model, cut = world.cut.model, world.cut.division
    guest = cut.guests[model.clocks["elsewhere"][cut.guests] > 0][0]
    home = cut.homes[guest]
    clocks = clocks_of(model, cut, home)
    clocks[["state", "island"]][cut.regions[home].numbers[guest]] = ClockState.FORGED, 0
    joined = Calibrations(model, cut).joined(model, {home: {"clocks": clocks}})
    assert not joined["clocks"]["elsewhere"][guest]
    np.testing.assert_array_equal(
        joined["guests"][cut.hosts != home], model.guests[cut.hosts != home]
    )


def test_every_clock_still_leads_to_its_own_guests_when_receivers_join(world, monkeypatch):
    monkeypatch.setattr(division, "MOST_RECEIVERS", MOST)
    model, old = world.cut.model, world.cut.division
    more = Sites([*world.sites.ids, "new"], world.sites.places[[*range(300), old.guests[0]]])
    new = division.division_of(more)
    grown = laid_out(model.with_parts(sites=more), new)
    assert new.drawing == old.drawing and len(new.guests) > len(old.guests)
    before, after = model.clocks["elsewhere"], grown.clocks["elsewhere"][:-1]
    lines = (
        each.all_clocks["island_s"][rows[before > 0]]
        for each, rows in ((model, before), (grown, after))
    )
    np.testing.assert_array_equal(*lines)
