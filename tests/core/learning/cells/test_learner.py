"""Cells learn what physics misses, carry over, and take nothing from traffic in doubt."""

import numpy as np
import pytest

from skywatch.base.geo import to_point
from skywatch.core.engine.judging.fingerprint.tally import TALLY
from skywatch.core.engine.judging.listening import SPAN
from skywatch.core.engine.outcome import Verdict
from skywatch.core.engine.samples import no_training
from skywatch.core.learning.cells import CellLearner
from skywatch.core.learning.cells.experience import add_passes, add_scatter
from skywatch.core.learning.cells.reach import shares_by_ring
from skywatch.core.learning.cells.sight import chance_of_sight
from skywatch.core.learning.testimony import TESTIMONY
from skywatch.core.model import cells as grid
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.testbed.simulator.scenario import Attack, Spoof
from tests.core.engine.stage import near
from tests.core.learning.clockless import honest, record, score

EAST = grid.SECTORS // 4


def test_a_cold_start_soon_calls_honest_traffic_clean():
    run = honest()
    assert not run.alerted
    assert run.clean_share(15, 45) > 0.15
    assert run.clean_share(45, 75) > 0.24
    assert run.clean_share(120, 240) > 0.72
    assert run.model.cells.margin[0] > grid.FIRST_MARGIN


def test_a_level_that_alone_set_the_transponders_power_says_nothing_of_the_scatter():
    experience, rows = np.zeros(1, grid.EXPERIENCE), np.zeros(3, TESTIMONY)
    rows["weight"], rows["excess_db"], rows["leverage"] = 1, [5, 0, 5], [0.5, 1.0, 1.01]
    add_scatter(experience, rows)
    assert experience[["scattered", "scatter_b2"]].item() == (1, 0.5)


@pytest.mark.parametrize(("lasting", "passes"), [(0.2, 4), (0.9, 1)])
def test_four_minutes_in_a_cell_are_one_pass_where_errors_last(lasting, passes):
    experience, rows = np.zeros(1, grid.EXPERIENCE), np.zeros(4, TESTIMONY)
    rows["weight"], rows["heard"] = 1, 5
    add_passes(experience, rows, grid.blank_cells(1)._replace(lasting=np.array([lasting])))
    assert experience["heard"].sum() == passes


def test_the_learned_skyline_follows_the_terrain():
    truth, coverage = record()[0].receivers, honest().model.cells.coverage
    blocked = (grid.SIGHTS[coverage["sight"]] < 0.5).sum(axis=2).mean(axis=1)
    skyline = np.log(np.maximum(truth["skyline"], 0).mean(axis=1) + 0.005)
    assert np.corrcoef(blocked, skyline)[0, 1] > 0.6


def test_a_saved_model_serves_other_traffic_with_receivers_added_and_gone(tmp_path):
    honest().model.save(tmp_path)
    saved = Model.load(tmp_path)
    ids, *place = record()[0].listed
    fewer = make_sites(ids[:5:-1], *(axis[:5:-1] for axis in place))
    model = saved.for_sites(fewer).for_sites(saved.sites)
    assert model.cells.coverage[6:].tobytes() == saved.cells.coverage[6:].tobytes()
    assert model.cells.coverage[:6].tobytes() == grid.blank_cells(6).coverage.tobytes()
    assert np.isfinite(saved.radios["delay_spread_s"]).any()
    assert np.isinf(model.radios["delay_spread_s"]).all()
    warm = score(model=model, seed=1, duration_s=40)
    assert not warm.alerted
    assert warm.clean_share(10, 40) > max(0.62, honest().clean_share(10, 40))
    kept = warm.model.cells.coverage["sight"][6:].astype(int) - saved.cells.coverage["sight"][6:]
    assert np.abs(kept).mean() < 0.4


def describe(tally, time, place_km, hearers):
    tally["x"], tally["y"], tally["z"] = np.multiply(to_point(*near(*place_km), 10_000), 10)
    tally["start"], tally["end"], tally["weight"] = time - 5, time, 0.5
    tally["alt_m"], tally["messages"], tally["hearers"] = 100_000, 10, len(hearers)
    tally["receiver"][: len(hearers)], tally["heard"][: len(hearers)] = hearers, 9


