"""A shade that neighbours share is learned, saved and carried on."""

import numpy as np
import pytest

from benchmarks.fingerprint_odds import shaded
from skywatch.core.model.cells import SECTORS, remap
from skywatch.core.model.model import Model
from skywatch.history.models.parts import cell_arrays, read_cells
from skywatch.history.models.versions import NO_VERSION, decode_version, next_version
from tests.support import skies as h


def learned(folder, seed, db, *options):
    sky = shaded(seed, db, victims=0)
    sky.seconds = 120
    sky.receivers[0].east_loss_db = 0
    h.score(sky, "--save-model", str(folder), *options)
    return Model.load(folder)


def east_over_west(model):
    east, west = model.cells.stretch.reshape(-1, 2, SECTORS // 2).mean(axis=2).T
    return east / west


@pytest.fixture(scope="module")
def saved(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    return folder, learned(folder, 1, 12)


def test_only_the_receivers_in_a_shade_are_given_it(saved):
    in_the_open, *others = east_over_west(saved[1])
    assert in_the_open < 1.7 and np.median(others) == pytest.approx(4, abs=1.5)


def test_a_network_in_the_open_has_none(tmp_path):
    assert not len(learned(tmp_path, 1, 0).cells.stretch)


def test_a_saved_shade_is_carried_on(saved, tmp_path):
    model = learned(tmp_path, 1, 12, "--model", str(saved[0]))
    assert np.median(east_over_west(model)) == pytest.approx(4, abs=1.5)
    moved = remap(model.cells, np.array([5, -1])).stretch
    assert moved.tolist() == [model.cells.stretch[5].tolist(), [1] * SECTORS]


def test_it_is_published_and_withdrawn(saved):
    model, written, read = saved[1], NO_VERSION, NO_VERSION
    none = model.cells._replace(stretch=model.cells.stretch[:0])
    for cells, rows in ((none, 0), (model.cells, 20), (none, 0), (none, 0)):
        written, entry = next_version(written, cell_arrays(model.sites, cells), 10, 0.0)
        read = decode_version(read, written.number, entry)
        assert len(read_cells(read)[1].stretch) == rows


def test_weak_transponders_on_one_side_of_a_town_are_no_shade(tmp_path):
    sky = h.Sky(1, 200)
    sky.add_receivers(12, 30)
    sky.remove_clocks()
    for flight in sky.add_traffic(70, 200):
        flight.power_db = -8 * (flight.course(100)[1] < 0)
    h.score(sky, "--save-model", str(tmp_path))
    assert not len(Model.load(tmp_path).cells.stretch)
