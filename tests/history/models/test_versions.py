import zlib

import numpy as np
import pytest

from skywatch.base import edition
from skywatch.base.errors import FormatError
from skywatch.cluster.backups.folder import SavedLogs
from skywatch.cluster.logs import CALIBRATION, CELLS
from skywatch.core.model.clocks import CLOCK, unknown_clocks
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RADIO
from skywatch.core.model.sites import make_sites
from skywatch.history.models.parts import (
    Models,
    calibration_arrays,
    cell_arrays,
    read_calibration,
    read_cells,
)
from skywatch.history.models.versions import NO_VERSION, Versions, decode_version, next_version
from skywatch.migrations.clocks import as_written
from tests.cluster.released.samples import unpack
from tests.storage.log.fake import World


def changing_arrays(seed, count):
    chance = np.random.default_rng(seed)
    clocks, table = unknown_clocks(50), chance.random((4, 3, 2), np.float32)
    for step in range(count):
        clocks = unknown_clocks(len(clocks) + 5) if step == 7 else clocks.copy()
        clocks["rate"][chance.integers(0, 50, 5)] = chance.random(5)
        yield {"clocks": clocks, "table": table, "ids": np.array(["a", "bé"][: 1 + step % 2])}


@pytest.mark.parametrize("seed", range(3))
async def test_any_version_reads_back_bit_for_bit_in_any_order(seed):
    store = World(seed).store()
    writer = await (await store.log("model")).take_over()
    last, written = NO_VERSION, []
    for arrays in changing_arrays(seed, 14):
        last, entry = next_version(last, arrays, 5, made=0.0)
        written.append(
            {name: (a.dtype, a.shape, bytes(a.view("u1"))) for name, a in arrays.items()}
        )
        await writer.append(entry)
    versions = Versions(store, "model")
    for index in np.random.default_rng(seed).permutation(14).tolist():
        arrays = (await versions.at(index + 1)).arrays
        read = {name: (a.dtype, a.shape, bytes(a.view("u1"))) for name, a in arrays.items()}
        assert read == written[index]


async def test_versions_that_were_read_ahead_need_no_more_reads(monkeypatch):
    log = await (store := World(0).store()).log("model")
    writer, written = await log.take_over(), [NO_VERSION]
    for arrays in changing_arrays(0, 14):
        version, entry = next_version(written[-1], arrays, 5, made=0.0)
        written.append(version)
        await writer.append(entry)
    versions = Versions(store, "model")
    await versions.at(3)
    monkeypatch.setattr(log, "read", None)
    async with versions.reading_ahead():
        monkeypatch.setattr(log, "follow", None)
        for number in (4, 4, 5, 9, 14):
            clocks = (await versions.at(number)).arrays["clocks"]
            assert bytes(clocks.view("u1")) == bytes(written[number].arrays["clocks"].view("u1"))


def test_an_entry_holds_little_more_than_what_changed():
    noise = np.random.default_rng(0).random(10_000)
    first, whole = next_version(NO_VERSION, {"a": noise, "b": noise}, 60, made=1.0)
    changed = noise.copy()
    changed[5] = 0
    second, patch = next_version(first, {"a": noise.copy(), "b": changed}, 60, made=0.5)
    assert len(patch) < len(whole) / 100
    assert second.stamp.made == 1.0
    with pytest.raises(FormatError):
        decode_version(first, 2, patch[:-9])


def test_a_part_in_another_layout_reads_as_never_learned():
    foreign = np.ones(3, [("offset", "f8")])
    version, _ = next_version(NO_VERSION, {"clocks": foreign, "radios": foreign}, 60, made=0.0)
    clocks, radios = read_calibration(version)
    assert clocks.dtype == CLOCK and not clocks["island"].any()
    assert np.isnan(radios["gain_db"]).all()


def test_clocks_cross_a_rolling_upgrade_in_the_last_release_s_layout(tmp_path, monkeypatch):
    with SavedLogs.reading(unpack("d751e578", tmp_path) / "backup") as logs:
        version = NO_VERSION
        for number in logs.span(CALIBRATION):
            version = decode_version(version, number, logs.get(CALIBRATION, number))
    stored, clocks = version.arrays["clocks"], read_calibration(version)[0]
    assert clocks.dtype == CLOCK and clocks["island"].any() and not clocks["direct"].any()
    monkeypatch.setattr(edition, "in_force", 2)
    assert as_written(clocks).dtype == stored.dtype
    assert as_written(clocks).tobytes() == stored.tobytes()


def test_the_last_release_s_model_logs_and_saved_model_are_read(tmp_path):
    folder, versions = unpack("cb68ade", tmp_path), {}
    with SavedLogs.reading(folder / "backup") as logs:
        for name in (CALIBRATION, CELLS):
            version = NO_VERSION
            for number in logs.span(name):
                version = decode_version(version, number, logs.get(name, number))
            versions[name] = version
    sites, cells = read_cells(versions[CELLS])
    clocks, radios = read_calibration(versions[CALIBRATION])
    as_that_release_read_them = 1474073419, 4073768691
    layout = versions[CALIBRATION].arrays["clocks"].dtype
    in_that_layout = clocks[list(layout.names)].astype(layout)
    assert (zlib.crc32(in_that_layout), zlib.crc32(cells.coverage)) == as_that_release_read_them
    assert clocks.dtype == CLOCK and (clocks["untied"] == -1).all()
    saved = Model.load(folder / "model")
    assert saved.sites.ids == sites.ids
    assert saved.radios.dtype == radios.dtype == RADIO
    assert np.nanmedian(np.abs(saved.radios["gain_db"] - radios["gain_db"])) < 3
    assert cells.outcomes.any() and saved.cells.outcomes.any()


async def test_only_a_learner_reads_the_experience_and_a_model_has_one_name_either_way():
    store, model = World(0).store(), Model.blank(make_sites(["a", "b"], [1, 2], [3, 4], 0.0))
    model.cells.experience[1] = 7
    logged = {CELLS: cell_arrays(model.sites, model.cells), CALIBRATION: calibration_arrays(model)}
    for name, arrays in logged.items():
        writer = await (await store.log(name)).take_over()
        await writer.append(next_version(NO_VERSION, arrays, 5, 0.0, cells=1)[1])
    judged, learned = await Models(store).at(1), await Models(store, learns=True).at(1)
    assert np.array_equal(learned.cells.experience, model.cells.experience)
    assert not len(judged.cells.experience)
    assert judged.version == learned.version == model.version
    assert len(judged.for_sites(make_sites(["b"], [2], [4], 0.0)).cells.coverage) == 1