def passes_taught(seconds=120, resolution_km=100.0, margin=-5.0, doubted_from_s=np.inf):
    """An aircraft 200 km east of receiver 0, which three others hear and it does not."""
    lat, lon = zip(near(0, 0), near(190, 50), near(150, -60), near(260, 0), strict=True)
    model = Model.blank(make_sites(list("abcd"), lat, lon, 10.0))
    learner, spans = CellLearner(model.sites, model.cells), np.array([(0, 1e9)] * 4, SPAN)
    for time in range(1000, 1000 + seconds, 10):
        tally = np.zeros(1, TALLY)
        describe(tally[0], time, (200, -20), (1, 2, 3))
        tally["resolution_km"], tally["doubted"] = resolution_km, time - 1000 >= doubted_from_s
        tally["margin"] = margin
        learner.observe(no_training()._replace(tallies=tally), spans, model)
        cells = learner.publish(time)
    stored = cells.experience[0, : 2 * grid.SECTORS * grid.BANDS]
    return np.flatnonzero(stored.reshape(2, grid.SECTORS, grid.BANDS).any(axis=(0, 2))).tolist()


def test_a_clean_aircraft_teaches_its_own_bearing_only():
    assert passes_taught() == [EAST]


def test_an_aircraft_that_fits_about_as_well_as_its_rivals_can_correct_a_cell():
    assert passes_taught(resolution_km=np.inf, margin=-1.0) == [EAST]


@pytest.mark.parametrize(
    "how",
    [{"seconds": 40}, {"resolution_km": np.inf}, {"doubted_from_s": 30}],
    ids=["still on probation", "a rival fits better", "doubted during probation"],
)
def test_other_aircraft_teach_no_cell(how):
    assert passes_taught(**how) == []


def test_much_spoofed_traffic_cannot_teach_a_new_model_its_lie():
    """They are 120 km out from their first message, so many are never alerted."""
    attack = Attack(Spoof.JUMP, 120, entering=True)
    how = {"attacks": (attack,), "attacks_per_minute": 40, "attack_s": 240, "quiet_s": 0}
    run = score(**how)
    sent = np.concatenate([second.messages for second in record(**how)[1]])
    spoofed = np.isin(run.verdicts["body"], sent["body"][sent["episode"] >= 0])
    assert spoofed.mean() > 0.15
    assert np.mean(run.verdicts["verdict"][spoofed] == Verdict.CLEAN) < 0.01
    assert run.alerted <= set((sent["head"][sent["episode"] >= 0] & 0xFFFFFF).tolist())


def test_a_short_range_is_learned_and_not_put_down_to_faint_transponders():
    rng = np.random.default_rng(0)
    sites_km = rng.uniform(-300, 300, (80, 2))
    model = Model.blank(make_sites(list(map(str, range(80))), *near(*sites_km.T), 10.0))
    learner, spans = CellLearner(model.sites, model.cells), np.array([(0, 1e9)] * 80, SPAN)
    for time in range(1000, 1060, 10):
        tallies = np.zeros(300, TALLY)
        for tally, km in zip(tallies, rng.uniform(-300, 300, (300, 2)), strict=True):
            hearers = np.flatnonzero(np.hypot(*(sites_km - km).T) < 110)
            describe(tally, time, km, hearers)
        learner.observe(no_training()._replace(tallies=tallies), spans, model)
        shares = np.median(grid.SHARES[learner.publish(time).coverage["share"]], axis=0)
    assert shares[grid.ring_ranges_km() < 95].min() > 0.6
    assert shares[grid.ring_ranges_km() > 150].max() < 0.1


def test_one_pass_informs_the_cells_above_and_below():
    heard, missed = np.zeros((2, 1, grid.SECTORS, grid.BANDS), np.float32)
    unknown = chance_of_sight(heard, missed)[0, 0]
    heard[0, 0, 2], missed[0, 12, 7] = 2, 3
    sight = chance_of_sight(heard, missed)[0]
    assert sight[0, 4] > 0.9 > unknown[4]
    assert sight[12, 5] < 0.3 < unknown[5]


@pytest.mark.parametrize("passes", [(80, 80), (10_000, 0), (0, 10_000), (9000, 40)])
def test_a_cell_with_very_many_passes_leaves_other_receivers_as_they_were(passes):
    heard, missed = np.zeros((2, 2, grid.SECTORS, grid.BANDS), np.float32)
    unknown = chance_of_sight(heard, missed)[1]
    heard[0, 3, 4], missed[0, 3, 4] = passes
    sight = chance_of_sight(heard, missed)
    assert sight[0, 3, 4] == pytest.approx(passes[0] / sum(passes), abs=0.03)
    assert sight[1] == pytest.approx(unknown, abs=0.01)


def test_a_receiver_with_no_traffic_is_expected_to_be_like_the_rest():
    truth = np.where(grid.ring_ranges_km() < 150, 0.9, 0.02).astype(np.float32)
    offered = np.full((400, grid.RINGS), 10, np.float32)
    offered[0] = 0
    far_from_the_edge = np.abs(np.log(grid.ring_ranges_km() / 150)) > 0.3
    assert (
        np.abs(shares_by_ring(offered, offered * truth)[0] - truth)[far_from_the_edge].max() < 0.1
    )
