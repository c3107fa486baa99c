"""Files that a start counts on must have been synced."""

import os
from pathlib import Path

import pytest

from skywatch.cluster.planning.folders import copy_model
from skywatch.cluster.roles import COMPILE_JOBS
from skywatch.cluster.supervision import compiling


@pytest.fixture
def cut_power(tmp_path, monkeypatch):
    """Empties every file that was not synced."""
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))

    def cut():
        for path in filter(Path.is_file, tmp_path.rglob("*")):
            if path.stat().st_ino not in synced:
                path.write_bytes(b"")

    return cut


async def test_the_compile_step_is_not_repeated(tmp_path, monkeypatch, cut_power):
    compiled = []

    async def run_module(arguments, _log_file):
        compiled.append(arguments[-1])

    monkeypatch.setattr(compiling, "run_module", run_module)
    (tmp_path / "run").mkdir()
    await compiling.compile_roles(tmp_path)
    cut_power()
    await compiling.compile_roles(tmp_path)
    assert compiled == list(COMPILE_JOBS)


@pytest.mark.parametrize("is_altered", [False, True])
async def test_nor_is_it_done_for_a_wheel_as_it_was_built(tmp_path, monkeypatch, is_altered):
    compiled = []

    async def run_module(arguments, _log_file):
        compiled.append(arguments[-1])

    monkeypatch.setattr(compiling, "run_module", run_module)
    monkeypatch.setattr(compiling, "_PACKAGE", tmp_path)
    monkeypatch.setattr(compiling, "_SHIPPED_FOR", tmp_path / "compiled-for.txt")
    (tmp_path / "run").mkdir()
    (tmp_path / "engine.py").write_text("RULE = 1")
    compiling.mark_as_shipped()
    (tmp_path / "engine.py").write_text(f"RULE = {1 + is_altered}")
    await compiling.compile_roles(tmp_path)
    assert compiled == list(COMPILE_JOBS) * is_altered


def test_a_copied_model_is_whole(tmp_path, cut_power):
    (tmp_path / "given").mkdir()
    (tmp_path / "given" / "model.zst").write_bytes(b"cells")
    copy_model(tmp_path / "given", tmp_path / "cluster")
    cut_power()
    assert (tmp_path / "cluster" / "model" / "model.zst").read_bytes() == b"cells"


def test_nothing_but_the_model_is_copied_from_its_folder(tmp_path):
    for name in ("model.zst", "receivers.csv"):
        (tmp_path / name).write_bytes(b"secret")
    copy_model(tmp_path, tmp_path / "cluster")
    assert [path.name for path in (tmp_path / "cluster/model").iterdir()] == ["model.zst"]
